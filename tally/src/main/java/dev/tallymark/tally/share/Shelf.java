package dev.tallymark.tally.share;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of a broad extract, kept once for all its readers and found by the key of one column.
 * A row stays until it is spent for each of them.
 */
final class Shelf {
  /** In place of a column of times: rows are never spent. */
  static final int FOR_EVER = -1;

  record Kind(long extract, List<Type> types, int key, int time) {}

  final Kind kind;
  final Interest<Way> interest = new Interest<>();
  final Set<Way> ways = new LinkedHashSet<>();
  final Rack rack;
  final Cabinet cabinet;
  private final Index byKey;
  private final RowHeap byTime;
  private final int keyWord;
  private final List<Way> interested = new ArrayList<>();
  private long spentThrough = Time.NEVER;

  // Rows that are never spent go once they are before every reader's `since`.
  private long since = Time.NEVER;
  private long leastStamp = Time.FOR_EVER;
  private int sweptTo = Rows.NONE;

  Shelf(Kind kind, Cabinet cabinet) {
    this.cabinet = cabinet;
    this.kind = kind;
    keyWord = kind.types.size();
    rack = cabinet.rack(kind.types, 1);
    byTime = cabinet.heap(rack);
    byKey = rack.store.index(new int[] {keyWord}, kind.time);
  }

  /** Keeps the tuple, and hands it to those that want its key: all of them, or just one reader. */
  void offer(Tuple tuple, @Nullable Reader only) {
    interested.clear();
    interest.find(put(tuple), interested);
    for (Way way : interested) {
      if (only == null || way.inlet.reader.equals(only)) {
        way.inlet.hand(tuple);
      }
    }
  }

  /** Returns its key. */
  int put(Tuple tuple) {
    int key = Interest.key(tuple.values(), kind.key);

    rack.decode(tuple);
    rack.words[keyWord] = key;
    int row = rack.add(tuple.stamp());
    if (row == Rows.NONE) {
      // The later stamp is good for every `since` that the earlier one is.
      rack.store.update(rack.store.find(rack.words), keyWord, key, tuple.stamp(), Need.NOTHING);
    } else if (kind.time == FOR_EVER) {
      leastStamp = Math.min(leastStamp, tuple.stamp());
    } else {
      byTime.add(rack.words[kind.time], row);
    }
    return key;
  }

  /**
   * The first row of the key that is not spent by that time. The search goes on with {@link #next}.
   */
  int first(long[] search, int key, long spent) {
    search[keyWord] = key;
    return byKey.first(search, kind.time < 0 ? Long.MIN_VALUE : spent);
  }

  int next(long[] search) {
    return byKey.next(search);
  }

  /** Hears how far each reader has come. A newcomer holds on to all that is still here. */
  void reckon() {
    spentThrough = ways.stream().mapToLong(way -> way.spentThrough).min().orElse(Time.NEVER);
    since = ways.stream().mapToLong(way -> way.inlet.reader.since).min().orElse(Time.NEVER);
    interest.shrinkTo(ways.stream().mapToLong(Way::keys).sum());
  }

  void add(Way way) {
    ways.add(way);
    spentThrough = Time.NEVER;
    since = Math.min(since, way.inlet.reader.since);
  }

  /** Looks at so many rows at most, and returns how many of those are left. */
  int trim(int rows) {
    int left = rows;
    for (; left > 0 && spentThrough != Time.NEVER && isSpent(); left--) {
      rack.store.remove(byTime.takeFirst());
    }
    for (; left > 0 && (sweptTo != Rows.NONE || leastStamp < since); left--) {
      leastStamp = sweptTo == Rows.NONE ? Time.FOR_EVER : leastStamp;
      sweptTo = rack.store.rows().after(sweptTo);
      // A row that has been removed stays for a checkpoint that has yet to write it.
      if (sweptTo == Rows.NONE || !rack.store.isPublished(sweptTo)) {
        continue;
      }
      if (rack.store.stamp(sweptTo) < since) {
        rack.store.remove(sweptTo);
      } else {
        leastStamp = Math.min(leastStamp, rack.store.stamp(sweptTo));
      }
    }
    return cabinet.collect(left);
  }

  /** Shares its memory out among those for whom it keeps the most. */
  void charge() {
    long holders = ways.stream().filter(way -> way.spentThrough <= spentThrough).count();
    Share rows = cabinet.weight().among(Math.max(1, holders));
    long keys = Math.max(1, ways.stream().mapToLong(Way::keys).sum());
    for (Way way : ways) {
      var own = new Share((long) ((double) interest.bytes() * way.keys() / keys), 0);
      way.share = way.spentThrough <= spentThrough ? own.plus(rows) : own;
    }
  }

  private boolean isSpent() {
    return byTime.size() > 0 && byTime.earliest() <= spentThrough;
  }
}
