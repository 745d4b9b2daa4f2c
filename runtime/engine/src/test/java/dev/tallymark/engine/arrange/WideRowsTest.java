package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows leave an arrangement a few megabytes at a time, however wide they are. */
class WideRowsTest {
  private static final int ROWS = 600;
  private static final String WIDE = "d".repeat(60_000);
  private static final String OUT = ".decl out(p: symbol, d: symbol)\n.output out\n";
  private static final String MISSING =
      "out(p, d) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2 }.";

  @Test
  void aScanGivesEveryRowInSmallPieces() {
    var scan = new RowScan(filled(MISSING, 1).rowsOf("scan"));
    List<byte[]> pieces =
        Stream.generate(() -> scan.next(1_024)).takeWhile(some -> some.length > 0).toList();

    assertThat(pieces.stream().map(some -> some.length)).allMatch(bytes -> bytes < 5 << 20);
    assertThat(
            pieces.stream()
                .flatMap(some -> Values.decode(some).stream())
                .filter(Long.class::isInstance))
        .containsExactlyElementsOf(Stream.iterate(0L, at -> at + 1).limit(ROWS).toList());
  }

  @Test
  void candidatesReachTheEngineAFewAtATime() {
    assertAllAnsweredWithLittleMemory(filled(MISSING, 1), ROWS);
  }

  @Test
  void soDoTheRowsOfAThreshold() {
    assertAllAnsweredWithLittleMemory(
        filled(
"""
.decl seen(p: symbol, d: symbol, w: time)
seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 1h).
out(p, to_string(w)) :- seen(p, _, w), count : { seen(p, _, w) } >= 2.""",
            2),
        ROWS / 2);
  }

  private static void assertAllAnsweredWithLittleMemory(ArrangedRig rig, int answers) {
    rig.engine.advance(ArrangedRig.closedThrough(ROWS + 2));
    for (boolean isDone = false; !isDone; ) {
      long before = rig.engine.stateBytes();
      isDone = rig.engine.run(100);
      assertThat(rig.engine.stateBytes() - before).isLessThan(4 << 20);
    }
    assertThat(rig.answers.size()).isEqualTo(answers);
  }

  private static ArrangedRig filled(String rule, int rowsAKey) {
    var rig = new ArrangedRig(OUT + rule, LocalWork.ON_SHARDS, ArrangementLimits.DEFAULT);
    for (long at = 0; at < ROWS; at++) {
      rig.rowsOf("scan").append(Values.encode(List.of("p" + at / rowsAKey, at + WIDE, at)));
    }
    return rig;
  }
}
