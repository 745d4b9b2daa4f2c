package dev.tallymark.depot.feed;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Packer;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;

/** What one program derives from one entry of the log: for each shard, bodies of items. */
record Derivation(List<List<byte[]>> byShard) {
  static final Derivation NOTHING = new Derivation(List.of());

  List<byte[]> toShard(int shard) {
    return byShard.isEmpty() ? List.of() : byShard.get(shard);
  }

  byte[] encode() {
    return new Out()
        .list(byShard, (bodies, out) -> out.list(bodies, (body, o) -> o.bytes(body)))
        .toBytes();
  }

  static Derivation decode(byte[] bytes) {
    return new Derivation(new In(bytes).list(in -> in.list(In::bytes)));
  }

  /** Gathers what a depot's engine sends. */
  static final class Collector implements Engine.Sink {
    private final Planned planned;
    private final List<List<byte[]>> bodies = new ArrayList<>();
    private final List<Packer> packers = new ArrayList<>();
    private long bytes;

    Collector(Planned planned) {
      this.planned = planned;
    }

    @Override
    public void accept(int send, Tuple tuple) {
      while (packers.size() < planned.genesis().fleet().shards().size()) {
        var toShard = new ArrayList<byte[]>();
        bodies.add(toShard);
        packers.add(new Packer(toShard::add));
      }
      var item = new Item.Derived(planned.id(), 0, send, tuple);
      planned.route(
          planned.send(0, send),
          tuple,
          shard -> {
            packers.get(shard).add(item);
            bytes += tuple.values().length + Long.BYTES;
          });
    }

    /** About how much it holds. */
    long bytes() {
      return bytes;
    }

    Derivation take() {
      packers.forEach(Packer::flush);
      Derivation taken = bodies.isEmpty() ? NOTHING : new Derivation(List.copyOf(bodies));
      bodies.clear();
      packers.clear();
      bytes = 0;
      return taken;
    }
  }
}
