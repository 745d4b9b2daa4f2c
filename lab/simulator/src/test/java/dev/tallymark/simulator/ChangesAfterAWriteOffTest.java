package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import org.junit.jupiter.api.Test;

/** A program that was added after a write-off reads over the lost facts only with a `since`. */
class ChangesAfterAWriteOffTest {
  private static final String FIRST_SEEN =
      """
      .decl first(parcel: symbol, at: time)
      .output first
      first(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t - %s <= u, u < t }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser reviser = new Reviser(fleet, "t0");

  ChangesAfterAWriteOffTest() {
    reviser.deploy("other", Reviser.hits("arrive"));
    fleet.scan("P", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(10_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
  }

  @Test
  void anEditThatWouldLookBackToThemIsRefusedAndOneThatWouldNotPasses() {
    Deployment program = reviser.deploy("p", FIRST_SEEN.formatted("1h"), StartPoint.at(24 * HOUR));
    fleet.close(48 * HOUR, "d000");

    assertThat(reviser.replace(program, FIRST_SEEN.formatted("7d")))
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            refusal -> assertThat(refusal.reasons().get("p")).contains("written off"));
    assertThat(reviser.replace(program, FIRST_SEEN.formatted("6h")))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void oneWithASinceHasAcceptedTheirLoss() {
    Deployment program =
        reviser.deploy("p", FIRST_SEEN.formatted("1h"), StartPoint.hidingBefore(1));
    fleet.close(48 * HOUR, "d000");

    assertThat(reviser.replace(program, FIRST_SEEN.formatted("7d")))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }
}
