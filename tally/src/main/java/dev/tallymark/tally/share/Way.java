package dev.tallymark.tally.share;

import dev.tallymark.analyzer.share.Lag;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.Optional;

/**
 * One reader's use of one shelf. Each row of a key that it wants has been handed over, or the key
 * is in the queue.
 */
final class Way {
  final Inlet inlet;
  final Shelf shelf;

  /** The column of the reader's table. */
  final int column;

  /** No row up to this time can meet anything that the reader has yet to be given. */
  long spentThrough = Time.NEVER;

  Share share = Share.NONE;

  private final Optional<Lag> lag;
  private final IntArrayFIFOQueue newKeys = new IntArrayFIFOQueue(2);
  private final long[] search;
  private boolean searching;
  private int tag;
  private int tagBefore;
  private long keys;

  // Once it is given up: the last row that has been handed over.
  private boolean emptying;
  private int emptiedTo = Rows.NONE;

  Way(Inlet inlet, int column, Optional<Lag> lag, Shelf shelf) {
    this.inlet = inlet;
    this.column = column;
    this.lag = lag;
    this.shelf = shelf;
    search = new long[shelf.rack.words.length];
    tag = shelf.interest.newTag(this);
    tagBefore = tag;
    shelf.add(this);
  }

  /** Says whether it is new. */
  boolean want(int key) {
    Interest.Was was = shelf.interest.add(key, tag, tagBefore);
    keys += was == Interest.Was.HELD ? 0 : 1;
    if (was == Interest.Was.NEW) {
      newKeys.enqueue(key);
    }
    return was == Interest.Was.NEW;
  }

  /** Keeps just the keys that are wanted again before {@link #endSweep}. */
  void startSweep() {
    if (tag == tagBefore) {
      tag = shelf.interest.newTag(this);
      keys = 0;
    }
  }

  void endSweep() {
    shelf.interest.cancel(tagBefore);
    tagBefore = tag;
  }

  long keys() {
    return keys;
  }

  /** The reader no longer filters this way, so it is owed every row that it may have missed. */
  void empty() {
    wantNothing();
    emptying = true;
  }

  boolean isEmptying() {
    return emptying;
  }

  /**
   * Hands over so many rows at most, and returns how many of those are left; none if it owes more.
   */
  int work(int rows) {
    int left = rows;
    for (; left > 0 && emptying; left--) {
      emptiedTo = inlet.door.shut ? Rows.NONE : shelf.rack.store.rows().after(emptiedTo);
      if (emptiedTo == Rows.NONE) {
        return left;
      }
      inlet.hand(shelf.rack.tuple(emptiedTo));
    }
    for (; left > 0 && (searching || !newKeys.isEmpty()); left--) {
      int row =
          searching ? shelf.next(search) : shelf.first(search, newKeys.dequeueInt(), spentThrough);
      searching = row != Rows.NONE;
      if (searching) {
        inlet.hand(shelf.rack.tuple(row));
      }
    }
    return left;
  }

  /** The reader owes nothing, and has been given all that follows from the cut. */
  void pass(Cut cut, Schema schema) {
    lag.ifPresent(known -> spentThrough = Math.max(spentThrough, through(known, cut, schema)));
  }

  void close() {
    wantNothing();
    shelf.ways.remove(this);
  }

  private void wantNothing() {
    shelf.interest.cancel(tag);
    shelf.interest.cancel(tagBefore);
    keys = 0;
  }

  /** Rows up to this time have their waits met. */
  static long through(Lag lag, Cut cut, Schema schema) {
    long least = Time.FOR_EVER;
    for (Lag.Part part : lag.parts()) {
      long closed =
          part.stream().isPresent()
              ? cut.through(schema.streamNumber(part.stream().get()))
              : cut.ticksKnownThrough();
      least = Math.min(least, before(closed, part.millis()));
    }
    return least;
  }

  /** The ends of time stay where they are, and nothing wraps around. */
  static long before(long time, long millis) {
    long earlier = time - millis;
    if (time == Time.NEVER || time == Time.FOR_EVER) {
      return time;
    }
    return millis > 0 ? (earlier < time ? earlier : Time.NEVER) : Math.max(time, earlier);
  }
}
