package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The rows of one key are not paired with each other, in whatever order they come. */
class BusyKeyTest {
  private static final int ROWS = 3_000;
  private static final String OUT = ".decl out(a: time, b: time) .output out\n";

  enum Order {
    RISING,
    FALLING,
    SHUFFLED
  }

  private long mostBytes;
  private final TreeSet<Long> clocks =
      new TreeSet<>(new Random(1).longs(1, 20 * ROWS).distinct().limit(ROWS).boxed().toList());

  @ParameterizedTest
  @EnumSource
  void theNextScan(Order order) {
    var expected = new HashSet<List<Object>>();
    clocks
        .headSet(clocks.last())
        .forEach(at -> expected.add(List.of(at, clocks.tailSet(at + 1).first())));
    for (String rule :
        List.of(
            "out(t, m) :- scan(p, _, t), m = min u : { scan(p, _, u), t < u, u <= t + 1d }.",
            "out(t, m) :- scan(p, _, t), m = min u : { scan(p, _, u), u > t }.",
            "out(t, t + g) :- scan(p, _, t), g = min u - t : { scan(p, _, u), t < u, u - t < 1d }.",
            "out(t, m) :- scan(p, _, t), scan(p, _, m), t < m, m < t + 1d, !{ scan(p, _, u), t < u, u < m }.")) {
      ArrangedRig rig = run(rule, order);
      assertThat(new HashSet<>(rig.answers)).as(rule).isEqualTo(expected);
      assertThat(rig.engine.work() / ROWS).as("steps a row of " + rule).isLessThan(1_500);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCountOfTheRowsOwnPeriod(Order order) {
    ArrangedRig rig =
        run(
            "out(t, t) :- scan(p, _, t), count : { scan(p, _, u), bucket(u, 50s) = bucket(t, 50s) } >= 2000.",
            order);
    assertThat(new HashSet<>(rig.answers)).isEqualTo(rowsAt(at -> at < 50_000));
    assertThat(rig.engine.work() / ROWS).as("steps a row").isLessThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void andOneThatWaitsForItsTotal(Order order) {
    ArrangedRig rig =
        run(
            "out(t, t) :- scan(p, _, t), count : { scan(p, _, u), bucket(u, 50s) = bucket(t, 50s) } < 2000.",
            order);
    assertThat(new HashSet<>(rig.answers)).isEqualTo(rowsAt(at -> at >= 50_000));
    assertThat(rig.engine.work() / ROWS).as("steps a row").isLessThan(100);
  }

  private Set<List<Long>> rowsAt(Predicate<Long> isAnswer) {
    return clocks.stream().filter(isAnswer).map(at -> List.of(at, at)).collect(Collectors.toSet());
  }

  private ArrangedRig run(String rule, Order order) {
    var rig = new ArrangedRig(OUT + rule, LocalWork.ALL_ON_SHARDS, ArrangementLimits.DEFAULT);
    var arrivals = new ArrayList<>(order == Order.FALLING ? clocks.descendingSet() : clocks);
    if (order == Order.SHUFFLED) {
      Collections.shuffle(arrivals, new Random(2));
    }
    for (long at : arrivals) {
      Arrangement rows = rig.rowsOf("scan");
      List<Object> fact = List.of("NOREAD", "d0", at);
      rows.append(Values.encode(rows.spec().columns().stream().map(fact::get).toList()));
      if (at % 8 == 0) {
        rig.finish();
        mostBytes = Math.max(mostBytes, rig.engine.stateBytes());
      }
    }
    rig.advance(ArrangedRig.closedThrough(1L << 40));
    return rig;
  }
}
