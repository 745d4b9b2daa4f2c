package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Watches twins being copied and moved, and what is left on the tally nodes' disks in the end. */
final class Moves {
  /** Of the keys of an outbox, only those of its bodies have a position in them. */
  private static final int BODY_KEY_BYTES = Long.BYTES + 2;

  private static final String HANDOVERS = "shards handed over";
  private static final String TWINS = "twins copied";
  private static final String ANSWERS = "answer stores copied";
  private static final String REBUILT = "lost programs rebuilt";
  private static final String RESUMED = "runs that go on from a progress";
  private static final String WENT_BACK = "runs that derive lost answers again";

  private final Cluster cluster;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private final Set<Long> copies = new HashSet<>();

  Moves(Cluster cluster) {
    this.cluster = cluster;
    cluster.watch(this::checkHandover);
    cluster.watch(this::countRebuilt);
    Stream.of(HANDOVERS, TWINS, ANSWERS, RESUMED).forEach(what -> counts.put(what, 0L));
    cluster.world().network().tap(this::countCopy);
  }

  static boolean isPiece(Envelope message) {
    return message.topic() == Topic.COPY
        && (noteIn(message) instanceof Note.Piece || noteIn(message) instanceof Note.Bytes);
  }

  static Note noteIn(Envelope message) {
    var in = new In(message.body());
    LaneShard.read(in);
    return Note.read(in);
  }

  Map<String, Long> counts() {
    return counts;
  }

  /** Moves that have not ended, outboxes that are not trimmed, and twins that were left behind. */
  Stream<String> leftOver() {
    List<PlacedShard> shards = cluster.newestFleet().everyShard();
    var left = new ArrayList<String>();
    shards.stream()
        .map(PlacedShard::twins)
        .filter(twins -> twins.size() > 2)
        .forEach(twins -> left.add("a move to " + twins));
    for (Machine<Node.AtTally> machine : cluster.tallies()) {
      for (LaneShard shard : shards.stream().flatMap(Moves::everyLaneOf).toList()) {
        boolean placed =
            cluster
                .newestFleet()
                .shardsOf(shard.lane().generation())
                .get(shard.shard())
                .contains(machine.name());
        byte[] outboxes = shard.keyIn(Space.OUTBOX).toBytes();
        if (machine.disk().items().subMap(outboxes, Space.after(outboxes)).keySet().stream()
            .anyMatch(key -> !placed || key.length - outboxes.length >= BODY_KEY_BYTES)) {
          left.add(
              "%s of %s at %s"
                  .formatted(placed ? "an outbox" : "a former twin", shard, machine.name()));
        }
      }
    }
    return left.stream();
  }

  private void checkHandover(Fleet before, Fleet after) {
    for (PlacedShard shard : after.everyShard()) {
      List<String> twins = shard.twins();
      if (before.generations().has(shard.generation())
          && twins.size() < before.shardsOf(shard.generation()).get(shard.number()).size()) {
        counts.merge(HANDOVERS, 1L, Long::sum);
        for (String twin : twins) {
          Disk disk = requireNonNull(cluster.world().machine(twin)).disk().durableView();
          Violation.check(
              cluster.copies().wasLostAt(twin)
                  || everyLaneOf(shard).allMatch(one -> TwinStore.hasCheckpoint(disk, one)),
              "a move leaves two good copies",
              shard,
              twin);
        }
      }
    }
  }

  private static Stream<LaneShard> everyLaneOf(PlacedShard shard) {
    return shard.generation().lanes().stream().map(lane -> new LaneShard(lane, shard.number()));
  }

  /** A program gets a new id only with other quotas, another lane or another plan. */
  private void countRebuilt(Fleet before, Fleet after) {
    for (Deployment now : after.programs().values()) {
      if (now.id() != after.version()
          || !(before.programs().get(now.name()) instanceof Deployment was)
          || was.tenure().version() != now.tenure().version()) {
        continue;
      }
      if (now.resumedFrom() > was.resumedFrom()) {
        counts.merge(RESUMED, 1L, Long::sum);
      } else if (now.resumedFrom() < was.resumedFrom()) {
        cluster.copies().checkAnswersLost(was);
        counts.merge(WENT_BACK, 1L, Long::sum);
      } else if (was.quotas() == now.quotas()
          && was.lane().equals(now.lane())
          && was.options().plan().equals(now.options().plan())) {
        cluster.copies().checkLoss("it is evaluated afresh", was);
        counts.merge(REBUILT, 1L, Long::sum);
      }
    }
  }

  private void countCopy(Envelope message) {
    if (isPiece(message)) {
      var in = new In(message.body());
      String what = LaneShard.read(in).isAnswers() ? ANSWERS : TWINS;
      if (Note.read(in) instanceof Note.Piece last
          && last.next().length == 0
          && copies.add(last.name())) {
        counts.merge(what, 1L, Long::sum);
      }
    }
  }
}
