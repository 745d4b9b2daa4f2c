package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Health;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.UnknownPast;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.TallyNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The production code on the machines of a world, with the records that it is judged by. */
final class Cluster {
  private final World world;
  private final Genesis genesis;
  private final List<Machine<Node.AtTally>> tallies = new ArrayList<>();
  private final SortedMap<String, DepotRecord> depots = new TreeMap<>();
  private final Map<String, String> depotOfNode = new HashMap<>();
  private final List<Machine<? extends Node>> machines = new ArrayList<>();
  private final NavigableMap<Long, Fleet> fleets = new TreeMap<>();
  private final List<BiConsumer<Fleet, Fleet>> watchers = new ArrayList<>();
  private final Expiries expiries = new Expiries(this);
  private final Copies copies = new Copies(this);
  private final MissedSites missedSites = new MissedSites(this);

  /** By program, the times of the changes whose replies have warned of a wide catch-up. */
  private final Map<String, Set<Long>> wideCatchUps = new HashMap<>();

  Cluster(World world, Genesis genesis) {
    this.world = world;
    this.genesis = genesis;
    fleets.put(0L, genesis.fleet());
    world.network().tap(copies::watch);
    genesis.fleet().tallies().forEach(this::addTally);
    genesis.fleet().sites().forEach((depot, site) -> addSite(depot, site.nodes()));
  }

  Set<Long> wideCatchUpsOf(String program) {
    return wideCatchUps.computeIfAbsent(program, _ -> new HashSet<>());
  }

  /** It is not started. */
  Machine<Node.AtTally> addTally(String name) {
    tallies.add(
        add(
            name,
            host -> {
              Catalog catalog = recorded(Catalogs.member(host, genesis));
              return new Node.AtTally(catalog, new TallyNode(host, asFounded(), catalog));
            }));
    tallies.getLast().disk().observe(Residency::checkWritten);
    tallies.getLast().disk().observe(copies::watch);
    return tallies.getLast();
  }

  /** Calls back with each version of the catalog as it first appears, and the one before. */
  void watch(BiConsumer<Fleet, Fleet> watcher) {
    watchers.add(watcher);
  }

  /** Its machines are not started. */
  DepotRecord addSite(String depot, List<String> nodes) {
    var record = new DepotRecord(depot, world, genesis.schemas().founding(), expiries);
    depots.put(depot, record);
    nodes.forEach(name -> addDepotNode(record, name));
    return record;
  }

  /** It is not started. */
  Machine<Node.AtDepot> addDepotNode(DepotRecord record, String name) {
    depotOfNode.put(name, record.name());
    record
        .machines()
        .add(
            add(
                name,
                host -> {
                  Catalog catalog = recorded(Catalogs.follower(host, genesis));
                  var node = new DepotNode(host, asFounded(), catalog, SmallFleet.cipher());
                  node.log().watch(() -> record.follow(node.log()));
                  return new Node.AtDepot(catalog, node);
                }));
    record.machines().getLast().disk().acceptEveryLoss();
    return record.machines().getLast();
  }

  /** It is switched off. A fault that is under way may start it again, and it must do no harm. */
  void remove(String name) {
    machines.removeIf(machine -> machine.name().equals(name));
    tallies.removeIf(machine -> machine.name().equals(name));
    depotOf(name)
        .ifPresent(depot -> depot.machines().removeIf(machine -> machine.name().equals(name)));
    copies.forget(name);
    requireNonNull(world.machine(name)).powerCut();
  }

  /** Its machines never run again. */
  void destroy(DepotRecord depot) {
    missedSites.destroyed(depot);
    depot.lose();
    for (Machine<Node.AtDepot> machine : List.copyOf(depot.machines())) {
      remove(machine.name());
      machine.unplug();
    }
  }

  /** Whether some site is gone for good, and with it facts that answers may have followed from. */
  boolean hasLostSite() {
    return depots.values().stream().anyMatch(DepotRecord::isLost);
  }

  boolean isAdmitted(String depot) {
    return newestFleet().sites().get(depot) instanceof Site site && site.joinedAt().isPresent();
  }

  boolean isWrittenOff(String depot) {
    return newestFleet().sites().get(depot) instanceof Site site && site.isWrittenOff();
  }

  /**
   * Whether a run from {@code since} reaches a close or a fact of a site that was written off after
   * its program was added. Those are the simulator's own record, not the catalog's.
   */
  boolean readsWrittenOffFacts(long origin, long since) {
    return readsWrittenOffFacts(origin, since, newestFleet());
  }

  /**
   * The same for a refusal under this version of the catalog, whose bound may have fallen since.
   */
  boolean readsWrittenOffFacts(long origin, long since, Fleet fleet) {
    return depots.values().stream()
        .filter(depot -> isWrittenOff(depot.name()) && since <= lastLostClock(depot, origin, fleet))
        .anyMatch(depot -> wasAddedBeforeWriteOff(origin, depot));
  }

  private boolean wasAddedBeforeWriteOff(long origin, DepotRecord depot) {
    return fleets().headMap(origin).values().stream()
        .noneMatch(
            earlier ->
                earlier.sites().get(depot.name()) instanceof Site site
                    && site.status().writeOff().filter(WriteOff::holds).isPresent());
  }

  /** A program that gave no {@code since} has accepted no loss, whenever it was added. */
  boolean changeReadsWrittenOffFacts(Deployment program, long since, Fleet fleet) {
    return program.requestedStart().since().isPresent()
        ? readsWrittenOffFacts(program.origin(), since, fleet)
        : depots.values().stream()
            .anyMatch(
                depot ->
                    isWrittenOff(depot.name())
                        && since <= lastLostClock(depot, program.origin(), fleet));
  }

  /** A program that was running has also had the facts above the site's last close. */
  private long lastLostClock(DepotRecord depot, long origin, Fleet fleet) {
    long close = lastPossibleClose(depot, origin, fleet);
    return wasAddedBeforeWriteOff(origin, depot) ? Math.max(close, depot.newestSent()) : close;
  }

  /** Once every tally disk was lost too, the fleet can only bound how far the site had closed. */
  private long lastPossibleClose(DepotRecord depot, long origin, Fleet fleet) {
    return Optional.ofNullable(fleet.sites().get(depot.name()))
        .flatMap(site -> site.status().writeOff())
        .filter(
            writeOff ->
                writeOff.unknownPast().filter(UnknownPast::followsLostDisks).isPresent()
                    && copies().wasAnyLostBeforeWriteOff())
        .map(writeOff -> Math.max(depot.latestClose(), writeOff.lostThroughFor(origin)))
        .orElse(depot.latestClose());
  }

  World world() {
    return world;
  }

  Genesis genesis() {
    return genesis;
  }

  List<Machine<Node.AtTally>> tallies() {
    return tallies;
  }

  List<Machine<? extends Node>> machines() {
    return machines;
  }

  SortedMap<String, DepotRecord> depots() {
    return depots;
  }

  /** Empty for a tally node. */
  Optional<DepotRecord> depotOf(String node) {
    return Optional.ofNullable(depotOfNode.get(node)).map(depots::get);
  }

  /** Every version of the catalog that some node has had. */
  NavigableMap<Long, Fleet> fleets() {
    return fleets;
  }

  Expiries expiries() {
    return expiries;
  }

  /** Then the twins have state that the logs can no longer give. */
  boolean expiresFacts() {
    return genesis.fleet().retention().factsMillis().isPresent();
  }

  Copies copies() {
    return copies;
  }

  long horizon() {
    return depots.values().stream().mapToLong(DepotRecord::horizon).max().orElseThrow();
  }

  MissedSites missedSites() {
    return missedSites;
  }

  /**
   * The clock through which the operator lets facts expire, by the simulator's record of closes.
   */
  long mayHaveExpiredThrough() {
    long horizon = horizon();
    OptionalLong kept = genesis.fleet().retention().factsMillis();
    return kept.isEmpty() || horizon == Time.NEVER ? Time.NEVER : horizon - kept.getAsLong();
  }

  /** The latest clock that a fact may have which a change of that program has to do without. */
  long mayLackFactsThrough(long origin, Fleet fleet) {
    return depots.values().stream()
        .filter(depot -> isWrittenOff(depot.name()))
        .mapToLong(depot -> lastLostClock(depot, origin, fleet))
        .reduce(mayHaveExpiredThrough(), Math::max);
  }

  Fleet newestFleet() {
    return fleets.lastEntry().getValue();
  }

  static boolean serves(Machine<? extends Node> machine) {
    return machine.isUp() && machine.node().health() instanceof Health.Serving;
  }

  private <N extends Node> Machine<N> add(String name, Function<Host, N> boot) {
    Machine<N> machine = world.add(name, boot);
    machines.add(machine);
    return machine;
  }

  /** A node that starts has only its configuration, and none of what was added to the schema. */
  private Genesis asFounded() {
    Genesis founded = genesis.atRevision(0);
    return new Genesis(
        founded.schemas(),
        Map.copyOf(founded.statics()),
        founded.closeAllowanceMillis(),
        founded.fleet(),
        founded.quotas());
  }

  private Catalog recorded(Catalog catalog) {
    record(catalog.current());
    catalog.watch(this::record);
    return catalog;
  }

  private void record(Fleet fleet) {
    genesis.schemas().learn(fleet.schema());
    fleet
        .revisions()
        .tables()
        .values()
        .forEach(table -> genesis.knownStatics().learn(table.rows()));
    Fleet known = fleets.putIfAbsent(fleet.version(), fleet);
    if (known == null) {
      missedSites.note(fleet);
    }
    if (known == null && fleets.get(fleet.version() - 1) instanceof Fleet before) {
      watchers.forEach(watcher -> watcher.accept(before, fleet));
    }
    // Comparing a thousand sites at each of two thousand nodes would be most of a run.
    boolean same =
        known == null
            || (fleet.sites().size() > 50
                ? known.programs().equals(fleet.programs())
                : known.equals(fleet));
    Violation.check(same, "the catalog has one history", fleet.version());
  }
}
