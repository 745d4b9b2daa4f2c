package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Packer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects what one extract gives for one entry of the log or a few, and encodes it for each shard.
 */
final class ExtractOutput {
  /** So that no item is large, whatever the entry. */
  private static final int TUPLES_AN_ITEM = 128;

  private final class ToShard {
    final List<SharedBlock> blocks = new ArrayList<>(1);
    final Packer packer = new Packer(this::endBlock);
    final List<Tuple> tuples = new ArrayList<>();
    int tuplesInBlock;

    void endBlock(byte[] items) {
      blocks.add(new SharedBlock(items, extract.form().id(), tuplesInBlock));
      tuplesInBlock = 0;
    }

    void add(Tuple tuple) {
      tuples.add(tuple);
      if (tuples.size() == TUPLES_AN_ITEM) {
        endItem();
      }
    }

    void endItem() {
      if (!tuples.isEmpty()) {
        tuplesInBlock += tuples.size();
        packer.add(new Item.Shared(extract.form().id(), tuples));
        tuples.clear();
      }
    }
  }

  private final SharedExtract extract;
  private final @Nullable ToShard[] byShard;
  private Repeats.Reading reading;
  private boolean givenUp;
  private long undefined;

  ExtractOutput(SharedExtract extract, Repeats.Reading reading, int shards) {
    this.extract = extract;
    this.reading = reading;
    byShard = new ToShard[shards];
    givenUp = !extract.isWorthTrying();
  }

  SharedExtract extract() {
    return extract;
  }

  Repeats.Reading reading() {
    return reading;
  }

  /** What it is given from now on follows from this entry. */
  void continueWith(Repeats.Reading entry) {
    reading = entry;
  }

  /** Whether the extract's readers have to evaluate this entry for themselves. */
  boolean isHeavy() {
    return givenUp;
  }

  void giveUp() {
    givenUp = true;
  }

  void countUndefined(long results) {
    undefined += results;
  }

  long undefined() {
    return undefined;
  }

  /** Counts from zero again. Null if there were none. */
  @Nullable Long takeUndefined() {
    long count = undefined;
    undefined = 0;
    return count == 0 ? null : count;
  }

  void add(Send send, Tuple tuple) {
    if (send instanceof Send.ByKey byKey) {
      to(Values.shardOf(tuple.values(), byKey, byShard.length)).add(tuple);
    } else {
      for (int shard = 0; shard < byShard.length; shard++) {
        to(shard).add(tuple);
      }
    }
  }

  /** Blocks of {@link Item.Shared}, once the whole entry has been evaluated. */
  List<SharedBlock> finish(int shard) {
    if (givenUp || !(byShard[shard] instanceof ToShard some)) {
      return List.of();
    }
    some.endItem();
    some.packer.flush();
    return some.blocks;
  }

  private ToShard to(int shard) {
    ToShard some = byShard[shard];
    if (some == null) {
      some = new ToShard();
      byShard[shard] = some;
    }
    return some;
  }
}
