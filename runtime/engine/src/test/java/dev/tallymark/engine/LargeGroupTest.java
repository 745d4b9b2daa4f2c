package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LargeGroupTest {
  @Test
  void aTableThatHasGrownLargeStillPausesBetweenItsSearchesForDepots() {
    var rig =
        new Rig(
            """
            .decl stop(route: number, depot: symbol)
            stop(0, "d0").
            stop(r, cat("a depot with a long name ", to_string(n))) :- r = range(1, 201), n = range(0, 1200).
            stop(r, "d0") :- r = range(1, 201).
            .decl out(p: symbol, r: number, t: time)
            .output out
            out(p, r, t) :- scan{parcel: p, depot: d, at: t}, r = to_number(p), stop(r, d).""");
    for (int i = 0; i < 20_000; i++) {
      rig.scan("0 " + i, "d0", 1);
    }
    rig.finish(100_000);
    for (int route = 1; route <= 200; route++) {
      rig.scan(route + " x", "d0", 1);
    }

    assertThat(rig.finish(8_000)).as("turns, of one search each").isGreaterThanOrEqualTo(200);
    assertThat(rig.sent).hasSize(20_200);
  }
}
