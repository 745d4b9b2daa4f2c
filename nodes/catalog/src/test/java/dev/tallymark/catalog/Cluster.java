package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Catalog.Outcome;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Catalogs in a world, with a check that no version ever means two things. */
final class Cluster {
  final World world;
  final Genesis genesis;
  final List<Machine<Catalog>> tallies = new ArrayList<>();
  final List<Machine<Catalog>> depots = new ArrayList<>();
  final NavigableMap<Long, Fleet> history = new TreeMap<>();

  Cluster(long seed, int tallyCount, int depotCount) {
    this(seed, SmallFleet.genesis(Schema.EMPTY, depotCount, 1, tallyCount, 1));
  }

  Cluster(long seed, Genesis genesis) {
    world = new World(seed);
    this.genesis = genesis;
    history.put(0L, genesis.fleet());
    for (String name : genesis.fleet().tallies()) {
      tallies.add(world.start(name, host -> watched(Catalogs.member(host, genesis))));
    }
    for (Site site : genesis.fleet().sites().values()) {
      site.nodes()
          .forEach(
              name ->
                  depots.add(world.start(name, host -> watched(Catalogs.follower(host, genesis)))));
    }
  }

  static Change add(String name) {
    return new Change.AddProgram(name, "source of " + name, 0, true);
  }

  List<Machine<Catalog>> all() {
    return Stream.concat(tallies.stream(), depots.stream()).toList();
  }

  List<Machine<Catalog>> voters() {
    return tallies.subList(0, Catalogs.voters(genesis.fleet()).size());
  }

  Fleet newest() {
    return history.lastEntry().getValue();
  }

  Outcome propose(Machine<Catalog> at, Change change) {
    var outcomes = new ArrayList<Outcome>();
    at.call(catalog -> catalog.propose(change, outcomes::add));
    assertThat(world.runUntil(() -> !outcomes.isEmpty(), 10_000)).as("called back").isTrue();
    return outcomes.getFirst();
  }

  void commit(Change change) {
    assertThat(propose(depots.getFirst(), change)).isEqualTo(Outcome.CHANGED);
  }

  /** The voter that answers a read. */
  Machine<Catalog> leader() {
    var senders = new ArrayList<String>();
    world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.CATALOG
                  && Message.decode(message.body()) instanceof Message.Reply) {
                senders.add(message.from());
              }
            });
    depots.getFirst().call(catalog -> catalog.refresh(_ -> {}));
    world.runUntil(() -> !senders.isEmpty(), 5_000);
    return tallies.get(genesis.fleet().tallies().indexOf(senders.getFirst()));
  }

  boolean agreesWithin(long millis) {
    List<Machine<Catalog>> all = all();
    for (long end = world.now() + millis; ; world.run(5)) {
      if (all.stream()
          .allMatch(m -> !m.isUp() || m.node().current().version() == history.lastKey())) {
        return true;
      }
      if (world.now() >= end) {
        return false;
      }
    }
  }

  private Catalog watched(Catalog catalog) {
    record(catalog.current());
    catalog.watch(this::record);
    return catalog;
  }

  private void record(Fleet fleet) {
    Fleet known = history.putIfAbsent(fleet.version(), fleet);
    if (known != null && !known.equals(fleet)) {
      throw new AssertionError("two histories: " + known + " and " + fleet);
    }
  }
}
