package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two quickest machines of a site are its pair. All times are virtual. */
class QuickestPairTest {
  /** Two syncs of a healthy disk, and the messages between them. */
  private static final long CALM_MILLIS = 25;

  private final List<Depot.Reply> replies = new ArrayList<>();
  private Rig rig = settled(1);

  @ParameterizedTest
  @CsvSource({"50, 50", "50, 200", "200, 200", "900, 1000"})
  void closesAreCalmAgainFiveSecondsAfterAnyDiskHasTurnedSlow(long least, long most) {
    for (int slow = 0; slow < 3; slow++) {
      for (int phase = 0; phase < 1000; phase += 230) {
        rig = settled(1);
        scanEverywhere();
        rig.world.run(phase);
        rig.site.get(slow).disk().setSyncMillis(least, most);
        rig.world.run(5000);

        assertThat(worstWaitOfCloses(10)).as("%d at %d", slow, phase).isLessThan(CALM_MILLIS);
        assertThat(rig.listed(Rig.DEPOT).epoch()).isEqualTo(slow == 2 ? 0 : 1);
      }
    }
    assertThat(replies).hasSizeGreaterThan(1000).allMatch(Depot.Acked.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aMemberThatIsStarvedOfCpuBecomesTheSpare(int starved) {
    scanEverywhere();
    starve(rig.site.get(starved));
    rig.world.run(5000);

    assertThat(spares()).containsExactly(rig.site.get(starved).name());
    assertThat(worstWaitOfCloses(10)).isLessThan(CALM_MILLIS);
    assertThat(replies).allMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void eachMachineInTurnIsMadeTheSpareWhileItIsSlow() {
    for (int turn = 0; turn < 9; turn++) {
      Machine<DepotNode> slow = rig.site.get(turn % 3);
      slow.disk().setSyncMillis(100, 100);
      rig.world.run(5000);
      assertThat(spares()).as("turn %d", turn).containsExactly(slow.name());
      rig.world.run(5000);
      slow.disk().setSyncMillis(1, 1);
    }
  }

  @Test
  void aShortStallOrASmallDifferenceMovesNobody() {
    for (int stall = 0; stall < 10; stall++) {
      rig.a.disk().setSyncMillis(300, 300);
      rig.world.run(1700);
      rig.a.disk().setSyncMillis(1, 1);
      rig.world.run(2400);
    }
    rig.a.disk().setSyncMillis(20, 20);
    rig.world.run(30_000);
    rig.site.forEach(machine -> machine.disk().setSyncMillis(40, 40));
    rig.a.disk().setSyncMillis(100, 100);
    rig.world.run(30_000);

    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
  }

  @Test
  void aSpareThatIsNoQuickerIsLeftAlone() {
    List.of(rig.b, rig.spare()).forEach(machine -> machine.disk().setSyncMillis(200, 200));
    rig.world.run(60_000);

    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
    assertThat(rig.a.node().warning()).asString().contains("d000-b", "commits wait for it");
  }

  @Test
  void soIsAQuickOneThatIsHeardButHearsNothing() {
    for (int slow = 0; slow < 2; slow++) {
      rig = settled(1);
      Runnable mend = rig.world.network().lose(sent -> sent.to().equals(rig.spare().name()));
      rig.site.get(slow).disk().setSyncMillis(100, 100);
      assertThat(worstWaitOfCloses(20)).isLessThan(100 + CALM_MILLIS);

      mend.run();
      rig.world.run(5000);
      assertThat(spares()).containsExactly(rig.site.get(slow).name());
    }
  }

  @Test
  void aSiteWhoseEveryOwnerIsSlowedByItsWorkSwapsEverMoreSeldom() {
    var epochs = new ArrayList<Long>();
    for (int hour = 0; hour < 2; hour++) {
      for (int look = 0; look < 3600; look++) {
        String owner = rig.listed(Rig.DEPOT).owner();
        for (Machine<DepotNode> machine : rig.site) {
          long millis = machine.name().equals(owner) ? 80 : 1;
          machine.disk().setSyncMillis(millis, millis);
        }
        rig.world.run(1000);
      }
      epochs.add(rig.listed(Rig.DEPOT).epoch());
    }

    assertThat(epochs.getFirst()).isBetween(1L, 16L);
    assertThat(epochs.getLast() - epochs.getFirst()).isLessThanOrEqualTo(3);
  }

  @Test
  void anOwnerThatIsBusyWithALoadKeepsItsPlace() {
    rig.a.disk().setSyncMillis(80, 80);
    for (int batch = 0; batch < 80; batch++) {
      rig.append(rig.a, scan("x".repeat(300_000), rig.world.wallMillis()));
    }

    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
  }

  @Test
  void healthNamesASlowMachineAndWhatWasDoneForAsLongAsItIsSlow() {
    rig.a.disk().setSyncMillis(120, 120);
    rig.world.run(12_000);
    assertThat(rig.a.node().warning()).asString().contains("d000-a", "120 ms", "is a spare");

    rig.a.disk().setSyncMillis(1, 1);
    rig.world.run(5000);
    rig.site.forEach(machine -> assertThat(machine.node().warning()).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {210, 240})
  void withNoSpareACloseWaitsForItsCommitAndNotForTheNextSecond(int syncMillis) {
    rig = settled(0);
    scanEverywhere();
    rig.b.disk().setSyncMillis(syncMillis, syncMillis);
    rig.world.run(10_000);

    assertThat(worstWaitOfCloses(20)).isLessThan(1000);
    assertThat(replies).allMatch(Depot.Acked.class::isInstance);
  }

  private List<String> spares() {
    return rig.listed(Rig.DEPOT).spares();
  }

  /** It runs for a tenth of the time. */
  private void starve(Machine<DepotNode> machine) {
    long off = rig.world.random().nextLong(60, 120);
    machine.pause();
    rig.world.after(off, machine::resume);
    rig.world.after(off + 10, () -> starve(machine));
  }

  /** From when each of the next closes is due, until it is committed. */
  private long worstWaitOfCloses(int count) {
    long first = Math.ceilDiv(rig.world.wallMillis(), 1000) * 1000;
    long worst = 0;
    for (int close = 0; close < count; close++) {
      long due = first + 1000L * close;
      rig.world.runUntil(() -> rig.history.closedThrough() >= due - Rig.ALLOWANCE, 20_000);
      worst = Math.max(worst, rig.world.wallMillis() - due);
    }
    return worst;
  }

  private void scanEverywhere() {
    rig.site.forEach(node -> SlowSiteTest.send(rig, node, rig.world.wallMillis(), 1000, replies));
  }

  private static Rig settled(int spares) {
    Rig rig = Rig.wall(spares);
    rig.world.run(10_000);
    return rig;
  }
}
