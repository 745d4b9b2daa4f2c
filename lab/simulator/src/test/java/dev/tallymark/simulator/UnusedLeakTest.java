package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Deployment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A start leaves out the rules that no output uses, even one that would be refused. */
class UnusedLeakTest {
  private static final String SOURCE =
      """
      .decl unused(signer: symbol, at: time)
      unused(s, t) :- scan{parcel: p, at: t, signer: s}, scan{parcel: p, at: u}, t < u, u <= t + 1h.
      .decl hit(parcel: symbol)
      .output hit
      hit(p) :- scan{parcel: p, depot: d, at: t}, !region(d, "south"),
                   !{ scan{parcel: p, at: u}, t < u, u <= t + 2h }.
      """;

  private static final String DEPARTURES =
      """
      .decl hit(parcel: symbol)
      .output hit
      hit(p) :- scan{parcel: p, status: "depart"}.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);
  private final Reviser admin = new Reviser(fleet, "t0");

  @Test
  void suchAProgramTakesATableAndAReplacementAndSendsNoPrivateValue() {
    var leaks = new ArrayList<String>();
    fleet
        .world
        .network()
        .lose(
            message -> {
              if (message.to().equals("t0")
                  && new String(message.body(), StandardCharsets.ISO_8859_1).contains("a signer")) {
                leaks.add(message.from());
              }
              return false;
            });
    Deployment program = admin.deploy("hit", SOURCE, StartPoint.at(HOUR));
    fleet.scan("first", "d000", 2 * HOUR, "arrive");
    fleet.scan("second", "d000", 7 * HOUR, "arrive");
    fleet.scan("third", "d001", 12 * HOUR, "depart");

    assertThat(admin.putRegion("north", 5 * HOUR)).isEqualTo(done(5 * HOUR, "hit"));
    assertThat(admin.replace(admin.now("hit"), DEPARTURES, 10 * HOUR))
        .isEqualTo(done(10 * HOUR, "hit"));
    fleet.wipeAndStart("t0");
    fleet.close(20 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(admin.rowsAt("t0", program))
        .containsExactlyInAnyOrder("first v1", "second v2", "third v3");
    assertThat(leaks).isEmpty();
  }
}
