package dev.tallymark.cli.cluster;

import dev.tallymark.bench.run.Workload;
import dev.tallymark.bench.traffic.NorthgateSchema;
import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A fleet of real processes with the Northgate schema, started and stopped by the commands. */
public final class Cluster implements AutoCloseable {
  /** Northgate's with nothing blinded, so that tests can compute from parcel numbers anywhere. */
  public static final Path SCHEMA = withoutBlinding();

  private final Path dir;
  private final HttpClient http;
  private final JsonNode file;

  /** The fleet that is in this directory. */
  public Cluster(Path dir) throws IOException {
    this.dir = dir;
    file = Json.MAPPER.readTree(Files.readString(dir.resolve("cluster.json")));
    http = Trust.of(file.path("authority").stringValueOpt()).http();
  }

  private static Path withoutBlinding() {
    try {
      Path file = Files.createTempFile(Shell.HOME.resolve("tools/cli/target"), "schema", ".dl");
      return Files.writeString(file, NorthgateSchema.withoutBlinding(Shell.HOME));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** {@code options} go to {@code up}. With no {@code --static} among them, one is made up. */
  public static Cluster up(Path temp, Object... options) throws Exception {
    Path dir = temp.resolve("a fleet");
    var arguments = new ArrayList<>(List.<Object>of("up", "--dir", dir));
    arguments.addAll(List.of(options));
    if (!arguments.contains("--schema")) {
      arguments.addAll(List.of("--schema", SCHEMA));
    }
    if (!arguments.contains("--static")) {
      arguments.addAll(List.of("--static", statics(temp)));
    }
    Shell.Outcome outcome = Shell.tallymark(arguments.toArray());
    if (outcome.status() != 0) {
      Shell.tallymark("down", "--dir", dir);
    }
    Shell.succeed(outcome);
    return new Cluster(dir);
  }

  public static Path statics(Path temp) throws IOException {
    Path statics = Files.createDirectories(temp.resolve("static"));
    Files.writeString(statics.resolve("region.facts"), "d000\tnorth\nd001\tsouth\n");
    Files.writeString(statics.resolve("route_stop.facts"), "R1\td000\n");
    return statics;
  }

  /** The source of a Northgate program. */
  public static String program(String name) throws IOException {
    return Files.readString(Workload.example(name, Shell.HOME));
  }

  /** A line of the stream {@code scan}. */
  public static String scan(String parcel, String depot, long at) {
    return Json.object()
            .put("parcel", parcel)
            .put("depot", depot)
            .put("at", at)
            .put("route", "R1")
            .put("status", "arrive")
            .put("due", 0)
            .put("signer", "Signer of " + parcel)
        + "\n";
  }

  public Path dir() {
    return dir;
  }

  public String adminToken() {
    return file.get("token").stringValue();
  }

  public String analystToken() {
    return file.get("analyst_token").stringValue();
  }

  /** Each with the token that is meant for it: its depot's, or the analyst's. */
  public List<Node> nodes() {
    return file.get("nodes")
        .valueStream()
        .map(entry -> new Node(entry, entry.path("token").asString(analystToken()), http))
        .toList();
  }

  public Node node(String name) {
    return nodes().stream().filter(node -> node.name().equals(name)).findFirst().orElseThrow();
  }

  public Node proxy() {
    return new Node(
        Json.object().put("name", "proxy").put("url", file.get("proxy").stringValue()), "", http);
  }

  public void faults(String json) throws Exception {
    proxy().call("PUT", "/faults", json).is(200);
  }

  /** Closes every stream of every depot. */
  public void closeAll(long through) throws Exception {
    for (Node node : nodes()) {
      if (node.name().endsWith("-a")) {
        node.insist("POST", "/v1/close", "{\"through\": " + through + "}").is(200);
      }
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    Shell.succeed(Shell.tallymark("down", "--dir", dir));
  }
}
