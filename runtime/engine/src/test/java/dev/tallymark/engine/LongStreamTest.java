package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Time;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Enough facts for what small cases never reach: reading ahead, sweeps and forgotten symbols. */
class LongStreamTest {
  private static final int WINDOW = 60_000;
  private static final int DISORDER = 40_000;
  private static final int SCANS = 400_000;
  private static final String MISSING =
      """
      .decl missing(parcel: symbol, at: time)
      .output missing
      missing(p, t) :- scan(p, _, t), !{ scan(p, _, u), t < u, u <= t + 60000 }.
      """;

  private record Scan(String parcel, String depot, long at) {}

  @Test
  void answersAreRightAndStateIsFlatDespiteRepeatsAndRestarts() throws IOException {
    var random = new Random(1);
    var rig = new Rig(MISSING);
    var scans = new ArrayList<Scan>();
    var state = new ArrayList<Long>();
    for (int now = 0; now < SCANS; now++) {
      int parcel = random.nextInt(10) == 0 ? -1 : now / 3 + random.nextInt(WINDOW / 2);
      scans.add(
          new Scan(parcel + " is a long name", "d" + now % 2, now + random.nextInt(DISORDER)));
      feed(rig, scans.getLast());
      if (now % 16 == 0) {
        feed(rig, scans.get(random.nextInt(scans.size())));
      }
      if (now % 1000 == 999) {
        rig.close(now);
        rig.finish(1 + random.nextInt(500));
        state.add(rig.engine.stateBytes());
      }
      if (now == SCANS / 4 - 1) {
        rig.restart();
      }
    }
    rig.close(Time.FOR_EVER - 1);
    rig.finish(1000);

    Set<List<Object>> expected = missing(scans);
    assertThat(expected.size()).isGreaterThan(SCANS / 10);
    assertThat(rig.sent.size()).isEqualTo(expected.size());
    assertThat(expected.equals(new HashSet<>(rig.answers()))).isTrue();
    assertThat(Collections.max(state.subList(300, 400)))
        .isLessThan(Collections.max(state.subList(150, 250)) * 11 / 10);
  }

  @Test
  void oneParcelWithEveryScanCostsLittleFuelInAnyOrder() {
    var times = new ArrayList<>(LongStream.range(0, 50_000).map(i -> i * 7).boxed().toList());
    for (Consumer<List<Long>> arrange :
        List.<Consumer<List<Long>>>of(
            _ -> {}, Collections::reverse, list -> Collections.shuffle(list, new Random(1)))) {
      arrange.accept(times);
      var rig = new Rig(MISSING);
      times.forEach(time -> rig.scan("p", "d0", time));
      rig.close(Time.FOR_EVER);
      assertThat(rig.finish(times.size())).isLessThan(20);
      assertThat(rig.answers()).containsExactly(List.of("p", 49_999L * 7));
    }
  }

  @Test
  void aGroupIsCountedOnceForAllItsCandidates() {
    var rig =
        new Rig(
            """
            .decl crowd(parcel: symbol, n: number)
            .output crowd
            crowd(p, n) :- scan(p, d, t), w = bucket(t, 1h), n = count : { scan(_, d, u), bucket(u, 1h) = w }.
            """);
    for (int i = 0; i < 20_000; i++) {
      rig.scan("p" + i, "d0", i * 300L);
    }
    rig.close(Time.FOR_EVER);
    assertThat(rig.finish(20_000)).isLessThan(40);
    assertThat(rig.answers()).hasSize(20_000).contains(List.of("p0", 12_000L));
  }

  private static void feed(Rig rig, Scan scan) {
    rig.scan(scan.parcel, scan.depot, scan.at);
  }

  private static Set<List<Object>> missing(List<Scan> scans) {
    var times = new HashMap<String, TreeSet<Long>>();
    scans.forEach(scan -> times.computeIfAbsent(scan.parcel, _ -> new TreeSet<>()).add(scan.at));
    var missing = new HashSet<List<Object>>();
    times.forEach(
        (parcel, all) -> {
          for (long time : all) {
            Long next = all.higher(time);
            if (next == null || next > time + WINDOW) {
              missing.add(List.of(parcel, time));
            }
          }
        });
    return missing;
  }
}
