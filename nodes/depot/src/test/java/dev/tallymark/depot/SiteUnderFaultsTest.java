package dev.tallymark.depot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Fault;
import dev.tallymark.fakes.Machine;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One site under every fault at once. A failure names its seed, which replays it. */
class SiteUnderFaultsTest {
  private static final long FIRST_SEED = Long.getLong("depot.firstSeed", 0);
  private static final long SEEDS = Long.getLong("depot.seeds", 300);
  private static final long FAULT_MILLIS = 40_000;

  private final Map<Fault, Long> fired = new EnumMap<>(Fault.class);
  private long pairChanges;
  private long ackedFacts;

  @Test
  void keepsItsPromisesAndRecovers() {
    List<Long> seeds = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).boxed().toList();
    for (long seed : seeds) {
      try {
        play(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("replay with -Ddepot.seeds=1 -Ddepot.firstSeed=" + seed, e);
      }
    }
    System.out.printf(
        "%d seeds, %d facts acked, %d pair changes, %s%n", SEEDS, ackedFacts, pairChanges, fired);
    if (SEEDS >= 100) {
      assertThat(pairChanges).isPositive();
      assertThat(fired)
          .containsKeys(
              Fault.WRITE_LOST,
              Fault.EMPTY_DISK,
              Fault.OLD_DISK,
              Fault.CORRUPT_BLOCK,
              Fault.FULL_DISK,
              Fault.REORDERED);
    }
  }

  @Test
  void aSeedReplays() {
    assertThat(play(4)).isEqualTo(play(4));
  }

  private long play(long seed) {
    boolean wallClock = seed % 2 == 0;
    var rig = new Rig(seed, 1, (int) (seed % 3), wallClock);
    var nemesis = new Nemesis(rig);
    var scanners = new Scanners(rig, nemesis, !wallClock);
    scanners.run();
    rig.world.after(rig.world.random().nextInt(200), nemesis::run);
    rig.world.runUntil(() -> closedTheFuture(rig), FAULT_MILLIS);
    assertThat(closedTheFuture(rig)).as("closed the future").isFalse();

    nemesis.heal();
    rig.world.run(10_000);
    scanners.stop();
    rig.world.run(Rig.CALL_MILLIS);
    rig.serving();
    for (Machine<DepotNode> machine : rig.site) {
      byte[] row = Scans.scan(machine.name(), rig.world.wallMillis());
      assertThat(rig.append(machine, row)).isEqualTo(Rig.acked(1));
      assertThat(rig.audit(machine, Scans.SCAN).map(HashSet::new))
          .contains(new HashSet<>(rig.history.facts(Scans.SCAN)));
    }
    if (wallClock) {
      long now = rig.world.wallMillis();
      assertThat(rig.world.runUntil(() -> rig.history.closedThrough() >= now, 10_000))
          .as("closes again")
          .isTrue();
    }
    scanners.check();

    rig.world.fired().forEach((fault, count) -> fired.merge(fault, count, Long::sum));
    pairChanges += rig.listed(Rig.DEPOT).epoch();
    ackedFacts += scanners.ackedFacts();
    return rig.world.trace();
  }

  private static boolean closedTheFuture(Rig rig) {
    return rig.history.closedThrough() > rig.world.wallMillis();
  }
}
