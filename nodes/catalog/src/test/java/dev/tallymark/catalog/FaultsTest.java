package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Fault;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Random changes under random faults. {@code -Dseeds=N} runs more. */
class FaultsTest {
  @Test
  void nothingCommittedIsLostAndEverythingHeals() {
    var fired = new EnumMap<Fault, Long>(Fault.class);
    long changes = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 700); seed++) {
      try {
        Cluster cluster = new Run(seed).play();
        cluster.world.fired().forEach((fault, count) -> fired.merge(fault, count, Long::sum));
        changes += cluster.newest().version();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
    System.out.println(changes + " changes, " + fired);
    assertThat(fired)
        .containsKeys(
            Fault.OLD_DISK,
            Fault.EMPTY_DISK,
            Fault.WRITE_LOST,
            Fault.CORRUPT_BLOCK,
            Fault.FULL_DISK,
            Fault.CUT_OFF);
  }

  @Test
  void aSeedReplays() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(new Run(seed).play().world.trace()).isEqualTo(new Run(seed).play().world.trace());
    }
  }

  private static final class Run {
    private final Cluster cluster;
    private final World world;
    private final RandomGenerator random;
    private final Map<String, FakeDisk.Copy> oldDisks = new HashMap<>();
    private final Map<String, Set<Long>> idsBySource = new TreeMap<>();
    private boolean stormy = true;
    private int calls;

    /** The voter whose disk was last harmed, until it takes part in Raft again. */
    private @Nullable Machine<Catalog> harmed;

    Run(int seed) {
      cluster = new Cluster(seed, List.of(1, 2, 3, 3, 3, 5).get(seed % 6), 2);
      world = cluster.world;
      random = world.random();
      world
          .network()
          .tap(
              message -> {
                boolean speaksRaft = Catalogs.showsVoter(message);
                if (speaksRaft
                    && harmed != null
                    && message.from().equals(harmed.name())
                    && !harmed.disk().isCorrupt()) {
                  harmed = null;
                }
              });
    }

    Cluster play() {
      int slowest = List.of(1, 10, 100).get(random.nextInt(3));
      cluster.all().forEach(machine -> machine.disk().setSyncMillis(1, slowest));
      repeat(20 + random.nextInt(200), this::call);
      repeat(200 + random.nextInt(2_000), this::fault);
      world.run(40_000);
      stormy = false;
      world.network().heal();
      world.run(15_000);
      cluster
          .all()
          .forEach(
              machine ->
                  assertThat(cluster.propose(machine, Cluster.add("from " + machine.name())))
                      .isEqualTo(Outcome.CHANGED));
      assertThat(cluster.agreesWithin(1_000)).isTrue();
      assertThat(cluster.newest().version())
          .as("nothing had to be salvaged")
          .isLessThan(Ledger.LEAP);
      cluster
          .history
          .values()
          .forEach(
              fleet ->
                  fleet
                      .programs()
                      .values()
                      .forEach(
                          program ->
                              idsBySource
                                  .computeIfAbsent(program.source(), _ -> new TreeSet<>())
                                  .add(program.id())));
      assertThat(idsBySource.values()).as("no call acts twice").allMatch(ids -> ids.size() == 1);
      return cluster;
    }

    private void repeat(int millis, Runnable task) {
      world.after(
          random.nextInt(millis),
          () -> {
            if (stormy) {
              task.run();
              repeat(millis, task);
            }
          });
    }

    private void call() {
      pick(cluster.all())
          .call(
              catalog -> {
                String name = "p" + random.nextInt(6);
                Deployment held = catalog.current().programs().get(name);
                long committed = cluster.newest().version();
                if (random.nextInt(4) == 0) {
                  catalog.refresh(
                      fresh ->
                          assertThat(!fresh || catalog.current().version() >= committed)
                              .as("a fresh read")
                              .isTrue());
                } else if (held != null) {
                  catalog.propose(
                      new Change.RemoveProgram(held.id()),
                      outcome ->
                          assertThat(
                                  outcome == Outcome.UNKNOWN
                                      || !catalog.current().programs().containsValue(held))
                              .isTrue());
                } else {
                  catalog.propose(
                      new Change.AddProgram(name, "call " + calls++, 0, true),
                      outcome ->
                          assertThat(
                                  outcome != Outcome.CHANGED
                                      || catalog.current().version() > committed)
                              .isTrue());
                }
              });
    }

    private void fault() {
      Machine<Catalog> victim = pick(random.nextInt(4) == 0 ? cluster.all() : cluster.voters());
      long lasts = random.nextBoolean() ? random.nextInt(50) : random.nextInt(4_000);
      List<String> others =
          cluster.all().stream()
              .filter(m -> m != victim && random.nextInt(4) > 0)
              .map(Machine::name)
              .toList();
      switch (random.nextInt(13)) {
        case 0 -> victim.crash();
        case 1 -> victim.powerCut();
        case 2 -> cluster.voters().forEach(Machine::powerCut);
        case 3 -> victim.pause();
        case 4 -> world.after(lasts, world.network().cut(List.of(victim.name()), others));
        case 5 -> world.after(lasts, world.network().cutOneWay(List.of(victim.name()), others));
        case 6 -> world.after(lasts, world.network().cutOneWay(others, List.of(victim.name())));
        case 7 ->
            world
                .network()
                .setWeather(
                    pick(
                        List.of(
                            Weather.CALM, Weather.STORM, new Weather(0, 20, 0.3, 0.3, 0.2, 0))));
        case 8 -> victim.disk().setFull(true);
        case 9 -> harm(victim, victim::wipe);
        case 10 ->
            harm(
                victim,
                () -> {
                  victim.crash();
                  victim.disk().corruptBlock();
                });
        default -> {
          FakeDisk.Copy old = oldDisks.put(victim.name(), victim.disk().copy());
          if (old != null) {
            harm(victim, () -> victim.restore(old));
          }
        }
      }
      List<Machine<Catalog>> down = cluster.all().stream().filter(m -> !m.isUp()).toList();
      down.forEach(machine -> world.after(lasts + random.nextInt(50), machine::start));
      world.after(
          lasts,
          () -> {
            victim.resume();
            victim.disk().setFull(false);
          });
    }

    /** The promise holds while the voters lose their disks one at a time. */
    private void harm(Machine<Catalog> victim, Runnable harm) {
      if (!cluster.voters().contains(victim)) {
        harm.run();
      } else if (cluster.voters().size() > 1 && (harmed == null || harmed == victim)) {
        harm.run();
        harmed = victim;
      }
    }

    private <T> T pick(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
