package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/**
 * The rows that an earlier version was waiting on are given up only if the author says so, or is
 * told.
 */
class OwedRowsTest {
  private static final String ENDLESS = missing("strlen(p) * 100h");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void theyComeOnceHoweverManyVersionsFollow() {
    Deployment program = ann.deploy("p", missing("100h"));
    fleet.scan("A", "d000", HOUR, "arrive");
    replaceAt(20, missing("2h"));
    replaceAt(21, missing("90m"));
    close(22);
    assertThat(ann.now("p").earlierRuns()).isEmpty();
    replaceAt(23, missing("1h"));
    close(200);

    assertThat(ann.rowsAt("t0", program)).containsExactly("A v2");
    assertThat(ann.now("p").earlierRuns()).isEmpty();
  }

  @Test
  void aReplacementWithoutHandoverGivesUpThoseOfAllEarlierVersions() {
    Deployment program = ann.deploy("p", missing("100h"));
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("B", "d000", 59 * HOUR + 1, "arrive");
    fleet.scan("C", "d000", 69 * HOUR + 1, "arrive");

    assertThat(ann.replaceWithoutHandover(program, missing("1h"), OptionalLong.of(60 * HOUR)))
        .isEqualTo(done(60 * HOUR, "p"));
    replaceAt(70, missing("1m"));
    close(200);

    assertThat(ann.rowsAt("t0", program)).containsExactly("B v2", "C v3");
  }

  @Test
  void aReplacementThatLacksTheirFactsIsRefusedUntilTheyAreGivenUp() {
    Deployment program = ann.deploy("p", missing("100h"));
    fleet.scan("A", "d000", HOUR, "arrive");
    expireTheFirstFacts();

    assertThat(ann.replace(program, missing("1h"), 60 * HOUR))
        .isInstanceOf(ReplaceOutcome.CannotStart.class)
        .asString()
        .contains("must catch up on what was open", "have expired", "`handover=false`");
    assertThat(ann.now("p")).isEqualTo(program);
    assertThat(ann.replaceWithoutHandover(program, missing("1h"), OptionalLong.empty()))
        .isEqualTo(done(50 * HOUR, "p"));
  }

  @Test
  void aWaitWithNoBoundIsNotDroppedInSilence() {
    Deployment program = ann.deploy("p", ENDLESS);
    fleet.scan("gone", "d000", HOUR, "arrive");
    fleet.scan("kept", "d000", 45 * HOUR, "arrive");
    expireTheFirstFacts();

    assertThat(ann.replace(program, missing("1h"), 60 * HOUR))
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class, done -> assertThat(done.warnings()).isEmpty());
    close(200);

    assertThat(ann.rowsAt("t0", program)).containsExactlyInAnyOrder("gone v2", "kept v2");
  }

  @Test
  void nothingIsGivenUpByAVersionThatIsOverriddenBeforeItBegins() {
    Deployment program = ann.deploy("p", missing("100h"));
    fleet.scan("A", "d000", HOUR, "arrive");
    ann.replaceWithoutHandover(program, missing("2h"), OptionalLong.of(30 * HOUR));
    replaceAt(20, missing("3h"));
    replaceAt(40, missing("1h"));
    close(200);

    assertThat(ann.rowsAt("t0", program)).containsExactly("A v3");
  }

  @Test
  void nothingHasToBeGivenUpOnceTheyHaveAllCome() {
    Deployment program = expireTheFactsOfAnEndlessWait();
    close(200);

    assertThat(ann.replace(program, missing("1h"), 200 * HOUR))
        .as("once the last of them has come")
        .isEqualTo(done(200 * HOUR, "p"));
  }

  private Deployment expireTheFactsOfAnEndlessWait() {
    ann.deploy("p", ENDLESS);
    fleet.scan("A", "d000", HOUR, "arrive");
    replaceAt(10, missing("2h"));
    expireTheFirstFacts();
    return ann.now("p");
  }

  private void expireTheFirstFacts() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(20 * HOUR), OptionalLong.empty()));
    close(50);
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThan(HOUR);
  }

  private void replaceAt(int hour, String source) {
    assertThat(ann.replace(ann.now("p"), source, hour * HOUR)).isEqualTo(done(hour * HOUR, "p"));
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(10_000);
  }

  private static String missing(String window) {
    return """
        .decl o(parcel: symbol, at: time) .output o
        o(p, t) :- scan{parcel: p, at: t, status: "arrive"}, !{ scan{parcel: p, at: u}, t < u, u <= t + %s }.
        """
        .formatted(window);
  }
}
