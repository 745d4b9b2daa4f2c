package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.VersionGap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new depot's first machines may have been replaced, and the catalog may have lost its log. */
class MovedNewcomerTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @ParameterizedTest
  @CsvSource({
    "MOVED, MOVED, never",
    "FOUNDING, MOVED, never",
    "MOVED, MOVED, before",
    "FOUNDING, MOVED, before",
    "FOUNDING, FOUNDING, before",
    "MOVED, MOVED, since",
    "FOUNDING, MOVED, since",
    "FOUNDING, FOUNDING, since"
  })
  void itBeginsALogUnlessTheCatalogWasLostSinceItWasAdded(
      Permit owners, Permit replicas, String lost) {
    if (lost.equals("before")) {
      loseTheCatalogsLog();
    }
    fleet.catalog.apply(new Change.AddSite("d001", ScriptedFleet.site("d001"), "a hash"));
    if (lost.equals("since")) {
      loseTheCatalogsLog();
    }
    fleet.startDepot("d001");
    fleet.member("d001-a").disk().grant(owners);
    fleet.member("d001-b").disk().grant(replicas);
    fleet.world.run(20_000);

    assertThat(fleet.catalog.fleet().sites().lastEntry().getValue().log().isEmpty())
        .isEqualTo(lost.equals("since"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoAfterARestartOfTheVotersUnlessTheirDisksWentBack(boolean wentBack) {
    var real = ScriptedFleet.withRealCatalog(1, 3);
    real.propose(new Change.AddSite("d001", ScriptedFleet.site("d001"), "a hash"));
    var voters = Stream.of("t0", "t1", "t2").map(real::tally).toList();
    voters.forEach(voter -> voter.crash());
    if (wentBack) {
      voters.forEach(voter -> voter.restore(voter.disk().copy()));
    }
    voters.forEach(voter -> voter.start());
    real.world.run(30_000);
    real.startDepot("d001");
    real.member("d001-b").disk().grant(Permit.MOVED);
    real.world.run(20_000);

    assertThat(real.catalogOf("t0").current().sites().lastEntry().getValue().log().isEmpty())
        .isEqualTo(wentBack);
  }

  @Test
  @KnownBug("the log of a site that has lost nothing")
  void andAfterTheirReboot() {
    var real = ScriptedFleet.withRealCatalog(1, 3);
    real.propose(new Change.AddSite("d001", ScriptedFleet.site("d001"), "a hash"));
    var voters = Stream.of("t0", "t1", "t2").map(real::tally).toList();
    voters.forEach(voter -> voter.powerCut());
    voters.forEach(voter -> voter.start());
    real.world.run(30_000);

    real.startDepot("d001");
    real.member("d001-b").disk().grant(Permit.MOVED);
    real.world.run(20_000);

    assertThat(real.catalogOf("t0").current().sites().lastEntry().getValue().log())
        .as("the log of a site that has lost nothing")
        .isPresent();
  }

  private void loseTheCatalogsLog() {
    Fleet last = fleet.catalog.fleet();
    var gap = VersionGap.between(last, last, last.version() + VersionGap.LEAP, 1);
    fleet.catalog.loseChangesSince(last.withGap(gap));
  }
}
