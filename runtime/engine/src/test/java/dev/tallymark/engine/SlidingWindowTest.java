package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A busy key's windows come from what it remembers, which outlasts the rows and the cuts. */
class SlidingWindowTest {
  private static final long STEP = 500;

  private record Scan(String parcel, String depot, long at) {}

  @Test
  void aBusyKeyGetsTheTotalsOfItsRows() throws IOException {
    for (long seed = 1; seed <= 6; seed++) {
      check(seed);
    }
  }

  @Test
  void aBodyThatIsCostlyOverAnyIntervalIsNotDividedForThat() {
    var rig =
        new Rig(
            """
            .decl out(at: time, scans: number) .output out
            out(t, n) :- scan{parcel: "asks", depot: d, at: t},
              n = count : { scan{depot: d, parcel: p, at: v}, v <= 2000000,
                            scan{parcel: p, at: u}, t - 1h < u, u <= t }.
            """);
    for (int i = 0; i < 200; i++) {
      rig.scan("P" + i, "d0", 10_000L * i);
    }
    for (int i = 0; i < 5; i++) {
      rig.scan("asks", "d0", 3_000_000 + i);
    }
    rig.close(4_000_000);

    assertThat(rig.engine.run(100_000)).isTrue();
    assertThat(rig.answers()).hasSize(5).allMatch(row -> row.getLast().equals(200L));
  }

  /** Its windows jump both ways, and some meet no earlier one. */
  @Test
  void aWindowThatMovesBackKeepsOnlyItsOwnMembers() {
    var rig =
        new Rig(
            """
            .decl out(at: time, parcels: number) .output out
            out(t, n) :- scan{parcel: "asks", at: t}, back = (t - "1970-01-01") * 37 % 1000 * 1ms,
              first = t - back - 300, last = t - back,
              n = count distinct p : { scan{parcel: p, depot: "d1", at: u}, first < u, u <= last, u <= t }.
            """);
    LongStream.range(0, 1_500).forEach(at -> rig.scan("P" + at * at % 997, "d1", at));
    for (long at = 1_500; at < 1_700; at++) {
      rig.scan("P" + at * at % 997, "d1", at);
      rig.scan("asks", "d0", at);
      rig.close(at);
      rig.finish(50);
    }

    assertThat(rig.answers())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(1_500, 1_700)
                .mapToObj(
                    t -> {
                      long last = t - t * 37 % 1_000;
                      LongStream times = LongStream.rangeClosed(last - 299, last);
                      return List.<Object>of(t, times.map(at -> at * at % 997).distinct().count());
                    })
                .toList());
  }

  @Test
  void aWindowThatIsTooLargeToKeepIsReadRowByRow() {
    var rig =
        new Rig(
            """
            .decl out(at: time, parcels: number) .output out
            out(t, n) :- scan{parcel: "asks", at: t},
              n = count distinct p : { scan{parcel: p, depot: "d1", at: u}, t - 300s < u, u <= t }.
            """);
    LongStream.range(0, 310_000).forEach(at -> rig.scan("P" + at, "d1", at));
    LongStream.of(299_990, 299_995, 300_005).forEach(at -> rig.scan("asks", "d0", at));
    rig.close(400_000);
    rig.finish(10_000);

    assertThat(rig.answers())
        .containsExactlyInAnyOrder(
            List.of(299_990L, 299_991L), List.of(299_995L, 299_996L), List.of(300_005L, 300_000L));
  }

  @Test
  void butNotIfItOnlyCrawls() {
    var rig =
        new Rig(
            """
            .decl out(at: time, parcels: number) .output out
            out(t, n) :- scan{parcel: "asks", at: t},
              n = count distinct p : { scan{parcel: p, depot: "d1", at: u}, t - 250s < u, u <= t }.
            """);
    LongStream.range(0, 251_000).forEach(at -> rig.scan("P" + at, "d1", at));
    LongStream.range(250_000, 251_000).forEach(at -> rig.scan("asks", "d0", at));
    rig.close(400_000);

    assertThat(rig.engine.run(20_000_000)).as("far fewer steps than pairs").isTrue();
    assertThat(rig.answers()).hasSize(1_000).allMatch(row -> row.getLast().equals(250_000L));
  }

  private static void check(long seed) throws IOException {
    var random = new Random(seed);
    long before = 300 + random.nextInt(3_000);
    long after = random.nextInt(3) * 111;
    var rig =
        new Rig(
            """
            .decl out(depot: symbol, at: time, scans: number, sum: number, kinds: number,
                      rank: number) .output out
            out(d, t, n, s, k, r) :- scan{depot: d, at: t},
              n = count : { scan{depot: d, at: u}, t - %1$d < u, u <= t + %2$d },
              s = sum (u - "1970-01-01") %% 7 : { scan{depot: d, at: u}, t - u < %1$d, u - %2$d <= t },
              k = count distinct substr(p, 0, 4) : { scan{parcel: p, depot: d, at: u}, t - %1$d < u, u <= t + %2$d },
              r = percentile(80) (u - "1970-01-01") %% 701 : { scan{depot: d, at: u}, t - %1$d < u, u <= t + %2$d }.
            """
                .formatted(before, after));
    var all = new ArrayList<Scan>();
    for (long from = 0; from < 12 * STEP; from += STEP) {
      var scans = new ArrayList<Scan>();
      long width = List.of(1L, 10L, STEP, STEP).get(random.nextInt(4));
      for (int i = random.nextInt(4) * 150; i > 0; i--) {
        String depot = "d" + random.nextInt(2);
        scans.add(new Scan("P" + (all.size() + i), depot, from + random.nextLong(width)));
      }
      Collections.shuffle(scans, random);
      scans.forEach(scan -> rig.scan(scan.parcel, scan.depot, scan.at));
      all.addAll(scans);
      rig.close(from + STEP - 1);
      rig.finish(List.of(1L, 13L, 10_000L).get(random.nextInt(3)));
      if (random.nextInt(6) == 0) {
        rig.restart();
      }
    }
    rig.close(100 * STEP);
    rig.finish(10_000);

    var expected = new HashSet<List<Object>>();
    for (Scan scan : all) {
      List<Scan> window =
          all.stream()
              .filter(one -> one.depot.equals(scan.depot))
              .filter(one -> scan.at - before < one.at && one.at <= scan.at + after)
              .toList();
      long[] ranked = window.stream().mapToLong(one -> one.at % 701).sorted().toArray();
      expected.add(
          List.of(
              scan.depot,
              scan.at,
              (long) window.size(),
              window.stream().mapToLong(one -> one.at % 7).sum(),
              window.stream()
                  .map(one -> one.parcel.substring(0, Math.min(4, one.parcel.length())))
                  .distinct()
                  .count(),
              ranked[Math.ceilDiv(4 * ranked.length, 5) - 1]));
    }
    assertThat(new HashSet<>(rig.answers()).equals(expected))
        .as("the answers of seed %d", seed)
        .isTrue();
  }
}
