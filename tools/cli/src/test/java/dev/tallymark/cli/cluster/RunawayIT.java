package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Programs that {@code explain} accepts and that no machine could finish, all at once. */
class RunawayIT {
  private static final String OUT = ".decl out(x: number)\n.output out\n.decl n(x: number)\n";
  private static final String HUGE = "9000000000000000000";
  private static final int SCANS = 400;
  private static final long DAY = 86_400_000;

  private static final Map<String, String> RUNAWAYS =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry(
                  "cross_product",
                  ".decl pair(p: symbol, q: symbol)\n.output pair\npair(p, q) :- scan{parcel: p}, scan{parcel: q}."),
              Map.entry(
                  "counts_up", OUT + "out(0) :- scan{status: \"arrive\"}. out(x + 1) :- out(x)."),
              Map.entry(
                  "counts_up_silently",
                  OUT
                      + "n(0) :- scan{parcel: p, depot: d}, scan{parcel: p, depot: e}, d != e.\nn(x + 1) :- n(x). out(x) :- n(x), x % 2 = 2."),
              Map.entry(
                  "counts_up_at_a_depot",
                  OUT
                      + ".decl m(d: symbol, s: symbol, x: number)\nm(d, s, 0) :- scan{depot: d, signer: s}. m(d, s, x + 1) :- m(d, s, x).\nout(1) :- m(_, s, x), x % 2 = 2, s != \"nobody\"."),
              Map.entry(
                  "after_an_exchange",
                  OUT
                      + ".decl met(r: symbol)\nmet(r) :- scan{parcel: p, depot: d, route: r}, scan{parcel: p, depot: e}, d != e.\nn(0) :- met(r), scan{route: r}. n(x + 1) :- n(x). out(x) :- n(x)."),
              Map.entry(
                  "ticks",
                  ".decl out(w: time)\n.output out\nout(w) :- tick(1ms, w), !{ scan{at: t}, bucket(t, 1ms) = w }."),
              Map.entry(
                  "range", OUT + "out(x) :- scan{parcel: p}, x = range(strlen(p), " + HUGE + ")."),
              Map.entry(
                  "silent_range",
                  OUT
                      + "out(x) :- scan{parcel: p}, x = range(strlen(p), "
                      + HUGE
                      + "), x % 2 = 2."),
              Map.entry(
                  "doubles",
                  ".decl s(x: symbol)\n.output s\ns(r) :- scan{route: r}. s(cat(x, x)) :- s(x)."),
              Map.entry(
                  "long_symbols",
                  ".decl s(x: symbol)\n.decl out(x: symbol, i: number)\n.output out\ns(\"x\"). s(cat(x, x)) :- s(x), strlen(x) < 1000000.\nout(x, i) :- s(x), strlen(x) > 1000000, i = range(0, 1000000)."),
              Map.entry(
                  "static_only",
                  OUT + "n(0) :- region(_, _). n(x + 1) :- n(x). out(x) :- n(x), x % 2 = 2.")));

  /** It ends, but sends more than the quota allows. */
  private static final String LARGE =
      OUT + "out(x) :- scan{parcel: \"both\"}, x = range(0, 150000).";

  @TempDir Path temp;

  @Test
  void eachIsSuspendedAndNobodyElseIsHarmed() throws Exception {
    try (Cluster cluster =
        Cluster.up(
            temp,
            "--depots",
            2,
            "--tallies",
            2,
            "--shards",
            2,
            "--spares",
            1,
            "--clock",
            "manual",
            "--depot-heap",
            "128m",
            "--tally-heap",
            "256m",
            "--work-quota",
            100,
            "--output-quota",
            2)) {
      Node tally = cluster.node("t0");
      tally.call("PUT", "/v1/programs/missing", Cluster.program("missing")).is(201);
      tally.call("PUT", "/v1/programs/large", LARGE).is(201);
      for (var runaway : RUNAWAYS.entrySet()) {
        tally.insist("PUT", "/v1/programs/" + runaway.getKey(), runaway.getValue()).is(201);
      }

      try (Subscriber large = tally.subscribe("large");
          Subscriber missing = tally.subscribe("missing")) {
        for (String depot : List.of("d000", "d001")) {
          String scans =
              IntStream.range(0, SCANS)
                  .mapToObj(i -> scan(depot + "-" + i, depot, 1))
                  .collect(Collectors.joining());
          cluster
              .node(depot + "-a")
              .call("POST", "/v1/facts/scan", scans + scan("both", depot, 1))
              .is(200);
        }
        cluster.closeAll(2 * DAY);
        assertThat(missing.through(2 * DAY).answers()).hasSize(2 * SCANS + 2);
        awaitSuspensions(cluster);

        Shell.eventually("the subscriber to be told", () -> has(large, "suspended"));
        tally.call("POST", "/v1/programs/large/resume?quotas=100", "").is(403);
        cluster
            .node("t1")
            .as(cluster.adminToken())
            .insist("POST", "/v1/programs/large/resume?quotas=100", "")
            .is(200);
        assertThat(large.through(2 * DAY).column("x")).hasSize(150_000).doesNotHaveDuplicates();
        assertThat(has(large, "resumed")).isTrue();
        assertThat(describe(tally, "large").at("/meters/answers").asLong()).isEqualTo(150_000);
      }

      // Whatever has not been saved runs away again.
      var restarted = List.of(cluster.node("t0"), cluster.node("t1"));
      for (Node node : restarted) {
        node.kill();
        node.start();
      }
      awaitSuspensions(cluster);

      for (String name : RUNAWAYS.keySet()) {
        tally.insist("DELETE", "/v1/programs/" + name, "").is(204);
      }
      cluster.node("d001-a").call("POST", "/v1/facts/scan", scan("last", "d001", 3 * DAY)).is(200);
      cluster.closeAll(5 * DAY);
      try (Subscriber missing = cluster.node("t1").subscribe("missing")) {
        assertThat(missing.through(5 * DAY).answers()).hasSize(2 * SCANS + 3);
      }
      for (Node node : cluster.nodes()) {
        assertThat(node.listens()).as(node.name() + " lives").isTrue();
      }
    }
  }

  /** Meanwhile every depot acknowledges at the first try. */
  private static void awaitSuspensions(Cluster cluster) throws Exception {
    for (String name : RUNAWAYS.keySet()) {
      for (Node tally : List.of(cluster.node("t0"), cluster.node("t1"))) {
        Shell.eventually(
            name + " to be suspended at " + tally.name(),
            () -> {
              cluster
                  .node("d000-a")
                  .call("POST", "/v1/facts/scan", scan("both", "d000", 1))
                  .is(200);
              return describe(tally, name).has("suspended");
            });
        assertThat(describe(tally, name).get("suspended").asString())
            .containsAnyOf("look for", "explain shows", "cat made")
            .doesNotContain("Signer");
      }
    }
  }

  private static JsonNode describe(Node tally, String program) throws Exception {
    return tally.insist("GET", "/v1/programs/" + program, "").is(200).json();
  }

  private static boolean has(Subscriber subscriber, String event) {
    return subscriber.events().stream().anyMatch(one -> one.type().equals(event));
  }
}
