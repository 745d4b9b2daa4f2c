package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.ArrangedRig.closedThrough;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import java.util.List;
import org.junit.jupiter.api.Test;

class VariableWaitTest {
  private static final long HOUR = 3_600_000;

  @Test
  void aWitnessCancelsItsCandidateThoughItIsDroppedBeforeTheDeadline() {
    var rig =
        new ArrangedRig(
            """
        .decl overdue(p: symbol, t: time)
        .output overdue
        overdue(p, t) :- leg{parcel: p, at: t, due: d}, !{ leg{parcel: p, at: u}, t < u, u <= d }.
        """,
            LocalWork.AT_DEPOTS,
            ArrangementLimits.DEFAULT);
    rig.append("leg", "p", HOUR, 100 * HOUR);
    rig.advance(closedThrough(30 * HOUR));
    rig.append("leg", "p", 40 * HOUR, 41 * HOUR);
    rig.advance(closedThrough(70 * HOUR));
    while (rig.rowsOf("leg").dropOldestBelow(45 * HOUR)) {}
    assertThat(rig.rowsOf("leg").rows()).isZero();

    rig.advance(closedThrough(101 * HOUR));

    assertThat(rig.answers).containsExactly(List.of("p", 40 * HOUR));
  }
}
