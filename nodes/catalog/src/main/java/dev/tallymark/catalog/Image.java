package dev.tallymark.catalog;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.List;

/**
 * All that a voter keeps for Raft. Whom it voted for is not kept, because a voter that starts never
 * votes in the term that it starts in.
 *
 * @param snapshot the ledger after some entry, or {@link Entry#NONE}
 * @param entries those after the snapshot
 */
record Image(int term, Entry snapshot, List<Entry> entries) {
  record Entry(long index, int term, byte[] bytes) {
    static final Entry NONE = new Entry(0, 0, new byte[0]);

    void write(Out out) {
      out.natural(index).natural(term).bytes(bytes);
    }

    static Entry read(In in) {
      return new Entry(in.natural(), in.index(), in.bytes());
    }
  }

  private static final Comparator<Entry> UP_TO_DATE =
      Comparator.comparingInt(Entry::term).thenComparingLong(Entry::index);

  Entry last() {
    return entries.isEmpty() ? snapshot : entries.getLast();
  }

  /**
   * The higher term, with the log that Raft calls more up to date. That log has every committed
   * entry that the other has.
   */
  Image join(Image other) {
    Image better = UP_TO_DATE.compare(other.last(), last()) > 0 ? other : this;
    return new Image(Math.max(term, other.term), better.snapshot, better.entries);
  }

  /** As much as {@link #join} would take of it, at a voter whose log ends with that entry. */
  Image neededAfter(Entry theirLast) {
    return UP_TO_DATE.compare(last(), theirLast) > 0
        ? this
        : new Image(term, Entry.NONE, List.of());
  }

  void write(Out out) {
    snapshot.write(out.natural(term));
    out.list(entries, Entry::write);
  }

  static Image read(In in) {
    return new Image(in.index(), Entry.read(in), in.list(Entry::read));
  }
}
