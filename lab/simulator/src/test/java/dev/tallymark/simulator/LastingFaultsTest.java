package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Each seed draws one fault that never ends: slow disks, slow lines, or a one-way cut. Scans,
 * closes and changes must go on, unless some node's health says that something is wrong.
 */
class LastingFaultsTest {
  private static final List<Integer> DELAYS = List.of(1, 30, 150, 400, 900, 2000, 5000, 10_000);

  @Test
  void workNeverStopsWhileEveryNodeSaysThatItServes() {
    assertThat(
            IntStream.range(0, 150)
                .parallel()
                .mapToObj(seed -> new Run(seed).verdict())
                .flatMap(Optional::stream)
                .findFirst())
        .isEmpty();
  }

  @Test
  void norAfterTwoFaultsAndRestartsAndAllIsWellOnceTheyEnd() {
    assertThat(
            IntStream.range(1000, 1040)
                .parallel()
                .mapToObj(seed -> new Run(seed).harderVerdict())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void anOwnerThatIsCutFromTheTwinsAloneIsReplaced() {
    var run = new Run(1);
    run.begin();
    var _ = run.world.network().cut(List.of("d000-a"), List.of("t0", "t1"));
    run.world.run(30_000);
    assertThat(run.progress(run.tallies.getFirst())).isGreaterThan(run.world.wallMillis() - 8000);
    run.world.run(60_000);
    assertThat(run.epoch()).isOne();
  }

  @Test
  void aWholeSiteThatIsCutFromThemSaysSoAndKeepsItsPair() {
    var run = new Run(1);
    run.begin();
    Runnable mend = run.world.network().cut(SmallFleet.nodes("d000", 1), List.of("t0", "t1"));
    run.world.run(60_000);
    assertThat(run.site.getFirst().node().depot().health().toString()).contains("no twin");
    mend.run();
    run.world.run(30_000);
    assertThat(run.machines).allMatch(Run::isWell);
    assertThat(run.epoch()).isZero();
  }

  @Test
  void votersThatHaveJustTurnedSlowLetASpareTakeOver() {
    for (int seed = 1; seed < 10; seed += 2) {
      var run = new Run(seed);
      run.begin();
      run.tallies.forEach(tally -> tally.disk().setSyncMillis(1200, 2400));
      run.world.run(8000);
      run.site.getFirst().crash();
      run.world.run(100);
      run.acked = 0;
      assertThat(run.world.runUntil(() -> run.acked > 0, 50_000)).as("seed %d", seed).isTrue();
    }
  }

  @Test
  @KnownBug("within ten of their syncs")
  void andThatTakesOnlyAFewOfTheirSyncs() {
    for (int seed = 1; seed < 10; seed += 2) {
      var run = new Run(seed);
      run.begin();
      run.tallies.forEach(tally -> tally.disk().setSyncMillis(2000, 2000));
      run.world.run(8000);
      run.site.getFirst().crash();
      run.world.run(100);
      run.acked = 0;

      assertThat(run.world.runUntil(() -> run.acked > 0, 20_000))
          .as("a failover within ten of their syncs, with seed %d", seed)
          .isTrue();
    }
  }

  private static final class Run {
    private final int seed;
    private final World world;
    private final Fleet fleet;
    private final List<Machine<Node.AtTally>> tallies = new ArrayList<>();
    private final List<Machine<Node.AtDepot>> site = new ArrayList<>();
    private final List<Machine<? extends Node>> machines = new ArrayList<>();
    private final SlowLine line;
    private Predicate<Envelope> slowed = _ -> false;
    private long acked;
    private String fault = "";

    Run(int seed) {
      this.seed = seed;
      world = new World(seed);
      line = new SlowLine(world, m -> slowed.test(m));
      world.setWallMillis(1_800_000_000_000L);
      fleet = SmallFleet.genesis(ScriptedFleet.SCHEMA, 1, seed % 2, 3, 1).fleet();
      Supplier<Genesis> genesis =
          () ->
              new Genesis(
                  ScriptedFleet.SCHEMA,
                  Map.of("route_stop", List.of(), "region", List.of()),
                  OptionalLong.of(5000),
                  fleet,
                  Quotas.DEFAULT);
      for (String name : fleet.tallies()) {
        tallies.add(
            world.add(
                name,
                host -> {
                  Catalog catalog = Catalogs.member(host, genesis.get());
                  return new Node.AtTally(catalog, new TallyNode(host, genesis.get(), catalog));
                }));
      }
      for (String name : SmallFleet.nodes("d000", seed % 2)) {
        site.add(
            world.add(
                name,
                host -> {
                  Catalog catalog = Catalogs.follower(host, genesis.get());
                  return new Node.AtDepot(catalog, new DepotNode(host, genesis.get(), catalog));
                }));
      }
      machines.addAll(tallies);
      machines.addAll(site);
    }

    Optional<String> verdict() {
      begin();
      fault = strike();
      return judge("second", true);
    }

    Optional<String> harderVerdict() {
      begin();
      fault = strike();
      world.run(world.random().nextInt(5000));
      List<String> restarted = some();
      machines.stream()
          .filter(machine -> restarted.contains(machine.name()))
          .forEach(
              machine -> {
                machine.crash();
                machine.start();
              });
      world.run(world.random().nextInt(500));
      fault +=
          ", a restart of " + restarted + (world.random().nextBoolean() ? ", " + strike() : "");
      return judge("second", true)
          .or(
              () -> {
                world.network().heal();
                slowed = _ -> false;
                machines.forEach(machine -> machine.disk().setSyncMillis(1, 1));
                fault += ", all mended";
                return judge("third", false);
              });
    }

    private void begin() {
      machines.forEach(Machine::start);
      world.run(10_000);
      deploy("first");
      scan();
      world.run(10_000);
    }

    private Optional<String> judge(String program, boolean mayBeUnwell) {
      world.run(120_000);

      long began = world.wallMillis();
      acked = 0;
      int unwell = 0;
      for (int look = 0; look < 12; look++) {
        deploy(program);
        world.run(10_000);
        unwell += machines.stream().allMatch(Run::isWell) ? 0 : 1;
      }
      boolean changed =
          tallies.stream()
              .anyMatch(tally -> tally.node().catalog().current().programs().containsKey(program));
      boolean progressed = tallies.stream().allMatch(tally -> progress(tally) > began);
      boolean works = acked > 0 && changed && progressed;
      return (mayBeUnwell ? unwell > 6 || works : unwell == 0 && works)
          ? Optional.empty()
          : Optional.of(
              "seed %d, %s: %d scans, changed %b, progressed %b, unwell at %d looks%n"
                  .formatted(seed, fault, acked, changed, progressed, unwell));
    }

    private long epoch() {
      return requireNonNull(tallies.getLast().node().catalog().current().sites().get("d000"))
          .epoch();
    }

    private String strike() {
      List<String> these = some();
      List<String> those = some();
      int millis = DELAYS.get(world.random().nextInt(DELAYS.size()));
      switch (world.random().nextInt(3)) {
        case 0 -> {
          these.forEach(
              name -> requireNonNull(world.machine(name)).disk().setSyncMillis(millis, millis));
          return "syncs of %d ms at %s".formatted(millis, these);
        }
        case 1 -> {
          slowed =
              slowed.or(
                  m ->
                      !m.from().equals(m.to())
                          && ((these.contains(m.from()) && those.contains(m.to()))
                              || (those.contains(m.from()) && these.contains(m.to()))));
          line.setDelay(millis);
          return "%d ms between %s and %s".formatted(millis, these, those);
        }
        default -> {
          var _ =
              world
                  .network()
                  .lose(
                      m ->
                          !m.from().equals(m.to())
                              && these.contains(m.from())
                              && those.contains(m.to()));
          return "a cut from %s to %s".formatted(these, those);
        }
      }
    }

    /** One node, the site, the tally nodes, or all. */
    private List<String> some() {
      List<String> all = machines.stream().map(Machine::name).toList();
      return switch (world.random().nextInt(6)) {
        case 0 -> all;
        case 1 -> fleet.tallies();
        case 2 -> SmallFleet.nodes("d000", seed % 2);
        default -> List.of(all.get(world.random().nextInt(all.size())));
      };
    }

    private void deploy(String name) {
      var change = new Change.AddProgram(name, ScriptedFleet.QUIET, 0, true);
      tallies.forEach(tally -> tally.call(node -> node.catalog().propose(change, _ -> {})));
    }

    private void scan() {
      for (var machine : site) {
        byte[] row =
            Values.encode(
                List.of(machine.name(), "d000", world.wallMillis(), "r", "arrive", 0L, ""));
        machine.call(
            node ->
                node.depot()
                    .append(
                        0,
                        List.of(row),
                        false,
                        reply -> acked += reply instanceof Depot.Acked ? 1 : 0));
      }
      world.after(700, this::scan);
    }

    private long progress(Machine<Node.AtTally> tally) {
      Deployment program = requireNonNull(tally.node().catalog().current().programs().get("first"));
      Tally.Subscription subscription =
          tally.node().tally().subscribe(program, Optional.empty(), () -> {});
      long through =
          subscription.poll(Integer.MAX_VALUE).stream()
              .mapToLong(event -> event instanceof Tally.Progress progress ? progress.through() : 0)
              .max()
              .orElse(0);
      subscription.cancel();
      return through;
    }

    private static boolean isWell(Machine<? extends Node> machine) {
      return Cluster.serves(machine) && machine.node().catalog().trouble().isEmpty();
    }
  }
}
