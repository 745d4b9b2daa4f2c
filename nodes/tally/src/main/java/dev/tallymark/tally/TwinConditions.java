package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.view.TwinCondition;
import dev.tallymark.tally.view.TwinCondition.Hindrance;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How each twin of the fleet is doing by its node's own word, and how this node would do. */
final class TwinConditions {
  /** So many lives in a row in which a twin never was good are no mere restart. */
  private static final int LIVES_IN_VAIN = 3;

  private record Place(Generation generation, int shard, String node) {
    Place(PlacedShard shard, String node) {
      this(shard.generation(), shard.number(), node);
    }
  }

  /** What has been in a twin's way, and for how long. */
  record Trouble(Hindrance hindrance, long millis, TwinCondition twin) {}

  private static final class Heard {
    TwinCondition last;
    long bytes;
    int livesInVain;
    long lifeSince;
    Hindrance hindrance = Hindrance.NONE;
    long hinderedSince;
    long hinderedAt;

    Heard(TwinCondition first) {
      last = first;
    }
  }

  private final Host host;
  private final Catalog catalog;
  private final HostedGenerations hosted;
  private final long heapBytes;
  private final long life;
  private final Map<Place, Heard> heard = new HashMap<>();

  TwinConditions(Host host, Catalog catalog, HostedGenerations hosted, long heapBytes) {
    this.host = host;
    this.catalog = catalog;
    this.hosted = hosted;
    this.heapBytes = heapBytes;
    life = host.random().nextLong();
  }

  /** Those of this node's twins, to be told to the others. */
  List<TwinCondition> refresh() {
    List<PlacedShard> shards = catalog.current().everyShard();
    heard
        .keySet()
        .retainAll(
            shards.stream()
                .flatMap(shard -> shard.twins().stream().map(node -> new Place(shard, node)))
                .toList());
    List<TwinCondition> own = shards.stream().filter(this::runsHere).map(this::here).toList();
    own.forEach(twin -> heard(host.name(), twin));
    return own;
  }

  void heard(String node, TwinCondition twin) {
    Heard known =
        heard.computeIfAbsent(
            new Place(twin.generation(), twin.shard(), node), _ -> new Heard(twin));
    if (twin.life() != known.last.life()) {
      known.livesInVain++;
      known.lifeSince = now();
    }
    if (twin.good() || now() - known.lifeSince > TIMES.goneMillis()) {
      known.livesInVain = 0;
    }
    known.last = twin;
    // A twin that is starting, or has given its copy up, does not know what it would take.
    known.bytes = twin.good() ? twin.bytes() : Math.max(known.bytes, twin.bytes());
    Hindrance hindrance =
        twin.hindrance() == Hindrance.NONE && known.livesInVain >= LIVES_IN_VAIN
            ? Hindrance.RESTARTS
            : twin.hindrance();
    // A merge of files gives some room back for a moment, which ends no shortage.
    if (now() - known.hinderedAt > TIMES.toldForMillis()) {
      known.hindrance = Hindrance.NONE;
    }
    if (hindrance != Hindrance.NONE) {
      known.hinderedSince = known.hindrance == Hindrance.NONE ? now() : known.hinderedSince;
      known.hinderedAt = now();
      known.hindrance = hindrance;
    }
  }

  Optional<Trouble> troubleOf(PlacedShard shard, String node) {
    return Optional.ofNullable(heard.get(new Place(shard, node)))
        .filter(one -> one.hindrance != Hindrance.NONE)
        .map(one -> new Trouble(one.hindrance, one.hinderedAt - one.hinderedSince, one.last));
  }

  /** By its last word, however old. */
  boolean isWell(PlacedShard shard, String node) {
    return heard.get(new Place(shard, node)) instanceof Heard one
        && one.last.good()
        && one.hindrance == Hindrance.NONE;
  }

  /** What the largest of its twins takes. Nothing, if none has been heard. */
  long bytesOf(PlacedShard shard) {
    return shard.twins().stream()
        .mapToLong(node -> heard.get(new Place(shard, node)) instanceof Heard one ? one.bytes : 0)
        .max()
        .orElse(0);
  }

  /** As it is, or as it would begin. The copies that this node has yet to make take room too. */
  TwinCondition here(PlacedShard shard) {
    List<PlacedShard> others =
        catalog.current().everyShard().stream()
            .filter(one -> runsHere(one) && !one.equals(shard))
            .toList();
    long promised =
        others.stream()
            .filter(one -> !isWell(one, host.name()))
            .mapToLong(one -> Math.max(0, bytesOf(one) - bytesHere(one)))
            .sum();
    List<ShardThread> lanes = lanesOf(shard);
    return new TwinCondition(
        shard.generation(),
        shard.number(),
        life,
        !lanes.isEmpty() && lanes.stream().allMatch(ShardThread::isGood),
        lanes.stream()
            .map(ShardThread::hindrance)
            .min(Comparator.naturalOrder())
            .orElse(Hindrance.NONE),
        bytesHere(shard),
        Saturating.add(Math.max(0, host.files().room() - promised), bytesHere(shard)),
        heapBytes / (others.size() + 1));
  }

  private long bytesHere(PlacedShard shard) {
    return lanesOf(shard).stream().mapToLong(ShardThread::bytes).sum();
  }

  private List<ShardThread> lanesOf(PlacedShard shard) {
    return shard.generation().lanes().stream()
        .flatMap(lane -> hosted.slot(new LaneShard(lane, shard.number())).stream())
        .toList();
  }

  private boolean runsHere(PlacedShard shard) {
    return shard.twins().contains(host.name());
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
