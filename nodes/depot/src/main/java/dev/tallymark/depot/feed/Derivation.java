package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.token.Blinder;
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

  long bytes() {
    return byShard.stream().flatMap(List::stream).mapToLong(body -> body.length).sum();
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
    private final long program;
    private final List<Integer> numbers;
    private final List<Send> sends;
    private final int[][] blindedColumns;
    private final Blinder blinder;
    private final int shards;
    private final List<List<byte[]>> bodies = new ArrayList<>();
    private final List<Packer> packers = new ArrayList<>();
    private long bytes;

    /** {@code numbers} are those that the stage's sends have in the program's plan. */
    Collector(long program, List<Integer> numbers, Stage stage, Works works) {
      this.program = program;
      this.numbers = numbers;
      sends = stage.sends();
      blindedColumns = Blinder.columnsOf(stage);
      blinder = works.blinder();
      shards = works.shards();
    }

    @Override
    public void accept(int send, Tuple derived) {
      Tuple tuple = blinder.blind(derived, blindedColumns[send]);
      while (packers.size() < shards) {
        var toShard = new ArrayList<byte[]>();
        bodies.add(toShard);
        packers.add(new Packer(toShard::add));
      }
      var item = new Item.Derived(program, 0, numbers.get(send), tuple);
      Planned.route(
          sends.get(send),
          tuple,
          shards,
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
