package dev.tallymark.depot.feed;

import dev.tallymark.engine.Tuple;
import dev.tallymark.node.link.Item;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What extracts give for one entry of the log, until the twins have taken it. Flows may want
 * different extracts, and each extract is evaluated for the first flow that wants it. Sets of
 * extracts are sets of their {@linkplain SharedExtract#slot slots}.
 */
final class Harvest {
  private static final int BYTES_A_SHARD = 256;
  private static final int BYTES_A_RESULT = 64;

  /** What one extract gives for one shard. If it is heavy, its readers evaluate it alone. */
  record Result(SharedExtract extract, boolean heavy, List<SharedBlock> blocks) {
    List<Tuple> tuples() {
      return blocks.stream()
          .flatMap(block -> Item.readAll(block.items()).stream())
          .flatMap(item -> ((Item.Shared) item).tuples().stream())
          .toList();
    }
  }

  /** An evaluation of some extracts over the entry. It goes on a few facts at a time. */
  final class Pass {
    final BitSet slots;
    final Repeats.Reading reading = new Repeats.Reading(position);
    final Map<SharedExtract, ExtractOutput> outputs = new LinkedHashMap<>();
    int nextFact;

    private Pass(BitSet slots) {
      this.slots = slots;
    }

    ExtractOutput outputOf(SharedExtract extract) {
      return outputs.computeIfAbsent(
          extract, _ -> new ExtractOutput(extract, reading, shards.size()));
    }
  }

  private static final class Shard {
    /** The extracts that have been evaluated. Most gave nothing, and have no result. */
    final BitSet evaluated = new BitSet();

    /** Those that one of the shard's twins has taken. */
    final BitSet takenOnce = new BitSet();

    final List<Result> results = new ArrayList<>();

    void forget(BitSet slots) {
      evaluated.andNot(slots);
      takenOnce.andNot(slots);
      results.removeIf(result -> slots.get(result.extract.slot()));
    }
  }

  private final long position;
  private final List<Shard> shards;
  private long generation;
  private @Nullable Pass pass;

  Harvest(long position, long generation, int shards) {
    this.position = position;
    this.generation = generation;
    this.shards = Stream.generate(Shard::new).limit(shards).toList();
  }

  long position() {
    return position;
  }

  /** It knows nothing of the readers that extracts have gained since this generation. */
  long generation() {
    return generation;
  }

  /** Moves on to a newer generation, without the extracts that have changed. */
  void advance(long newer, BitSet changed) {
    generation = newer;
    shards.forEach(shard -> shard.forget(changed));
    if (pass != null) {
      pass.slots.andNot(changed);
      pass.outputs.keySet().removeIf(extract -> changed.get(extract.slot()));
    }
  }

  /** Drops all other extracts from the pass that is under way. They will get a new one. */
  void confinePass(BitSet kept) {
    if (pass != null) {
      int before = pass.slots.cardinality();
      pass.slots.and(kept);
      if (pass.slots.cardinality() < before) {
        pass.outputs.keySet().removeIf(extract -> !kept.get(extract.slot()));
      }
    }
  }

  /** The pass that has to end before the shard has those extracts, or null if it has them all. */
  @Nullable Pass passFor(int shard, BitSet wanted) {
    var missing = (BitSet) wanted.clone();
    missing.andNot(shards.get(shard).evaluated);
    if (missing.isEmpty()) {
      return null;
    }
    pass = pass == null ? new Pass(missing) : pass;
    return pass;
  }

  void finish(Pass ended) {
    pass = null;
    for (int number = 0; number < shards.size(); number++) {
      Shard shard = shards.get(number);
      for (ExtractOutput output : ended.outputs.values()) {
        List<SharedBlock> blocks = output.finish(number);
        if ((output.isHeavy() || !blocks.isEmpty())
            && !shard.evaluated.get(output.extract().slot())) {
          shard.results.add(new Result(output.extract(), output.isHeavy(), blocks));
        }
      }
      shard.evaluated.or(ended.slots);
    }
  }

  /** Only once there is no {@link #passFor} them. */
  List<Result> results(int shard, BitSet wanted) {
    var some = new ArrayList<Result>();
    for (Result result : shards.get(shard).results) {
      if (wanted.get(result.extract.slot())) {
        some.add(result);
      }
    }
    return some;
  }

  /** A twin has been sent these extracts. What both twins of a shard have had is forgotten. */
  void taken(int number, BitSet slots) {
    Shard shard = shards.get(number);
    var twice = (BitSet) slots.clone();
    twice.and(shard.takenOnce);
    shard.takenOnce.or(slots);
    shard.forget(twice);
  }

  boolean isSpent() {
    return pass == null && shards.stream().allMatch(shard -> shard.evaluated.isEmpty());
  }

  long weight() {
    long bytes = 0;
    for (Shard shard : shards) {
      bytes += BYTES_A_SHARD + shard.evaluated.size() / 4;
      for (Result result : shard.results) {
        bytes += BYTES_A_RESULT;
        for (SharedBlock block : result.blocks) {
          bytes += block.weight();
        }
      }
    }
    return bytes;
  }
}
