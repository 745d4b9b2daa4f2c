package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.VersionGap;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog knows no log of the depot, and both members have empty disks. */
class NewSiteTest {
  private final Rig rig = new Rig(1, 1, 1, false);
  private final Fleet founding = rig.catalog.fleet();

  @BeforeEach
  void found() {
    rig.site.forEach(node -> node.disk().grant(Permit.FOUNDING));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noLogIsBegunIfASpareShowsAnEarlierOne(boolean isDamaged) {
    rig.serving().append(rig.a, scan("P1", 5));
    rig.world.run(5_000);
    rig.spare().crash();
    if (isDamaged) {
      rig.spare().disk().keepAsDamaged(_ -> false);
      rig.spare().wipe();
    }
    List.of(rig.a, rig.b).forEach(member -> member.wipe());
    rig.catalog.loseChangesSince(founding);
    List.of(rig.a, rig.b).forEach(member -> member.start());
    rig.world.run(1_000);
    rig.spare().start();
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).isEmpty();
    assertThat(rig.a.node().health().toString()).contains("every copy is lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norIfOnlyOneMachineIsNew(boolean isOwner) {
    loseEveryTraceOfTheLog();
    (isOwner ? rig.a : rig.b).disk().grant(Permit.FOUNDING);
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"FOUNDING", "MOVED"})
  void norBesideAMovedOneThoughTheCatalogShowsNoLoss(Permit owners) {
    rig.a.disk().grant(owners);
    rig.b.disk().grant(Permit.MOVED);
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).isEmpty();
    assertThat(rig.a.node().health().toString()).contains("accept-loss");
  }

  @Test
  void norIfBothAreInstalledAfresh() {
    loseEveryTraceOfTheLog();
    rig.catalog.loseChangesSince(
        founding.withGap(VersionGap.between(founding, founding, VersionGap.LEAP, 1)));
    List.of(rig.a, rig.b).forEach(member -> member.disk().grant(Permit.FOUNDING));
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log())
        .as("the log of a site that was installed afresh")
        .isEmpty();
  }

  @Test
  void norIfAllThreeAreInstalledAfresh() {
    loseEveryTraceOfTheLog();
    rig.catalog.loseChangesSince(
        founding.withGap(VersionGap.between(founding, founding, VersionGap.LEAP, 1)));
    rig.spare().wipe();
    rig.spare().start();
    List.of(rig.a, rig.b).forEach(member -> member.disk().grant(Permit.FOUNDING));
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).as("a second log").isEmpty();
  }

  /** The founding tickets are still good, and only the spare, which is down, knows better. */
  @Test
  void norIfTheCatalogWasRolledBackToBeforeTheyFirstServed() {
    loseEveryTraceOfTheLog();
    List.of(rig.a, rig.b).forEach(member -> member.disk().grant(Permit.FOUNDING));
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).as("a second log").isEmpty();
    assertThat(rig.a.node().health().toString()).contains(rig.spare().name());
  }

  @Test
  void norIfItIsEmptyToo() {
    loseEveryTraceOfTheLog();
    rig.spare().wipe();
    rig.spare().start();
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).as("a second log").isEmpty();
  }

  @Test
  void norIfThatSpareIsDown() {
    loseEveryTraceOfTheLog();

    assertThat(rig.listed(Rig.DEPOT).log()).as("a second log").isEmpty();
    for (var member : List.of(rig.a, rig.b)) {
      assertThat(member.node().health().toString()).contains("accept-loss " + member.name());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void untilTheOperatorAcceptsTheLossAtEitherMember(boolean atOwner) {
    loseEveryTraceOfTheLog();
    (atOwner ? rig.a : rig.b).disk().grant(Permit.LOSS_ACCEPTED);
    assertThat(rig.serving().listed(Rig.DEPOT).log()).isPresent();

    loseTheMembersAndTheCatalog();
    assertThat(rig.listed(Rig.DEPOT).log()).as("a log after the next loss").isEmpty();
  }

  private void loseEveryTraceOfTheLog() {
    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
    rig.spare().crash();
    loseTheMembersAndTheCatalog();
  }

  private void loseTheMembersAndTheCatalog() {
    List.of(rig.a, rig.b).forEach(member -> member.wipe());
    rig.catalog.loseChangesSince(founding);
    List.of(rig.a, rig.b).forEach(member -> member.start());
    rig.world.run(20_000);
  }

  @Test
  void aFirstSiteServesOnceItsSpareHasBeenHeard() {
    rig.spare().crash();
    rig.world.run(20_000);
    rig.spare().start();

    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
  }

  @Test
  void aSiteThatIsAddedToAWholeCatalogServesWhileItsSpareIsDown() {
    rig.serving();
    List<String> nodes = SmallFleet.nodes("d001", 1);
    rig.catalog.apply(new Change.AddSite("d001", nodes, "a hash"));
    rig.startSite("d001", nodes.subList(0, 2));
    nodes.subList(0, 2).forEach(node -> rig.machine(node).disk().grant(Permit.FOUNDING));
    rig.world.run(20_000);

    assertThat(rig.listed("d001").log()).isPresent();
  }

  @Test
  void andWithADamagedStoreThatNeverHadARegisteredLog() {
    rig.catalog.setDown(true);
    rig.world.run(5_000);
    rig.b.disk().keepAsDamaged(_ -> false);
    rig.b.wipe();
    rig.b.start();
    rig.world.run(5_000);
    rig.catalog.setDown(false);

    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
  }
}
