package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import dev.tallymark.server.Json;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code cluster.json}: how clients reach a fleet, and how to restart the nodes that are here. */
final class ClusterFile {
  private ClusterFile() {}

  /** It has tokens only where the tokens are: a host that was given just the config has none. */
  static void write(FleetDir dir, FleetConfig config, Optional<StartLines> here)
      throws IOException {
    Optional<Tokens> tokens =
        Files.exists(dir.tokensFile())
            ? Optional.of(FleetDir.read(dir.tokensFile(), Tokens.class))
            : Optional.empty();
    var keys = new Keys(dir);
    ObjectNode json = Json.object();
    tokens.ifPresent(all -> json.put("token", all.admin()).put("analyst_token", all.analyst()));
    json.put("proxy", config.proxy().map(keys::url).orElse(null));
    if (config.proxy().isPresent() && here.isPresent()) {
      json.put("proxy_pid_file", dir.pidFile(Transport.PROXY).toString());
      here.get().of(config.proxy().get()).forEach(json.putArray("proxy_start")::add);
    }
    json.put("clock", config.closeAllowanceMillis().isPresent() ? "wall" : "manual");
    config.closeAllowanceMillis().ifPresent(millis -> json.put("allowance_ms", millis));
    keys.authority().ifPresent(pem -> json.put("authority", pem));
    json.set("shards", Json.tree(config.shards()));
    var sites = config.sites();
    ArrayNode nodes = json.putArray("nodes");
    for (Endpoint node : config.nodes()) {
      ObjectNode entry =
          nodes.addObject().put("name", node.name()).put("role", StartLines.role(node));
      node.depot()
          .ifPresent(
              depot -> {
                entry
                    .put("depot", depot)
                    .put("spare", requireNonNull(sites.get(depot)).indexOf(node.name()) >= 2);
                tokens.ifPresent(all -> entry.put("token", all.depots().get(depot)));
              });
      entry.put("host", node.host()).put("url", keys.url(node));
      here.filter(lines -> lines.share().has(node))
          .ifPresent(lines -> describeProcess(entry, node, lines));
    }
    FleetDir.writeJson(dir.clusterFile(), json);
    writeTargets(dir, config, keys);
  }

  /** For Prometheus's {@code file_sd_configs}. It holds no secret, so anyone may read it. */
  private static void writeTargets(FleetDir dir, FleetConfig config, Keys keys) throws IOException {
    ArrayNode targets = Json.MAPPER.createArrayNode();
    for (Endpoint node : config.nodes()) {
      URI url = URI.create(keys.url(node));
      ObjectNode target = targets.addObject();
      target.putArray("targets").add(url.getRawAuthority());
      ObjectNode labels =
          target
              .putObject("labels")
              .put("__scheme__", url.getScheme())
              .put("node", node.name())
              .put("role", StartLines.role(node));
      node.depot().ifPresent(depot -> labels.put("depot", depot));
    }
    FleetDir.writeJson(dir.targetsFile(), targets);
    Files.setPosixFilePermissions(dir.targetsFile(), PosixFilePermissions.fromString("rw-r--r--"));
  }

  private static void describeProcess(ObjectNode entry, Endpoint node, StartLines lines) {
    FleetDir dir = lines.dir();
    entry
        .put("data", lines.share().dataOf(dir, node.name()).toString())
        .put("pid_file", dir.pidFile(node.name()).toString())
        .put("log", dir.log(node.name()).toString());
    lines.of(node).forEach(entry.putArray("start")::add);
  }
}
