package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.In;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Knows whether the tally nodes' state is held twice, as an operator would: a lost disk counts
 * until its node, and two twins of every shard, have said since that they are whole.
 */
final class Copies {
  private static final long LOOK_MILLIS = 500;

  /** The last question of a search of ten seconds may come a second before its end. */
  private static final long SEARCH_MILLIS = 9_000;

  private record Twin(Generation generation, int shard, String node) {
    Twin(PlacedShard shard, String node) {
      this(shard.generation(), shard.number(), node);
    }
  }

  private final Cluster cluster;
  private final Set<String> everLost = new HashSet<>();
  private final Set<String> unmended = new TreeSet<>();
  private final Set<Twin> whole = new HashSet<>();
  private final Map<Long, Long> searches = new HashMap<>();
  private final Set<Long> leftOut = new HashSet<>();
  private boolean searchedInVain;
  private boolean areShort;
  private boolean mayAllBeLost;
  private long losses;
  private long lostInTurn;
  private boolean lostBeforeWriteOff;

  Copies(Cluster cluster) {
    this.cluster = cluster;
  }

  void lose(String node) {
    lostBeforeWriteOff |=
        WrittenOffSites.of(cluster.newestFleet()).newest().filter(WriteOff::holds).isEmpty();
    mayAllBeLost |= areShort || cluster.genesis().fleet().tallies().size() == 1;
    lostInTurn += cluster.expiresFacts() && !everLost.isEmpty() ? 1 : 0;
    losses++;
    everLost.add(node);
    unmended.add(node);
    whole.clear();
    if (!areShort) {
      areShort = true;
      cluster.world().after(LOOK_MILLIS, this::look);
    }
  }

  /** A node that has been removed will never be whole again, and need not be. */
  void forget(String node) {
    unmended.remove(node);
  }

  /** Whether something may be on one disk only. */
  boolean areShort() {
    return areShort;
  }

  boolean wasLostAt(String node) {
    return everLost.contains(node);
  }

  /** The catalog then never learns how much the twins once had of the lost site. */
  boolean wasAnyLostBeforeWriteOff() {
    return lostBeforeWriteOff;
  }

  boolean wasAnyLost() {
    return !everLost.isEmpty();
  }

  /** How often a tally node's disk has lost data. */
  long losses() {
    return losses;
  }

  long lostInTurn() {
    return lostInTurn;
  }

  Stream<String> notWhole() {
    return cluster.tallies().stream().filter(machine -> !isWhole(machine)).map(Machine::name);
  }

  /** Some node has given a program's state up. */
  void checkLoss(String reason, Deployment program) {
    Violation.check(
        !cluster.expiresFacts()
            && (mayAllBeLost || wasLeftOut(program) || (searchedInVain && someTwinStartedAnew())),
        "state is lost only with both its copies",
        reason,
        program);
  }

  /** Some node has found no other with the answers from before a program's present run. */
  void checkAnswersLost(Deployment program) {
    Violation.check(
        !cluster.expiresFacts() && (mayAllBeLost || searchedInVain),
        "a run goes on only from answers that are saved twice",
        program);
  }

  /** Depots hold only a plan's digest, so the plan is lost if the catalog is salvaged from them. */
  boolean mayHaveLostPlans() {
    return mayAllBeLost;
  }

  /** While the depots have every fact, nobody waits long for a copy on a silent node. */
  void watch(Envelope message) {
    if (message.topic() == Topic.COPY && Moves.noteIn(message) instanceof Note.Ask(long name)) {
      long now = cluster.world().now();
      searchedInVain |= now - searches.computeIfAbsent(name, _ -> now) >= SEARCH_MILLIS;
    }
  }

  /** Nor does a checkpoint then wait long for a program that is never at rest. */
  void watch(Batch batch) {

    for (Batch.Edit edit : batch.edits()) {
      if (edit instanceof Batch.Put(byte[] key, byte[] value)
          && Space.COPY.has(key)
          && value.length > 0) {
        Set<Long> saved = Holdings.decode(value).programs();
        ProgramSet.read(new In(value)).stream()
            .filter(id -> !saved.contains(id))
            .forEach(leftOut::add);
      }
    }
  }

  /** Under any of the ids that it has had. */
  private boolean wasLeftOut(Deployment program) {
    return cluster.fleets().values().stream()
        .flatMap(Fleet::restartable)
        .anyMatch(one -> one.origin() == program.origin() && leftOut.contains(one.id()));
  }

  private boolean someTwinStartedAnew() {
    return !everLost.isEmpty()
        || cluster.fleets().values().stream().map(Fleet::everyShard).distinct().count() > 1;
  }

  private void look() {
    List<PlacedShard> shards = cluster.newestFleet().everyShard();
    for (Machine<Node.AtTally> machine : cluster.tallies()) {
      if (isWhole(machine) && machine.node().catalog().current().everyShard().equals(shards)) {
        unmended.remove(machine.name());
        shards.stream()
            .filter(shard -> shard.twins().contains(machine.name()))
            .forEach(shard -> whole.add(new Twin(shard, machine.name())));
      }
    }
    areShort =
        !unmended.isEmpty()
            || shards.stream()
                .anyMatch(
                    shard ->
                        shard.keepers().stream()
                            .anyMatch(node -> !whole.contains(new Twin(shard, node))));

    if (areShort) {
      cluster.world().after(LOOK_MILLIS, this::look);
    }
  }

  private boolean isWhole(Machine<Node.AtTally> machine) {
    return machine.isUp()
        && !machine.disk().isCorrupt()
        && machine.node().tally().isWhole()
        && savedFiles(machine).allMatch(machine.disk().files()::isWhole);
  }

  /** Damage may lie in wait in any of them. */
  private Stream<FakeFiles.Name> savedFiles(Machine<?> machine) {
    var names = new ArrayList<>(machine.disk().files().names());
    for (PlacedShard placed : cluster.newestFleet().everyShard()) {
      for (Lane lane : placed.generation().lanes()) {
        var shard = new LaneShard(lane, placed.number());
        TwinStore.filesOn(machine.disk().durableView(), shard)
            .forEach(file -> names.add(new FakeFiles.Name(shard.folderName(), file)));
      }
    }
    return names.stream();
  }
}
