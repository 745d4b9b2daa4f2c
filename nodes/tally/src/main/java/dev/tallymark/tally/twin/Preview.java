package dev.tallymark.tally.twin;

import dev.tallymark.engine.Tuple;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.List;

/**
 * What one stage of a program would send on one shard, if the depots that are behind closed as far
 * as the others with no more facts. Nothing in it is final.
 *
 * @param closes by stream number, how far they were taken to close
 * @param complete false if it was cut short by a limit
 */
public record Preview(List<Long> closes, List<Sent> sent, boolean complete) {
  /** {@code awaits} is empty unless the tuple is an answer. */
  public record Sent(Item.Derived item, List<String> awaits) {}

  /**
   * @param closes empty for the first stage, where each shard goes by its own leading depots
   * @param inputs what the earlier stages would have sent to this shard
   */
  public record Question(int stage, List<Long> closes, List<Item.Derived> inputs) {
    public byte[] encode() {
      return new Out()
          .natural(stage)
          .list(closes, (time, out) -> out.signed(time))
          .list(inputs, Preview::write)
          .toBytes();
    }

    public static Question read(In in) {
      return new Question(in.index(), in.list(In::signed), in.list(Preview::readItem));
    }
  }

  public byte[] encode() {
    return new Out()
        .list(closes, (time, out) -> out.signed(time))
        .list(
            sent,
            (one, out) -> {
              write(one.item, out);
              out.list(one.awaits, (depot, o) -> o.text(depot));
            })
        .flag(complete)
        .toBytes();
  }

  public static Preview read(In in) {
    // Nearly all rows await the same depots, and share one list of them.
    var awaits = new HashMap<List<String>, List<String>>();
    return new Preview(
        in.list(In::signed),
        in.list(
            _ -> new Sent(readItem(in), awaits.computeIfAbsent(in.list(In::text), first -> first))),
        in.flag());
  }

  private static void write(Item.Derived item, Out out) {
    item.tuple().write(out.natural(item.program()).natural(item.stage()).natural(item.send()));
  }

  private static Item.Derived readItem(In in) {
    return new Item.Derived(in.natural(), in.index(), in.index(), Tuple.read(in));
  }
}
