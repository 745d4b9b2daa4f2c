package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A twin also evaluates a program's rules outside its turns, and no failure there ends a node. */
class EngineBoundsTest {
  private static final String OUT = ".decl out(p: symbol, t: time)\n.output out\n";

  /** Evaluating it passes the bound on the size of a pattern. */
  private static final String TOO_LARGE = "match(cat(\"((a{1000}){1000})\", to_string(t)), p)";

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void aRestingProgramThatPassesABoundOnANewRowIsSuspended() {
    Deployment hostile =
        fleet.deploy(
            "hostile",
            OUT
                + """
                .decl chain(p: symbol, t: time)
                chain(p, t) :- scan{parcel: p, at: t}.
                chain(p, u) :- chain(p, t), scan{parcel: p, at: u}, t <= u, %s.
                out(p, t) :- chain(p, t), t < 0."""
                    .formatted(TOO_LARGE.replace("(t)", "(u - t)")));
    assertThatNoException().isThrownBy(() -> fleet.scan("p", "d000", 1, "arrive"));
    assertOnlyThisIsSuspended(hostile);
  }

  @Test
  void aCandidateThatPassesABoundInASearchForHoldupsEndsOnlyThatSearch() {
    Deployment hostile =
        fleet.deploy(
            "hostile",
            OUT
                + """
                out(p, t) :- scan{parcel: p, at: t}, %s,
                             !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }."""
                    .formatted(TOO_LARGE));
    fleet.scan("p", "d000", 1, "arrive");
    fleet.close(2, "d000");

    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(hostile, replies::add));
    fleet.settle();

    assertThat(replies).singleElement().matches(Optional::isPresent);
    assertThat(fleet.tally("t0").node().suspended(hostile)).isEmpty();
    assertOnlyThisIsSuspended(hostile);
  }

  @Test
  void theOtherCandidatesOfItsProgramStillNameTheirDepots() {
    Deployment hostile =
        fleet.deploy(
            "hostile",
            OUT
                + """
                out(p, t) :- scan{parcel: p, at: t}, %s,
                             !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
                out(r, 0) :- route_stop(r, _), !{ dispatch{at: u}, u <= 5 }."""
                    .formatted(TOO_LARGE));
    fleet.scan("p", "d000", 1, "arrive");
    fleet.close(2, "d000");

    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(hostile, replies::add));
    fleet.settle();

    assertThat(replies.getFirst().orElseThrow())
        .contains(new Tally.Waiting("d000", "dispatch", 2, 5));
  }

  private void assertOnlyThisIsSuspended(Deployment hostile) {
    fleet.close(48 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("p", "d000", 1L));
    assertThat(fleet.tally("t0").node().suspended(hostile).orElseThrow())
        .contains("a pattern of `match` is too large");
  }
}
