package dev.tallymark.tally;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.ThreadLease;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.copy.TwinStore;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a tally node runs for each generation of shards that the catalog has: a slot for each lane
 * of each shard, and a copier for each lane's answers. When a generation ends they stop, and its
 * keys and files are deleted. A node that was down then does that when it has heard of the end.
 */
final class HostedGenerations {
  /** Makes a slot, whose thread the host gives. */
  interface Slots {
    ShardThread make(Host host, LaneShard place, ShardHandover handover);
  }

  private final Host host;
  private final Genesis genesis;
  private final Consumer<Change> propose;
  private final Slots newSlot;
  private final BiFunction<Host, Lane, AnswerCopier> newCopier;
  private final ThreadLease.Spares spares;
  private final Map<Generation, ThreadLease> leases = new LinkedHashMap<>();
  private final Map<Lane, AnswerCopier> copiers = new LinkedHashMap<>();

  /** It is replaced, never changed, so any thread may read it. */
  private volatile Map<LaneShard, ShardThread> slots = Map.of();

  HostedGenerations(
      Host host,
      Genesis genesis,
      Consumer<Change> propose,
      Slots newSlot,
      BiFunction<Host, Lane, AnswerCopier> newCopier) {
    this.host = host;
    this.genesis = genesis;
    this.propose = propose;
    this.newSlot = newSlot;
    this.newCopier = newCopier;
    spares = new ThreadLease.Spares(host.threads());
  }

  /** Takes the version that the node starts with. */
  void start(Fleet fleet) {
    Space.SHARD.endedIn(host.disk(), fleet).forEach(this::erase);
    follow(fleet);
  }

  /** The twins that it makes wait until they are {@linkplain #tellTwins told} of the catalog. */
  void follow(Fleet fleet) {
    leases.keySet().stream()
        .filter(one -> !fleet.generations().has(one))
        .toList()
        .forEach(this::retire);
    fleet.generations().all().stream().filter(one -> !leases.containsKey(one)).forEach(this::add);
  }

  /** That version may be older than the last one that was followed. */
  void tellTwins(Fleet fleet) {
    slots.forEach(
        (place, slot) -> {
          if (fleet.generations().has(place.lane().generation())) {
            slot.follow(fleet);
          }
        });
  }

  /** From any thread. Empty if the generation has ended, or is not known here yet. */
  Optional<ShardThread> slot(LaneShard place) {
    return Optional.ofNullable(slots.get(place));
  }

  Map<LaneShard, ShardThread> slots() {
    return slots;
  }

  Optional<AnswerCopier> copier(Lane lane) {
    return Optional.ofNullable(copiers.get(lane));
  }

  Collection<AnswerCopier> copiers() {
    return copiers.values();
  }

  private void add(Generation generation) {
    ThreadLease threads = spares.lease();
    leases.put(generation, threads);
    if (!generation.isFounding()) {
      // Its files are found by this key, even if no twin has saved a checkpoint.
      byte[] key =
          LaneShard.answersOf(generation.lane(Priority.NORMAL)).keyIn(Space.SHARD).toBytes();
      host.disk().write(new Batch().put(key, new byte[0]));
    }
    var more = new LinkedHashMap<>(slots);
    for (int shard = 0; shard < generation.shards(genesis); shard++) {
      var handover = new ShardHandover(generation, shard, host.clock(), propose);
      for (Lane lane : generation.lanes()) {
        var place = new LaneShard(lane, shard);
        more.put(place, newSlot.make(host.withThreads(threads), place, handover));
      }
    }
    slots = more;
    generation
        .lanes()
        .forEach(lane -> copiers.put(lane, newCopier.apply(threads.whileItLasts(host), lane)));
  }

  private void retire(Generation generation) {
    Optional.ofNullable(leases.remove(generation)).ifPresent(ThreadLease::end);
    generation.lanes().forEach(copiers::remove);
    var left = new LinkedHashMap<>(slots);
    left.keySet().removeIf(place -> place.lane().generation().equals(generation));
    var running = new AtomicInteger(slots.size() - left.size());
    slots.forEach(
        (place, slot) -> {
          if (!left.containsKey(place)) {
            slot.retire(
                () -> {
                  // Only a catalog that has lost changes can have brought it back meanwhile.
                  if (running.decrementAndGet() == 0 && !leases.containsKey(generation)) {
                    erase(generation);
                  }
                });
          }
        });
    slots = left;
  }

  private void erase(Generation generation) {
    // The normal lane has the key that says that anything is left, so it goes last.
    Stream.of(Priority.CRITICAL, Priority.BACKGROUND, Priority.NORMAL)
        .forEach(
            priority ->
                TwinStore.eraseLane(host, generation.lane(priority), generation.shards(genesis)));
    host.disk().sync(() -> {});
  }
}
