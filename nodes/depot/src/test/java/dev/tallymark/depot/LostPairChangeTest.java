package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Fleet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The catalog's voters lose the change that swapped a spare in. */
class LostPairChangeTest {
  @Test
  void theMemberThatWasLeftOutFormsNoSecondPair() {
    assertNoSecondPairAfter(1000);
  }

  @Test
  void norWhileNewsOfTheLostChangeMayBeOnItsWay() {
    assertNoSecondPairAfter(0);
  }

  private static void assertNoSecondPairAfter(long pauseMillis) {
    var rig = Rig.manual(2);
    Fleet before = rig.catalog.fleet();
    List<String> near = List.of(rig.a.name(), rig.site.get(2).name());
    List<String> far = List.of(rig.b.name(), rig.site.get(3).name());
    far.forEach(node -> rig.catalog.setCutOff(node, true));
    Runnable heal = rig.world.network().isolate(far);
    rig.world.run(10_000);
    assertThat(rig.append(rig.a, scan("P1", 5))).isEqualTo(acked(1));

    near.forEach(node -> rig.catalog.setCutOff(node, true));
    rig.catalog.loseChangesSince(before);
    rig.world.run(pauseMillis);
    far.forEach(node -> rig.catalog.setCutOff(node, false));
    rig.world.run(30_000);
    assertThat(rig.append(rig.b, scan("P2", 6))).isInstanceOf(Depot.Unavailable.class);

    heal.run();
    near.forEach(node -> rig.catalog.setCutOff(node, false));
    rig.world.run(30_000);
    assertThat(rig.serving().audit(rig.b, Scans.SCAN).orElseThrow())
        .containsAll(Scans.decoded(List.of(scan("P1", 5))));
  }

  @Test
  void thePairTellsTheCatalogAndCanThenChangeAgain() {
    var rig = Rig.manual(1);
    Fleet before = rig.catalog.fleet();
    rig.b.crash();
    assertThat(rig.append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
    rig.catalog.loseChangesSince(before);
    rig.b.start();
    rig.world.run(30_000);
    assertThat(rig.listed(Rig.DEPOT).replica()).isEqualTo(rig.spare().name());

    rig.a.crash();
    assertThat(rig.append(rig.spare(), scan("P2", 6))).isEqualTo(acked(1));
  }

  @Test
  void aMemberGoesOnWithASpareOnceEverySpareHasSaidThatItIsIdle() {
    var rig = Rig.manual(2);
    rig.catalog.setDown(true);
    rig.a.crash();
    rig.world.run(10_000);
    rig.catalog.loseChangesSince(rig.catalog.fleet());
    rig.catalog.setDown(false);
    rig.world.run(5_000);

    assertThat(rig.append(rig.b, scan("P1", 5))).isEqualTo(acked(1));
  }
}
