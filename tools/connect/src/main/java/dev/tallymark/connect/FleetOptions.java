package dev.tallymark.connect;

import dev.tallymark.client.DepotClient;
import dev.tallymark.client.Patience;
import dev.tallymark.client.TallyClient;
import dev.tallymark.client.Trust;
import dev.tallymark.input.SettingsFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Where the fleet is, and the token for it. */
final class FleetOptions {
  /** Connectors never give up. This is only how often they say that they are trying. */
  private static final Patience PATIENCE =
      new Patience(Patience.DEFAULT.attempt(), Duration.ofSeconds(15), Patience.DEFAULT.silence());

  @Option(
      names = {"-c", "--cluster"},
      paramLabel = "PATH",
      description = "The fleet's cluster.json, or its directory.")
  private @Nullable Path cluster;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "The nodes to call, instead.")
  private List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the token. Default: TALLYMARK_TOKEN, or that in cluster.json.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "The fleet's authority.pem, for TLS. Default: that in cluster.json.")
  private @Nullable Path authority;

  DepotClient depot(String name) throws IOException {
    JsonNode file = file();
    List<JsonNode> nodes = nodesOf(file, name);
    return new DepotClient(urls(nodes, "depot " + name), depotToken(nodes), PATIENCE, trust(file));
  }

  private static List<JsonNode> nodesOf(JsonNode file, String depot) {
    return file.path("nodes")
        .valueStream()
        .filter(node -> node.path("depot").asString("").equals(depot))
        .toList();
  }

  private String depotToken(List<JsonNode> nodes) throws IOException {
    return token(nodes.stream().findFirst().flatMap(node -> node.path("token").stringValueOpt()));
  }

  TallyClient tallies() throws IOException {
    return talliesInTurn().getFirst();
  }

  /** One client for each tally node, which tries that node first. */
  List<TallyClient> talliesInTurn() throws IOException {
    JsonNode file = file();
    List<JsonNode> nodes =
        file.path("nodes").valueStream().filter(node -> !node.has("depot")).toList();
    var order = new ArrayList<>(urls(nodes, "the tally nodes"));
    String token = token(file.path("analyst_token").stringValueOpt());
    Trust trust = trust(file);
    var clients = new ArrayList<TallyClient>();
    while (clients.size() < order.size()) {
      clients.add(new TallyClient(order, token, PATIENCE, trust));
      Collections.rotate(order, -1);
    }
    return clients;
  }

  private JsonNode file() throws IOException {
    if (cluster == null) {
      return JsonMapper.shared().createObjectNode();
    }
    try {
      return JsonMapper.shared()
          .readTree(
              SettingsFile.text(
                  Files.isDirectory(cluster) ? cluster.resolve("cluster.json") : cluster));
    } catch (JacksonException _) {
      // Its message would quote the file, which has tokens.
      throw new Stop(cluster + " is not a cluster.json.");
    }
  }

  private List<URI> urls(List<JsonNode> listed, String what) {
    if (urls.isEmpty() && listed.isEmpty()) {
      throw new Stop("Give --url, or a --cluster that lists " + what + ".");
    }
    List<URI> chosen =
        urls.isEmpty()
            ? listed.stream().map(node -> URI.create(node.path("url").asString())).toList()
            : urls;
    if (chosen.stream()
        .anyMatch(url -> url.getRawUserInfo() != null || url.getRawQuery() != null)) {
      throw new Stop(
          "A node's URL takes no user, password or query. Give the token in --token-file or TALLYMARK_TOKEN.");
    }
    return chosen;
  }

  private String token(Optional<String> listed) throws IOException {
    return (tokenFile != null
            ? Optional.of(SettingsFile.text(tokenFile))
            : Optional.ofNullable(System.getenv("TALLYMARK_TOKEN")))
        .or(() -> listed)
        .map(String::strip)
        .filter(token -> token.matches("\\p{Graph}+"))
        .orElseThrow(
            () -> new Stop("Give a token, alone on one line, in --token-file or TALLYMARK_TOKEN."));
  }

  private Trust trust(JsonNode file) throws IOException {
    return Trust.of(
        authority != null
            ? Optional.of(SettingsFile.text(authority))
            : file.path("authority").stringValueOpt());
  }
}
