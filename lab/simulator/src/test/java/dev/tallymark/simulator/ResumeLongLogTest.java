package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Resuming at another node takes no longer for a program that has had many answers. */
class ResumeLongLogTest {
  private static final String MANY =
      ".decl out(at: time, n: number)\n.output out\nout(t, n) :- scan{at: t}, n = range(0, 50), t < 1000.\n"
          + "out(t, 0) :- scan{at: t}, t >= 1000.\n";

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void theNextAnswerComesAfterReadingAFractionOfTheLog() {
    Deployment program = fleet.deploy("out", MANY);
    for (int at = 1; at <= 900; at++) {
      fleet.scan("P", "d000", at, "arrive");
      if (at == 450) {
        fleet.scan("P", "d000", 5_000, "arrive");
      }
      if (at % 45 == 0) {
        fleet.close(at, "d000");
        fleet.settle();
      }
    }
    Tally.Subscription early =
        fleet.tally("t0").node().subscribe(program, Optional.empty(), () -> {});
    String cursor = "";
    for (List<Tally.Event> events = early.poll(100); !events.isEmpty(); events = early.poll(100)) {
      cursor = early.cursor();
    }
    fleet.scan("P", "d000", 2_000, "arrive");
    fleet.settle();

    Tally.Subscription resumed =
        fleet.tally("t1").node().subscribe(program, Optional.of(cursor), () -> {});
    var events = new ArrayList<Tally.Event>();
    for (int poll = 0; poll < 100; poll++) {
      events.addAll(resumed.poll(100));
    }
    assertThat(ScriptedFleet.rowsOf(events)).containsExactly(List.of(2_000L, 0L));
  }
}
