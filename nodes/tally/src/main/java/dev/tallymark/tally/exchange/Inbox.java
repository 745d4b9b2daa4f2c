package dev.tallymark.tally.exchange;

import static dev.tallymark.tally.times.TallyTimes.TIMES;
import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Link;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** The links from every twin of every shard to one receiver, and its places in their outboxes. */
public final class Inbox {
  public interface Receiver {
    /** False if it cannot use the items yet. */
    boolean take(List<Item> items);

    /**
     * One twin's statement is now true here. Two twins' statements are never merged (I3).
     *
     * @param outlook a later one, which is not true here yet
     */
    void sealed(int shard, String node, In statement, Optional<In> outlook);

    /** Its place in some outbox has changed, which is worth saving. */
    void moved();

    boolean hasRoom();
  }

  private final Host host;
  private final LaneShard target;
  private final Receiver receiver;
  private final Trails trails = new Trails();
  private final Map<TwinName, Inlink> links = new LinkedHashMap<>();

  /** The twins whose outboxes start beyond what this receiver has. */
  private final Map<TwinName, Floor> refusals = new LinkedHashMap<>();

  private final BitSet heard = new BitSet();
  private final Set<TwinName> heardTwins = new HashSet<>();
  private long refusalsHeard;
  private OptionalLong round = OptionalLong.of(0);

  public Inbox(Host host, LaneShard target, Receiver receiver) {
    this.host = host;
    this.target = target;
    this.receiver = receiver;
  }

  /** {@code shards} has each shard's twins. */
  public void listenTo(List<List<String>> shards) {
    var twins = new ArrayList<TwinName>();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (String node : shards.get(shard)) {
        twins.add(new TwinName(shard, node));
      }
    }
    refusals.keySet().retainAll(twins);
    Link.keepOnly(
        links, twins, twin -> new Inlink(host, target.from(twin.shard()), new From(twin)));
  }

  public void receive(int shard, String from, Forward message) {
    if (links.get(new TwinName(shard, from)) instanceof Inlink link) {
      link.receive(from, message);
    }
  }

  /** From now on it hears only twins in this round of a write-off; with none, nobody. */
  public void exchangeIn(OptionalLong newer) {
    round = newer;
    refusals.clear();
    links.values().forEach(Inlink::reopen);
  }

  public void resume() {
    links.values().forEach(Inlink::resume);
  }

  public long silentMillis(int shard, String node) {
    return links.get(new TwinName(shard, node)) instanceof Inlink link ? link.silentMillis() : 0;
  }

  /** Whether it has taken all up to these places, which are in the order of their shards. */
  public boolean hasAll(List<Place> places) {
    return IntStream.range(0, places.size())
        .allMatch(shard -> trails.of(shard).has(places.get(shard)));
  }

  public boolean hasHeardEveryShard() {
    return links.keySet().stream().allMatch(twin -> heard.get(twin.shard()));
  }

  public boolean hasHeardEveryTwin() {
    return heardTwins.containsAll(links.keySet());
  }

  public boolean isReadingWhatItMissed() {
    return links.keySet().stream().anyMatch(this::isReadingWhatItMissedOf);
  }

  /** A twin's first seal comes after all that its outbox had when it was asked. */
  public boolean isReadingWhatItMissedOf(TwinName twin) {
    return !heardTwins.contains(twin)
        && !refusals.containsKey(twin)
        && links.get(twin) instanceof Inlink link
        && link.isOpen()
        && link.silentMillis() < TIMES.silentMillis();
  }

  /** The places, to be saved together with the state that they describe, or after it (I4). */
  public void write(Out out) {
    trails.write(out);
  }

  /** Before it listens. */
  public void restore(In in) {
    trails.addAll(Trails.read(in));
  }

  /** Tells the senders what is safe on this node's disk, so that they can trim their outboxes. */
  public void confirm(Trails saved) {
    links.forEach(
        (twin, link) -> {
          var receipt = new Receipt(link.opening(), saved.of(twin.shard()));
          Out route = target.from(twin.shard()).start();
          host.network().send(twin.node(), Topic.SAVED, receipt.write(route).toBytes());
        });
  }

  public boolean isRefused() {
    return !refusals.isEmpty();
  }

  /** Rises with each new refusal. */
  public long refusalsHeard() {
    return refusalsHeard;
  }

  /** Whether a receiver with those places would be served by a twin that refuses this one. */
  public boolean isHelpedBy(Trails others) {
    return refusals.entrySet().stream()
        .anyMatch(refusal -> refusal.getValue().isMetBy(others.of(refusal.getKey().shard())));
  }

  /** The receiver now has all that another had at those places. */
  public void adopt(Trails others) {
    trails.addAll(others);
    reopen(List.copyOf(refusals.keySet()));
  }

  /** Those for which it is refused just now. */
  public TrimmedParts trimmedParts() {
    return new TrimmedParts(refusals, round);
  }

  /** Whether one of those senders still refuses it, with no write-off since. */
  public boolean stillLacks(TrimmedParts parts) {
    return round.equals(parts.round)
        && parts.floors.keySet().stream().anyMatch(refusals::containsKey);
  }

  /** The receiver has had all that was in them from the senders' twins. */
  public void passOver(TrimmedParts parts) {
    List<TwinName> refusing = parts.floors.keySet().stream().filter(refusals::containsKey).toList();
    refusing.forEach(
        twin -> trails.of(twin.shard()).add(requireNonNull(parts.floors.get(twin)).place()));
    reopen(refusing);
  }

  /**
   * Goes on from the floor of the outboxes whose start cannot be had from anywhere.
   *
   * @param replayable whether the depots still have every fact, so that giving up costs only time
   * @param known the version of the catalog that the receiver follows
   * @param lose is first told the last id of the programs that must never be sealed further here
   */
  public void giveUp(Verdict verdict, boolean replayable, long known, LongConsumer lose) {
    List<TwinName> hopeless =
        refusals.keySet().stream()
            .filter(twin -> isHopeless(twin.shard(), verdict, replayable))
            .toList();
    for (TwinName twin : hopeless) {
      Floor floor = requireNonNull(refusals.get(twin));
      if (floor.version() <= known) {
        lose.accept(floor.version());
        trails.of(twin.shard()).add(floor.place());
        reopen(List.of(twin));
      }
    }
  }

  private boolean isHopeless(int shard, Verdict verdict, boolean replayable) {
    List<TwinName> others =
        links.keySet().stream()
            .filter(twin -> twin.shard() == shard && !refusals.containsKey(twin))
            .toList();
    return switch (verdict) {
      case OPEN -> false;
      case TIMED_OUT ->
          replayable
              && others.stream()
                  .allMatch(twin -> silentMillis(shard, twin.node()) > TIMES.silentMillis());
      case NOBODY_HAS_IT -> replayable || others.isEmpty();
    };
  }

  private void reopen(List<TwinName> twins) {
    for (TwinName twin : twins) {
      refusals.remove(twin);
      requireNonNull(links.get(twin)).reopen();
    }
    receiver.moved();
  }

  private final class From implements Inlink.Receiver {
    private final TwinName twin;

    From(TwinName twin) {
      this.twin = twin;
    }

    @Override
    public byte[] have() {
      Out out = trails.of(twin.shard()).write(new Out()).flag(round.isPresent());
      round.ifPresent(out::natural);
      return out.toBytes();
    }

    @Override
    public List<String> speakers() {
      return List.of(twin.node());
    }

    @Override
    public boolean take(byte[] body) {
      return receiver.take(Item.readAll(body));
    }

    @Override
    public void sealed(byte[] claim) {
      var in = new In(claim);
      if (!in.flag()) {
        refused(Floor.read(in));
        return;
      }
      Optional<In> outlook = Optional.of(new In(in.bytes())).filter(In::hasMore);
      refusals.remove(twin);
      heard.set(twin.shard());
      heardTwins.add(twin);
      if (trails.of(twin.shard()).add(Place.read(in))) {
        receiver.moved();
      }
      receiver.sealed(twin.shard(), twin.node(), in, outlook);
    }

    @Override
    public boolean hasRoom() {
      return receiver.hasRoom();
    }

    private void refused(Floor floor) {
      refusals.put(twin, floor);
      refusalsHeard++;
      // It may have got further since it opened the flow, by way of the other twin.
      if (floor.isMetBy(trails.of(twin.shard()))) {
        host.clock().after(0, () -> reopen(refusals.containsKey(twin) ? List.of(twin) : List.of()));
      }
    }
  }
}
