package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.FactIndex;
import dev.tallymark.depot.log.Log;
import dev.tallymark.fakes.FakeCatalog;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Depots in a seeded world. Most tests are about the first, {@code d000}. */
final class Rig {
  static final String DEPOT = "d000";
  static final long START = 1_800_000_000_000L;
  static final long ALLOWANCE = 2000;

  /** Every call is answered within this time. */
  static final long CALL_MILLIS = 5000;

  final World world;
  final FakeCatalog catalog;
  final History history;
  final List<Machine<DepotNode>> site;
  final Machine<DepotNode> a;
  final Machine<DepotNode> b;

  /** The nodes that find their depot listed as closed by its clients, when they next start. */
  final Set<String> listedAsManual = new HashSet<>();

  private final Genesis genesis;
  private final Map<String, History> histories = new TreeMap<>();
  private final Map<String, Machine<DepotNode>> machines = new TreeMap<>();

  Rig(long seed, int depots, int spares, boolean wallClock) {
    world = new World(seed);
    world.setWallMillis(START);
    Fleet fleet = SmallFleet.genesis(Scans.SCHEMA, depots, spares, 1, 1).fleet();
    OptionalLong allowance = wallClock ? OptionalLong.of(ALLOWANCE) : OptionalLong.empty();
    genesis = new Genesis(Scans.SCHEMA, new TreeMap<>(), allowance, fleet);
    catalog = new FakeCatalog(world, genesis);
    fleet.sites().forEach((depot, listed) -> startSite(depot, listed.nodes()));
    site = SmallFleet.nodes(DEPOT, spares).stream().map(this::machine).toList();
    history = history(DEPOT);
    a = site.get(0);
    b = site.get(1);
  }

  static Rig manual(int spares) {
    return new Rig(1, 1, spares, false).serving();
  }

  static Rig wall(int spares) {
    return new Rig(1, 1, spares, true).serving();
  }

  void startSite(String depot, List<String> nodes) {
    History seen = histories.computeIfAbsent(depot, _ -> new History());
    for (String name : nodes) {
      machines.put(
          name,
          world.start(
              name,
              host -> {
                Genesis own = listedAsManual.contains(name) ? genesis.closedByClients() : genesis;
                var node = new DepotNode(host, own, catalog.at(host));
                node.log().watch(() -> seen.follow(node.log()));
                return node;
              }));
    }
  }

  History history(String depot) {
    return requireNonNull(histories.get(depot));
  }

  Machine<DepotNode> machine(String name) {
    return requireNonNull(machines.get(name));
  }

  Machine<DepotNode> spare() {
    return site.get(2);
  }

  Site listed(String depot) {
    return requireNonNull(catalog.fleet().sites().get(depot));
  }

  /** Runs until every node that is up serves. */
  Rig serving() {
    return serving(machines.values().stream().filter(Machine::isUp).toList());
  }

  Rig serving(List<Machine<DepotNode>> nodes) {
    world.runUntil(() -> nodes.stream().allMatch(Rig::serves), 30_000);
    nodes.forEach(m -> assertThat(m.node().health()).as(m.name()).isEqualTo(new Health.Serving()));
    return this;
  }

  static boolean serves(Machine<DepotNode> machine) {
    return machine.isUp() && machine.node().health() instanceof Health.Serving;
  }

  Depot.Reply append(Machine<DepotNode> at, byte[]... rows) {
    return await(at, (node, done) -> node.append(Scans.SCAN, List.of(rows), false, done));
  }

  Depot.Reply keep(Machine<DepotNode> at, byte[]... rows) {
    return await(at, (node, done) -> node.append(Scans.SCAN, List.of(rows), true, done));
  }

  Depot.Reply close(Machine<DepotNode> at, long through) {
    return await(at, (node, done) -> node.close(through, Scans.ALL, done));
  }

  /** Empty if a page could not be had. */
  Optional<List<List<Object>>> audit(Machine<DepotNode> at, int stream) {
    var rows = new ArrayList<byte[]>();
    Optional<byte[]> next = Optional.empty();
    do {
      Optional<byte[]> from = next;
      Optional<Depot.Page> page = await(at, (node, done) -> node.facts(stream, from, done));
      if (page.isEmpty()) {
        return Optional.empty();
      }
      rows.addAll(page.get().rows());
      next = page.get().next();
    } while (next.isPresent());
    return Optional.of(Scans.decoded(rows));
  }

  <T> T await(Machine<DepotNode> at, BiConsumer<Depot, Consumer<T>> call) {
    var replies = new ArrayList<T>();
    at.call(node -> call.accept(node, replies::add));
    assertThat(world.runUntil(() -> !replies.isEmpty(), CALL_MILLIS)).as("answered").isTrue();
    return replies.getFirst();
  }

  static Depot.Reply acked(int count, Integer... late) {
    return new Depot.Acked(count, List.of(late));
  }

  /** On how many of the first depot's disks the worst power cut would leave all these facts. */
  long copiesOf(List<byte[]> rows) {
    return site.stream()
        .map(machine -> new Log(machine.disk().durableView(), Scans.STREAMS).index())
        .filter(index -> rows.stream().allMatch(row -> holds(index, row)))
        .count();
  }

  long copiesOfClose(long through) {
    return site.stream()
        .map(machine -> new Log(machine.disk().durableView(), Scans.STREAMS).marks())
        .filter(marks -> Mark.of(marks, Scans.SCAN).through() >= through)
        .count();
  }

  private static boolean holds(FactIndex index, byte[] row) {
    return index.holds(Scans.SCAN, row) || index.keptLate(Scans.SCAN, row);
  }
}
