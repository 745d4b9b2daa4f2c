package dev.tallymark.tally.exchange;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Link;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The links from every twin of every shard to one receiver, and its place in each one's outbox. */
public final class Inbox {
  public interface Receiver {
    /** False if it cannot use the items yet. */
    boolean take(List<Item> items);

    /** One twin's statement is now true here. Two twins' statements are never merged (I3). */
    void sealed(int shard, String node, In statement);

    boolean hasRoom();
  }

  private record Twin(int shard, String node) {}

  private final Host host;
  private final int target;
  private final Receiver receiver;
  private final Map<Twin, Place> places = new LinkedHashMap<>();
  private final Map<Twin, Inlink> links = new LinkedHashMap<>();

  /** {@code target} is a shard, or {@code Route.ANSWERS}. */
  public Inbox(Host host, int target, Receiver receiver) {
    this.host = host;
    this.target = target;
    this.receiver = receiver;
  }

  /** {@code shards} has each shard's twins. */
  public void listenTo(List<List<String>> shards) {
    var twins = new ArrayList<Twin>();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (String node : shards.get(shard)) {
        twins.add(new Twin(shard, node));
      }
    }
    places.keySet().retainAll(twins);
    Link.keepOnly(
        links, twins, twin -> new Inlink(host, new Route(twin.shard, target), new From(twin)));
  }

  public void receive(int shard, String from, Forward message) {
    if (links.get(new Twin(shard, from)) instanceof Inlink link) {
      link.receive(from, message);
    }
  }

  public void resume() {
    links.values().forEach(Inlink::resume);
  }

  public long silentMillis(int shard, String node) {
    return links.get(new Twin(shard, node)) instanceof Inlink link ? link.silentMillis() : 0;
  }

  /** The places, to be saved together with the state that they describe, or after it (I4). */
  public void write(Out out) {
    out.list(
        places.entrySet(),
        (place, o) ->
            place.getValue().write(o.natural(place.getKey().shard).text(place.getKey().node)));
  }

  /** Before it listens. */
  public void restore(In in) {
    for (int left = in.index(); left > 0; left--) {
      places.put(new Twin(in.index(), in.text()), Place.read(in));
    }
  }

  /** Before it listens: it will ask for everything again. */
  public void rewind() {
    places.clear();
  }

  private final class From implements Inlink.Receiver {
    private final Twin twin;

    From(Twin twin) {
      this.twin = twin;
    }

    @Override
    public byte[] have() {
      return places.getOrDefault(twin, Place.START).write(new Out()).toBytes();
    }

    @Override
    public List<String> speakers() {
      return List.of(twin.node);
    }

    @Override
    public boolean take(byte[] body) {
      return receiver.take(Item.readAll(body));
    }

    @Override
    public void sealed(byte[] claim) {
      var in = new In(claim);
      places.put(twin, Place.read(in));
      receiver.sealed(twin.shard, twin.node, in);
    }

    @Override
    public boolean hasRoom() {
      return receiver.hasRoom();
    }
  }
}
