package dev.tallymark.cli.cluster;

import static dev.tallymark.cli.cluster.Cluster.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tally nodes whose state is several times their heap, through a kill of both. */
class SpillIT {
  private static final long HEAP_MIB = 64;
  private static final int PARCELS = 700;
  private static final int PIECES = 1_000;
  private static final long HOUR = 3_600_000;

  // Digits that do not compress, or a depot's window of messages alone would fill so small a heap.
  private static final long A = 7_046_029_254_386_353L;
  private static final long B = 5_871_781_006_564_003L;
  private static final String PADDING = "/".repeat(200);

  /** Each scan stands for many pieces with long names, so that few facts make a large state. */
  private static final String LOST =
      """
      .decl piece(name: symbol, at: time)
      piece(cat(p, "%s", to_string(i * %d), to_string(i * %d)), t) :-
        scan{parcel: p, at: t}, i = range(0, %d).
      .decl lost(name: symbol)
      .output lost
      lost(n) :- piece(n, t), !{ piece(n, u), t < u, u <= t + 24h }.
      """
          .formatted(PADDING, A, B, PIECES);

  @TempDir Path temp;

  @Test
  void everyAnswerIsRight() throws Exception {
    try (Cluster cluster =
        Cluster.up(
            temp,
            "--depots",
            1,
            "--tallies",
            2,
            "--clock",
            "manual",
            "--busy-depots",
            "--tally-heap",
            HEAP_MIB + "m",
            "--output-quota",
            100_000)) {
      List<Node> twins = List.of(cluster.node("t0"), cluster.node("t1"));
      twins.getFirst().call("PUT", "/v1/programs/lost", LOST).is(201);
      for (int parcel = 0; parcel < PARCELS; parcel += 10) {
        long at = parcel < 10 ? 1 : HOUR + parcel;
        String scans =
            IntStream.range(parcel, parcel + 10)
                .mapToObj(i -> scan("p" + i, "d000", at))
                .collect(Collectors.joining());
        cluster.node("d000-a").call("POST", "/v1/facts/scan", scans).is(200);
        cluster.closeAll(at);
      }
      for (Node twin : twins) {
        awaitSpill(cluster, twin);
      }
      for (Node twin : twins) {
        twin.kill();
        twin.start();
      }

      // Of the first ten parcels, only two are not seen again.
      for (int parcel = 2; parcel < 10; parcel++) {
        cluster
            .node("d000-a")
            .call("POST", "/v1/facts/scan", scan("p" + parcel, "d000", 2 * HOUR))
            .is(200);
      }
      cluster.closeAll(25 * HOUR);
      List<String> expected =
          IntStream.range(0, 2 * PIECES)
              .mapToObj(i -> "p" + i / PIECES + PADDING + i % PIECES * A + i % PIECES * B)
              .toList();
      for (Node twin : twins) {
        awaitSpill(cluster, twin);
        twin.awaitServing();
        try (Subscriber lost = twin.subscribe("lost")) {
          assertThat(lost.through(25 * HOUR).column("name").stream().sorted())
              .isEqualTo(expected.stream().sorted().toList());
        }
      }
    }
  }

  private static void awaitSpill(Cluster cluster, Node twin) throws Exception {
    Shell.eventually(
        twin.name() + " to have more than twice its heap on disk",
        () -> {
          assertThat(twin.insist("GET", "/v1/programs/lost", "").is(200).json().get("suspended"))
              .isNull();
          return twin.as(cluster.adminToken())
                  .insist("GET", "/v1/stats", "")
                  .is(200)
                  .json()
                  .get("scratch_bytes")
                  .asLong()
              > HEAP_MIB * 5 / 2 << 20;
        });
  }
}
