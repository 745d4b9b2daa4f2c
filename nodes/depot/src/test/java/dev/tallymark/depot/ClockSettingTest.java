package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Log;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClockSettingTest {
  private static final OptionalLong MANUAL = OptionalLong.empty();
  private static final OptionalLong WALL = OptionalLong.of(3000);

  @Test
  void theClockTakesOverFromLoadedHistoryAndStopsAgain() {
    var rig = Rig.manual(0);
    assertThat(rig.append(rig.a, scan("P1", 5))).isEqualTo(Rig.acked(1));
    rig.close(rig.a, 10);
    set(rig, rig.b, WALL);
    rig.world.run(2500);
    assertFollowsTheClock(rig, 3000);
    assertThat(rig.close(rig.a, rig.world.wallMillis() + 5000)).isInstanceOf(Depot.Refused.class);

    set(rig, rig.a, OptionalLong.of(500));
    rig.world.run(1000);
    assertFollowsTheClock(rig, 500);

    set(rig, rig.a, MANUAL);
    long closed = rig.history.closedThrough();
    rig.world.run(10_000);
    assertThat(rig.history.closedThrough()).isEqualTo(closed);
  }

  @Test
  void theCatalogHearsOfASettingBeforeTheReplyOrOnceItIsInReach() {
    var rig = Rig.manual(0);
    set(rig, rig.a, WALL);
    assertThat(rig.listed(Rig.DEPOT).status().clock()).contains(new ClosingClock(1, WALL));

    rig.site.forEach(member -> rig.catalog.setCutOff(member.name(), true));
    set(rig, rig.a, MANUAL);
    rig.site.forEach(Machine::powerCut);
    rig.site.forEach(Machine::start);
    rig.world.run(10_000);
    rig.site.forEach(member -> rig.catalog.setCutOff(member.name(), false));
    rig.world.run(10_000);
    assertThat(rig.listed(Rig.DEPOT).status().clock()).contains(new ClosingClock(2, MANUAL));
  }

  @Test
  void aListedDepotStaysManualOnHostsThatLackTheList() {
    var rig = Rig.wall(0);
    rig.site.forEach(member -> rig.listedAsManual.add(member.name()));
    restart(rig);
    long closed = rig.history.closedThrough();

    rig.listedAsManual.clear();
    restart(rig);
    assertThat(rig.history.closedThrough()).isEqualTo(closed);
    assertThat(rig.listed(Rig.DEPOT).status().clock()).as("its say in the fleet's").isEmpty();

    set(rig, rig.a, WALL);
    rig.world.run(2500);
    assertFollowsTheClock(rig, 3000);
  }

  @Test
  void aListedNewcomerStaysManualInAFleetThatHasLeftItsManualClock() {
    var rig = Rig.manual(0);
    set(rig, rig.a, WALL);
    List<String> nodes = List.of("d001-a", "d001-b");
    rig.listedAsManual.addAll(nodes);
    rig.catalog.apply(new Change.AddSite("d001", nodes, "a hash"));
    rig.startSite("d001", nodes);
    rig.serving().world.run(30_000);

    assertThat(rig.machine("d001-a").node().closeAllowanceMillis()).isEmpty();
    assertThat(rig.history("d001").closedThrough())
        .isEqualTo(rig.listed("d001").joinedAt().getAsLong());
  }

  @Test
  void aListingEndsAnEarlierSettingOfTheWallClock() {
    var rig = Rig.manual(0);
    set(rig, rig.a, WALL);
    rig.site.forEach(member -> rig.listedAsManual.add(member.name()));
    restart(rig);
    long closed = rig.history.closedThrough();
    rig.world.run(10_000);

    assertThat(rig.history.closedThrough()).isEqualTo(closed);
  }

  @Test
  void aListingAddsNothingToTheLogOfADepotThatHasLeft() {
    var rig = Rig.wall(0);
    rig.close(rig.a, Time.FOR_EVER);
    rig.world.run(5_000);
    long length = rig.a.node().log().length();
    rig.site.forEach(member -> rig.listedAsManual.add(member.name()));
    restart(rig);

    assertThat(rig.a.node().log().length()).isEqualTo(length);
  }

  private static void restart(Rig rig) {
    rig.site.forEach(Machine::crash);
    rig.site.forEach(Machine::start);
    rig.serving().world.run(30_000);
  }

  @Test
  void aSettingOutlivesAPowerCutAndHoldsForASpare() {
    var rig = Rig.manual(1);
    set(rig, rig.a, WALL);
    rig.site.forEach(Machine::powerCut);
    rig.site.forEach(Machine::start);
    rig.serving().world.run(15_000);
    assertFollowsTheClock(rig, 3000);

    rig.a.powerCut();
    rig.world.run(15_000);
    rig.a.start();
    rig.world.run(5_000);
    rig.b.powerCut();
    rig.world.run(15_000);
    assertThat(rig.listed(Rig.DEPOT).owner()).isEqualTo(rig.spare().name());
    assertFollowsTheClock(rig, 3000);
  }

  @Test
  void aDelayedCopyOfACallCannotUndoALaterSetting() {
    var rig = Rig.manual(0);
    var sent = new ArrayList<Runnable>();
    rig.world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.PAIR && message.from().equals(rig.b.name())) {
                sent.add(() -> rig.world.network().replay(message));
              }
            });
    set(rig, rig.b, WALL);
    List<Runnable> copies = List.copyOf(sent);
    set(rig, rig.b, MANUAL);
    rig.a.crash(); // the owner forgets which calls it has carried out
    rig.a.start();
    rig.serving();
    copies.forEach(Runnable::run);
    rig.world.run(10_000);
    assertThat(rig.history.closedThrough()).isEqualTo(Time.NEVER);
  }

  @Test
  void aSettingOutlivesItsEntryAndReachesACopyThatStartsAfterIt() {
    Disk disk = new World(0).start("a", Host::disk).node();
    var log = new Log(disk, Scans.STREAMS);
    log.rename(1);
    var first = new Entry.ClockSetting(1, WALL);
    List<Long> never = List.of(Time.NEVER, Time.NEVER);
    log.append(List.of(first, new Entry.Expire(1, Time.NEVER, never, List.of(0L, 0L), false)));
    log.commit(2);
    log.append(List.of(new Entry.ClockSetting(2, MANUAL)));
    log.truncate(2);
    assertThat(log.start()).isEqualTo(1);
    assertThat(new Log(disk, Scans.STREAMS).clockSetting(3)).contains(first);

    var sent = new Out();
    log.base().write(sent);
    var copy = new Log(new World(0).start("b", Host::disk).node(), Scans.STREAMS);
    copy.rename(1);
    copy.restart(Base.read(new In(sent.toBytes())));
    assertThat(copy.clockSetting(copy.length())).contains(first);
  }

  private static void set(Rig rig, Machine<DepotNode> at, OptionalLong allowance) {
    Depot.Reply reply = rig.await(at, (node, done) -> node.setClock(allowance, done));
    assertThat(((Depot.ClockState) reply).setting().allowanceMillis()).isEqualTo(allowance);
  }

  private static void assertFollowsTheClock(Rig rig, long allowance) {
    assertThat(rig.world.wallMillis() - allowance - rig.history.closedThrough())
        .isBetween(0L, 1010L);
  }
}
