package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.ArrangedRig.closedThrough;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other workers count ranges of rows in any order, and stop anywhere. */
class RangeCountTest {
  private static final ArrangementLimits SMALL = new ArrangementLimits(4, 8, 4, 3, 16, 1 << 10, 64);

  /** A leg that is due at 0 has no value. */
  private static final String PARCELS =
      """
      .decl seen(p: symbol, k: number, w: time)
      seen(p, 6 / (x - "1970-01-01"), bucket(t, 10)) :- leg{parcel: p, at: t, due: x}.
      .decl out(k: number, w: time, n: number) .output out
      out(k, w, n) :- seen(_, k, w), n = count : { seen(_, k, w) }.""";

  private final ArrangedRig rig = new ArrangedRig(PARCELS, LocalWork.ALL_ON_SHARDS, SMALL);
  private final RowBatch helpers = new RowBatch(SMALL);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void theTotalsAreThoseOfTheRows(long seed) {
    var random = new Random(seed);
    Map<List<Long>, Set<String>> members = new HashMap<>();
    for (int row = 0; row < 600; row++) {
      String parcel = random.nextInt(3) == 0 ? "busy" : "P" + random.nextInt(60);
      long at = row / 20 + random.nextInt(12);
      long due = random.nextInt(25) == 0 ? 0 : 1 + random.nextInt(7);
      append(parcel, at, due);
      if (due != 0) {
        members.computeIfAbsent(List.of(6 / due, at / 10 * 10), _ -> new HashSet<>()).add(parcel);
      }
    }

    rig.engine.advance(closedThrough(99));
    int helped = 0;
    do {
      List<RowsAhead> offers = offers();
      Collections.shuffle(offers, random);
      offers.forEach(offer -> offer.run(helpers, () -> random.nextInt(4) == 0));
      helped += offers.size();
    } while (!rig.engine.run(1 + random.nextInt(40)));

    assertThat(helped).isPositive();
    assertThat(rig.answers)
        .containsExactlyInAnyOrderElementsOf(
            members.entrySet().stream()
                .map(
                    one ->
                        List.<Object>of(
                            one.getKey().getFirst(),
                            one.getKey().getLast(),
                            (long) one.getValue().size()))
                .toList());
  }

  @Test
  void aRowThatWasCountedAheadDoesNotRepeatOneThatHasMovedSince() {
    for (int row = 0; row <= 16; row++) {
      append("a", 5, 1);
    }
    rig.engine.advance(closedThrough(9));
    offers().forEach(offer -> offer.run(helpers, () -> false));

    rig.rowsOf("leg").dropOldestBelow(Long.MAX_VALUE);
    append("a", 5, 1);
    rig.finish();

    assertThat(rig.answers).containsExactly(List.of(6L, 0L, 1L));
  }

  private void append(String parcel, long at, long due) {
    rig.rowsOf("leg").append(Values.encode(List.of(parcel, at, due)));
  }

  private List<RowsAhead> offers() {
    var offers = new ArrayList<RowsAhead>();
    rig.engine.inputs().forEach(input -> input.offerNextRows(100, offers::add));
    return offers;
  }
}
