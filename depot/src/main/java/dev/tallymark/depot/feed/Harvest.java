package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Packer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What extracts give for one entry of the log. It is gathered a few facts at a time. */
final class Harvest {
  /** So that no item is large, whatever the entry. */
  private static final int TUPLES_AN_ITEM = 128;

  private static final int TUPLE_BYTES = 56;
  private static final int SHEAF_BYTES = 128;

  private final Repeats.Reading reading;
  private final long generation;
  private final int shards;
  private final Map<SharedExtract, Sheaf> sheaves = new LinkedHashMap<>();
  private final List<List<Sheaf>> byShard = new ArrayList<>();
  private final List<SharedExtract> heavy = new ArrayList<>(0);
  private int gathered;
  private long bytes;

  Harvest(long position, long generation, int shards) {
    reading = new Repeats.Reading(position);
    this.generation = generation;
    this.shards = shards;
    for (int shard = 0; shard < shards; shard++) {
      byShard.add(new ArrayList<>());
    }
  }

  /** A harvest knows nothing of the programs that came after it was begun. */
  boolean isFor(long position, long currentGeneration) {
    return reading.position() == position && generation == currentGeneration;
  }

  /** How many of the entry's facts it has. */
  int gathered() {
    return gathered;
  }

  void nextFact() {
    gathered++;
  }

  /** The extracts that their readers have to evaluate for themselves. */
  List<SharedExtract> heavy() {
    return heavy;
  }

  List<Sheaf> toShard(int shard) {
    return byShard.get(shard);
  }

  Collection<Sheaf> sheaves() {
    return sheaves.values();
  }

  long bytes() {
    return bytes;
  }

  Sheaf sheafOf(SharedExtract extract) {
    return sheaves.computeIfAbsent(extract, Sheaf::new);
  }

  /** What one extract gives. */
  final class Sheaf {
    private final SharedExtract extract;
    private @Nullable List<@Nullable List<Tuple>> tuples;
    private boolean givenUp;
    private long undefined;

    private Sheaf(SharedExtract extract) {
      this.extract = extract;
      bytes += SHEAF_BYTES;
      if (!extract.isWorthTrying()) {
        giveUp();
      }
    }

    SharedExtract extract() {
      return extract;
    }

    Repeats.Reading reading() {
      return reading;
    }

    boolean isOf(Harvest harvest) {
      return harvest.equals(Harvest.this);
    }

    boolean isHeavy() {
      return givenUp;
    }

    void giveUp() {
      givenUp = true;
      tuples = null;
      heavy.add(extract);
    }

    void countUndefined(long results) {
      undefined += results;
    }

    long undefined() {
      return undefined;
    }

    void add(Send send, Tuple tuple) {
      bytes += TUPLE_BYTES + tuple.values().length;
      if (send instanceof Send.ByKey byKey) {
        add(Values.shardOf(tuple.values(), byKey, shards), tuple);
      } else {
        IntStream.range(0, shards).forEach(shard -> add(shard, tuple));
      }
    }

    List<Tuple> tuples(int shard) {
      return tuples != null && tuples.get(shard) instanceof List<Tuple> some ? some : List.of();
    }

    /** For all the readers at once. */
    void share(int shard, Packer packer) {
      List<Tuple> all = tuples(shard);
      for (int from = 0; from < all.size(); from += TUPLES_AN_ITEM) {
        int to = Math.min(all.size(), from + TUPLES_AN_ITEM);
        packer.add(new Item.Shared(extract.form().id(), all.subList(from, to)));
      }
    }

    private void add(int shard, Tuple tuple) {
      if (tuples == null) {
        tuples = new ArrayList<>(Collections.nCopies(shards, null));
      }
      List<Tuple> some = tuples.get(shard);
      if (some == null) {
        some = new ArrayList<>();
        tuples.set(shard, some);
        byShard.get(shard).add(this);
      }
      some.add(tuple);
    }
  }
}
