package dev.tallymark.depot;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Breaks a site at random. It keeps to what the guarantees say is survived: after a disk has lost
 * data no other does until the depot has committed something new, and one clock is wrong.
 */
final class Nemesis {
  private final Rig rig;
  private final RandomGenerator random;
  private final Machine<DepotNode> badClock;
  private final Map<String, List<FakeDisk.Copy>> backups = new TreeMap<>();
  private int diskFaults;
  private int diskFaultsMended;
  private boolean healed;

  Nemesis(Rig rig) {
    this.rig = rig;
    random = rig.world.random();
    badClock = any();
  }

  void run() {
    if (!healed) {
      strike(any());
      rig.world.after(span(), this::run);
    }
  }

  void heal() {
    healed = true;
    rig.world.network().heal();
    rig.catalog.setDown(false);
    for (Machine<DepotNode> machine : rig.site) {
      rig.catalog.setCutOff(machine.name(), false);
      machine.disk().setFull(false);
      machine.disk().setSyncMillis(1, 3);
      machine.setClockRight();
      machine.resume();
      machine.start();
    }
  }

  /** To be run when a fact that is first sent now has been acknowledged. */
  Runnable onceCommitted() {
    int faults = rig.site.stream().anyMatch(m -> m.disk().isCorrupt()) ? 0 : diskFaults;
    return () -> diskFaultsMended = Math.max(diskFaultsMended, faults);
  }

  /** An ack that is still on its way may have lost one of its copies. */
  long copiesDue() {
    return diskFaultsMended == diskFaults ? 2 : 1;
  }

  private void strike(Machine<DepotNode> machine) {
    List<String> one = List.of(machine.name());
    switch (random.nextInt(17)) {
      case 0 -> outage(machine, machine::crash);
      case 1 -> outage(machine, machine::powerCut);
      case 2 -> rig.site.forEach(each -> outage(each, each::powerCut));
      case 3 -> loseData(() -> outage(machine, machine::wipe));
      case 4, 5 -> restoreOldCopy(machine);
      case 6 -> backUp(machine);
      case 7 -> loseData(machine.disk()::corruptBlock);
      case 8 -> during(machine::pause, machine::resume);
      case 9 -> later(rig.world.network().cutOneWay(one, List.of(any().name())));
      case 10 -> later(rig.world.network().cut(one, List.of(any().name())));
      case 11 -> {
        later(rig.world.network().isolate(one));
        during(
            () -> rig.catalog.setCutOff(machine.name(), true),
            () -> rig.catalog.setCutOff(machine.name(), false));
      }
      case 12 -> during(() -> rig.catalog.setDown(true), () -> rig.catalog.setDown(false));
      case 13 -> during(() -> machine.disk().setFull(true), () -> machine.disk().setFull(false));
      case 14 ->
          during(
              () -> badClock.jumpClock(random.nextInt(-10, 11) * 3_600_000L),
              badClock::setClockRight);
      case 15 -> {
        machine.disk().setSyncMillis(1, 1 + random.nextInt(300));
        rig.catalog.setMaxLagMillis(random.nextInt(400));
      }
      default ->
          rig.world.network().setWeather(random.nextBoolean() ? Weather.STORM : Weather.CALM);
    }
  }

  /** A copy made as a node goes down is the likeliest to have a tail that was never committed. */
  private void outage(Machine<DepotNode> machine, Runnable fault) {
    backUp(machine);
    during(fault, machine::start);
  }

  private void backUp(Machine<DepotNode> machine) {
    backups.computeIfAbsent(machine.name(), _ -> new ArrayList<>()).add(machine.disk().copy());
  }

  private void restoreOldCopy(Machine<DepotNode> machine) {
    List<FakeDisk.Copy> copies = backups.getOrDefault(machine.name(), List.of());
    if (!copies.isEmpty()) {
      FakeDisk.Copy copy = copies.get(random.nextInt(copies.size()));
      loseData(() -> outage(machine, () -> machine.restore(copy)));
    }
  }

  private void loseData(Runnable fault) {
    if (diskFaultsMended == diskFaults) {
      diskFaults++;
      fault.run();
    }
  }

  private void during(Runnable fault, Runnable mend) {
    fault.run();
    later(mend);
  }

  private void later(Runnable mend) {
    rig.world.after(span(), mend);
  }

  /** From so short that nobody notices, to long enough for a spare to take over. */
  private long span() {
    return random.nextInt(List.of(10, 300, 2000, 6000).get(random.nextInt(4)));
  }

  private Machine<DepotNode> any() {
    return rig.site.get(random.nextInt(rig.site.size()));
  }
}
