package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Fleet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog knows no log of the depot, and both members have empty disks. */
class NewSiteTest {
  private final Rig rig = new Rig(1, 1, 1, false);
  private final Fleet founding = rig.catalog.fleet();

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
  void norIfTheWitnessOfAMemberOutlastsItsStore(boolean ofOwner) {
    (ofOwner ? rig.a : rig.b).disk().addWitness();
    rig.serving().append(rig.a, scan("P1", 5));
    rig.spare().crash();
    List.of(rig.a, rig.b).forEach(member -> member.wipe());
    rig.catalog.loseChangesSince(founding);
    List.of(rig.a, rig.b).forEach(member -> member.start());
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).isEmpty();
    assertThat(rig.a.node().health().toString()).contains("every copy is lost");
  }

  /** The whole machines are lost. Nothing that runs can tell this from the next case. */
  @Test
  @KnownBug("a second log")
  void norIfThatSpareIsDown() {
    rig.serving().append(rig.a, scan("P1", 5));
    rig.world.run(5_000);
    rig.spare().crash();
    List.of(rig.a, rig.b).forEach(member -> member.wipe());
    rig.catalog.loseChangesSince(founding);
    List.of(rig.a, rig.b).forEach(member -> member.start());
    rig.world.run(20_000);

    assertThat(rig.listed(Rig.DEPOT).log()).as("a second log").isEmpty();
  }

  @Test
  void aNewSiteServesWhileItsSpareIsDown() {
    rig.spare().crash();

    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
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
