package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A catch-up gives no alert again for the sake of a constant that an edit has spelt anew. */
class RespeltAlertsTest {
  private static final String DECLARED =
      ".decl o(parcel: symbol, due: time, level: symbol) .output o\n";
  private static final String QUIET =
      """
      o(p, t + 2h, "%s") :- scan{parcel: p, depot: d, at: t, status: "arrive"}, region(d, _),
          !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void norDoesALaterEditOrTable() {
    String alarm = QUIET.formatted("alarm", 100);
    Deployment program = warnedAtHour10(DECLARED + QUIET.formatted("unknown", 2) + alarm);
    ann.replace(program, DECLARED + QUIET.formatted("none", 2) + alarm);
    close(20);
    ann.replace(program, DECLARED + QUIET.formatted("nil", 2) + alarm);
    close(30);
    ann.putRegion("south");
    close(200);

    assertThat(fleet.answers("t1", program))
        .containsExactly(List.of("A", 3 * HOUR, "unknown"), List.of("A", 3 * HOUR, "alarm"));
  }

  @Test
  void anAlarmThatTakesItsWarningsPlaceComes() {
    Deployment program =
        warnedAtHour10(DECLARED + QUIET.formatted("warning", 2) + QUIET.formatted("alarm", 100));
    ann.replace(program, DECLARED + QUIET.formatted("alarm", 2));
    close(200);

    assertThat(fleet.answers("t1", program))
        .containsExactly(List.of("A", 3 * HOUR, "warning"), List.of("A", 3 * HOUR, "alarm"));
  }

  @Test
  void anotherParcelOnAListIsNoNewSpelling() {
    String watching =
        """
        .decl watched, o(parcel: symbol) .output o
        watched("%s").
        o(p) :- watched(p), scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
        """;
    Deployment program = warnedAtHour10(watching.formatted("A", 8));
    ann.replace(program, watching.formatted("B", 8));
    fleet.scan("B", "d000", 15 * HOUR, "arrive");
    close(20);
    ann.replace(program, watching.formatted("B", 2));
    close(200);

    assertThat(fleet.answers("t1", program)).containsExactly(List.of("A"), List.of("B"));
  }

  private Deployment warnedAtHour10(String source) {
    ann.putRegion("north", 0);
    Deployment program = ann.deploy("p", source);
    fleet.scan("A", "d000", HOUR, "arrive");
    close(10);
    return program;
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(10_000);
  }
}
