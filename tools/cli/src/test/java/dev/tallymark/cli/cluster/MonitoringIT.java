package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.program;
import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Metrics, logs and units, and the files in {@code tools/monitoring/} that depend on them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class MonitoringIT {
  private static final Pattern NAME = Pattern.compile("\\b(tallymark|process)_[a-z_]+");
  private static final Pattern SAMPLE = Pattern.compile("(\\w+(?:\\{.*})?) (-?[\\d.E-]+|[+-]Inf)");

  private Cluster cluster;
  private String monitor;

  @BeforeAll
  void up(@TempDir Path temp) throws Exception {
    // Under a wall clock, but for one depot that is closed by its clients.
    Files.writeString(
        Files.createDirectories(temp.resolve("a fleet/config")).resolve("manual-depots.txt"),
        "d001\n");
    cluster = Cluster.up(temp, "--depots", 2, "--tallies", 1, "--allowance", "1s");
    Node admin = cluster.node("t0").as(cluster.adminToken());
    monitor =
        admin
            .call("POST", "/v1/tokens", "{\"name\": \"prometheus\", \"role\": \"monitor\"}")
            .is(201)
            .json()
            .get("token")
            .asString();
    admin.call("PUT", "/v1/programs/missing?since=0", program("missing")).is(201);
    for (Node node : cluster.nodes()) {
      Shell.eventually(
          "the token to spread", () -> node.as(monitor).get("/metrics").status() == 200);
    }
  }

  @AfterAll
  void down() throws Exception {
    cluster.close();
  }

  @Test
  void theMetricsCountFactsAndNameTheDepotThatIsBehind() throws Exception {
    Node depot = cluster.node("d001-b");
    depot
        .insist(
            "POST",
            "/v1/facts/scan?time_unit=ms",
            scan("P1", "d001", 1_000) + scan("P2", "d001", 2_000))
        .is(200);
    depot.insist("POST", "/v1/close?time_unit=ms", "{\"through\": 5000}").is(200);
    depot.call("POST", "/v1/facts/scan?time_unit=ms", scan("P3", "d001", 3_000)).is(409);
    depot.call("POST", "/v1/facts/scan?late=keep&time_unit=ms", scan("P3", "d001", 3_000)).is(200);

    assertThat(scrape("d001-b"))
        .containsEntry("tallymark_serving", "1")
        .containsEntry("tallymark_facts_total{outcome=\"acked\"}", "2")
        .containsEntry("tallymark_facts_total{outcome=\"late_kept\"}", "1")
        .containsEntry("tallymark_facts_total{outcome=\"late_refused\"}", "1")
        .containsEntry("tallymark_ack_seconds_bucket{le=\"+Inf\"}", "2")
        .containsEntry(
            "tallymark_http_calls_total{method=\"POST\",route=\"/v1/facts/:stream\",code=\"409\"}",
            "1");
    assertThat(scrape("d001-a"))
        .containsEntry("tallymark_owner", "1")
        .containsEntry("tallymark_closed_through_seconds{stream=\"scan\"}", "5")
        .containsEntry("tallymark_closed_facts{stream=\"scan\"}", "2");
    Shell.eventually(
        "progress",
        () ->
            "5"
                .equals(
                    scrape("t0").get("tallymark_program_progress_seconds{program=\"missing\"}")));
    Map<String, String> tally = scrape("t0");
    assertThat(tally).containsEntry("tallymark_depot_behind_seconds{depot=\"d000\"}", "0");
    assertThat(
            Double.valueOf(
                tally.getOrDefault("tallymark_depot_behind_seconds{depot=\"d001\"}", "")))
        .isGreaterThan(1e9);
    assertThat(tally.keySet())
        .noneMatch(series -> series.contains("program=") && series.contains("depot="));
    assertThat(scrape("d001-a").keySet()).noneMatch(series -> series.contains("program="));
  }

  @Test
  void theDashboardTheRulesAndTheDocumentsUseTheRealNames() throws Exception {
    String real = text("d000-a") + text("t0");
    for (String file :
        List.of(
            "tools/monitoring/rules.yml",
            "tools/monitoring/dashboard.json",
            "docs/runbook.md",
            "docs/monitoring.md")) {
      assertThat(names(read(file))).as(file).isNotEmpty().isSubsetOf(names(real));
    }
    assertThat(names(read("docs/monitoring.md"))).containsAll(all("# TYPE (\\w+)", real));

    Set<String> labels = all("[{,](\\w+)=\"", real);
    labels.addAll(List.of("job", "node", "role"));
    String queries =
        read("tools/monitoring/rules.yml")
            + Json.MAPPER.readTree(read("tools/monitoring/dashboard.json")).findValues("targets");
    for (String used :
        List.of(
            "by \\((\\w+)",
            "by \\(\\w+, (\\w+)",
            "[{ ](\\w+)=~?\\\\?\"",
            "\\$labels\\.(\\w+)",
            "\\{\\{(\\w+)}}")) {
      assertThat(all(used, queries)).as(used).isNotEmpty().isSubsetOf(labels);
    }
    assertThat(all("runbook.md#(\\S+)", queries))
        .isSubsetOf(
            all("## (.*)", read("docs/runbook.md").toLowerCase(Locale.ROOT)).stream()
                .map(title -> title.replace(' ', '-'))
                .toList());
  }

  @Test
  void everyNodeIsATargetAndLogsJson() throws Exception {
    JsonNode targets =
        Json.MAPPER.readTree(Files.readString(cluster.dir().resolve("prometheus-targets.json")));
    assertThat(
            targets
                .valueStream()
                .map(
                    one ->
                        one.at("/labels/__scheme__").asString()
                            + "://"
                            + one.at("/targets/0").asString()))
        .containsExactlyElementsOf(cluster.nodes().stream().map(Node::url).toList());
    for (Node node : cluster.nodes()) {
      assertThat(Files.readAllLines(Path.of(node.entry().get("log").asString())))
          .isNotEmpty()
          .allMatch(line -> Json.MAPPER.readTree(line).get("node").asString().equals(node.name()));
    }
  }

  @Test
  void aUnitRunsTheNodesOwnStartLine(@TempDir Path units) throws Exception {
    Shell.succeed(Shell.tallymark("up", "--dir", cluster.dir(), "--systemd", units));

    for (Node node : cluster.nodes()) {
      String unit = "tallymark-" + node.name() + ".service";
      assertThat(units.resolve("tallymark.target")).content().contains(unit);
      assertThat(Files.readAllLines(units.resolve(unit)))
          .contains(
              node.entry()
                  .get("start")
                  .valueStream()
                  .map(JsonNode::toString)
                  .collect(Collectors.joining(" ", "ExecStart=", "")));
    }
  }

  private String text(String node) throws Exception {
    return cluster.node(node).as(monitor).get("/metrics").is(200).text();
  }

  private Map<String, String> scrape(String node) throws Exception {
    var samples = new HashMap<String, String>();
    for (String line : text(node).lines().filter(one -> !one.startsWith("#")).toList()) {
      var sample = SAMPLE.matcher(line);
      assertThat(sample.matches()).as(line).isTrue();
      assertThat(samples.put(sample.group(1), sample.group(2))).as(line).isNull();
    }
    return samples;
  }

  private static Set<String> names(String text) {
    return NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private static Set<String> all(String pattern, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(one -> one.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String read(String file) throws IOException {
    return Files.readString(Shell.HOME.resolve(file));
  }
}
