package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.hostile.HostilePrograms;
import dev.tallymark.server.Json;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An analyst sends hostile programs as drafts, trials and deployments, to a fleet with small heaps.
 * Meanwhile scanners work, and {@code missing} must go on answering rightly. {@code bin/fuzz fleet}
 * is the long run.
 */
class HostileProgramsIT {
  private static final long RUNS = Long.getLong("fuzz.runs", 12);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int DEPLOYED_AT_ONCE = 4;
  private static final long DAY = 86_400_000;
  private static final List<String> DEPOTS = List.of("d000", "d001");

  /** This tells a depot that is frozen from a machine that is busy. It is no target for speed. */
  private static final Duration LONGEST_ACK = Duration.ofSeconds(10);

  @TempDir Path temp;
  private final List<String> lost = new ArrayList<>();
  private volatile long now;
  private volatile boolean attacking = true;
  private Duration slowestAck = Duration.ZERO;
  private Duration slowestAlert = Duration.ZERO;

  @Test
  void noNodeEndsAndTheMainJobGoesOn() throws Exception {
    try (Cluster cluster =
        Cluster.up(
            temp,
            (Object[])
                "--depots 2 --tallies 2 --shards 2 --spares 1 --clock manual --depot-heap 256m --tally-heap 512m"
                    .split(" ", -1))) {
      Node tally = cluster.node("t0");
      tally.call("PUT", "/v1/programs/missing", Cluster.program("missing")).is(201);
      try (Subscriber missing = tally.subscribe("missing")) {
        var mainJob = new FutureTask<>(() -> runMainJob(cluster, missing));
        Thread.ofPlatform().daemon().start(mainJob);
        var statuses = new TreeMap<Integer, Integer>();
        try {
          attack(tally, mainJob, statuses);
        } finally {
          attacking = false;
        }
        assertThat(mainJob.get()).containsExactlyInAnyOrderElementsOf(lost);
        assertThat(statuses).containsKeys(201, 422);
        System.out.printf(
            "%d programs from seed %d, deployed with %s; %d alerts; slowest ack %d ms, alert %d ms%n",
            RUNS, SEED, statuses, lost.size(), slowestAck.toMillis(), slowestAlert.toMillis());
      }
      for (Node node : cluster.nodes()) {
        assertThat(node.listens()).as(node.name() + " lives").isTrue();
        assertThat(node.data().resolve("verdicts")).as("the last defence").doesNotExist();
      }
      assertThat(tally.get("/v1/programs/missing").is(200).json().has("suspended")).isFalse();
    }
  }

  private void attack(Node tally, FutureTask<?> mainJob, Map<Integer, Integer> statuses)
      throws Exception {
    var deployed = new ArrayDeque<String>();
    for (long seed = SEED; seed < SEED + RUNS && !mainJob.isDone(); seed++) {
      HostilePrograms.Drawn drawn = HostilePrograms.draw(seed);
      System.out.println(drawn.recipe());
      Reply draft = tally.insist("POST", "/v1/drafts/analysis", drawn.source()).is(200);
      assertThat(draft.text()).as(drawn.recipe()).doesNotContain("compiler-failed");
      Reply trial = tally.insist("POST", "/v1/drafts/trial", trial(drawn.source()));
      assertThat(trial.status()).as(drawn.recipe()).isIn(200, 422);
      String path = "/v1/programs/hostile" + seed;
      Reply deployment = tally.insist("PUT", path + "?since=" + now, drawn.source());
      // A deployment that was repeated finds itself done.
      int status = deployment.status() == 200 ? 201 : deployment.status();
      assertThat(status)
          .as("%s: %s", drawn.recipe(), deployment.text())
          .isEqualTo(draft.json().get("accepted").asBoolean() ? 201 : 422);
      statuses.merge(status, 1, Integer::sum);
      if (status == 201) {
        deployed.add(path);
        var _ =
            tally
                .http()
                .sendAsync(tally.request(path + "/answers").build(), BodyHandlers.discarding());
        long from = now;
        Shell.eventually(
            "the program to meet a scan", () -> now > from + 2 * DAY || mainJob.isDone());
      }
      if (deployed.size() > DEPLOYED_AT_ONCE) {
        tally.insist("DELETE", deployed.remove(), "").is(204);
      }
    }
  }

  private static String trial(String source) {
    var request = Json.object().put("source", source).put("through", 1_000_000);
    request.putObject("facts").putArray("scan").add(Json.MAPPER.readTree(scan("P1", "d000", 1)));
    return request.toString();
  }

  /** In each round a parcel is scanned at both depots, and is missing after the second. */
  private List<String> runMainJob(Cluster cluster, Subscriber missing) throws Exception {
    do {
      long start = now;
      String parcel = "P" + lost.size();
      for (int i = 0; i < DEPOTS.size(); i++) {
        long sent = System.nanoTime();
        cluster
            .node(DEPOTS.get(i) + "-a")
            .call("POST", "/v1/facts/scan", scan(parcel, DEPOTS.get(i), start + 1 + i))
            .is(200);
        slowestAck = longer(slowestAck, sent);
        assertThat(slowestAck).isLessThan(LONGEST_ACK);
      }
      lost.add(parcel + " at d001");
      long closed = System.nanoTime();
      cluster.closeAll(start + 2 * DAY);
      missing.through(start + 2 * DAY);
      slowestAlert = longer(slowestAlert, closed);
      now = start + 2 * DAY;
    } while (attacking);
    return missing.answers().stream()
        .map(answer -> answer.get("row"))
        .map(row -> row.get("parcel").asString() + " at " + row.get("depot").asString())
        .toList();
  }

  private static Duration longer(Duration longest, long sinceNanos) {
    Duration taken = Duration.ofNanos(System.nanoTime() - sinceNanos);
    return taken.compareTo(longest) > 0 ? taken : longest;
  }
}
