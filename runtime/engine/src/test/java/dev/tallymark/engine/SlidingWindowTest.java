package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A busy key's windows come from the totals of blocks, which outlast the rows and the cuts. */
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

  private static void check(long seed) throws IOException {
    var random = new Random(seed);
    long before = 300 + random.nextInt(3_000);
    long after = random.nextInt(3) * 111;
    var rig =
        new Rig(
            """
            .decl out(depot: symbol, at: time, scans: number, sum: number) .output out
            out(d, t, n, s) :- scan{depot: d, at: t},
              n = count : { scan{depot: d, at: u}, t - %1$d < u, u <= t + %2$d },
              s = sum (u - "1970-01-01") %% 7 : { scan{depot: d, at: u}, t - u < %1$d, u - %2$d <= t }.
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
      var window =
          all.stream()
              .filter(one -> one.depot.equals(scan.depot))
              .filter(one -> scan.at - before < one.at && one.at <= scan.at + after)
              .mapToLong(one -> one.at % 7)
              .summaryStatistics();
      expected.add(List.of(scan.depot, scan.at, window.getCount(), window.getSum()));
    }
    assertThat(new HashSet<>(rig.answers()).equals(expected))
        .as("the answers of seed %d", seed)
        .isTrue();
  }
}
