package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * One division of the keys into shards. A plan is made for one generation, and runs in no other.
 *
 * @param id the version of the catalog that began it
 * @param count of its shards. It is 0 for the founding one, since stored runs do not have it.
 */
public record Generation(long id, int count) {
  public static final Generation FOUNDING = new Generation(0, 0);

  /** Every depot has a flow to each twin of each of them. */
  public static final int MOST_SHARDS = 256;

  /** A tally node has three threads for each shard of the fleet. */
  public static final int MOST_SHARDS_A_TALLY = 16;

  public boolean isFounding() {
    return id == 0;
  }

  public int shards(Genesis genesis) {
    return isFounding() ? genesis.fleet().shards().size() : count;
  }

  public Lane lane(Priority priority) {
    return new Lane(priority, this);
  }

  /** From the highest priority to the lowest. */
  public List<Lane> lanes() {
    return Priority.BY_PRIORITY.stream().map(this::lane).toList();
  }

  public Out write(Out out) {
    return out.natural(id).natural(count);
  }

  public static Generation read(In in) {
    var read = new Generation(in.natural(), in.index());
    if (read.count > MOST_SHARDS || read.isFounding() != (read.count == 0)) {
      throw new In.Malformed("not a generation of shards");
    }
    return read;
  }
}
