package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The entries that were last written or read, within a fixed amount of memory. For any thread. */
final class Recent {
  private static final int MAX_ENTRIES = 256;
  private static final long MAX_WEIGHT = 4 << 20;

  /** A big batch and the close before it are asked for in turn, so a few stay at any weight. */
  private static final int MIN_ENTRIES = 2;

  private static final long LARGE_WEIGHT = Runtime.getRuntime().maxMemory() / 32;

  private final LinkedHashMap<Long, Stored> entries = new LinkedHashMap<>(16, 0.75f, true);
  private long weight;
  private long factsRemovedBefore;
  private final long maxWeight;

  Recent() {
    this(MAX_WEIGHT);
  }

  private Recent(long maxWeight) {
    this.maxWeight = maxWeight;
  }

  /** For a reader that goes through the log once. What it kept would only age the heap. */
  static Recent ofLastEntries() {
    return new Recent(0);
  }

  synchronized @Nullable Stored get(long position) {
    return entries.get(position);
  }

  synchronized void put(long position, Stored stored) {
    entries.put(position, stored);
    weight += Entries.weight(stored.entry());
    while (entries.size() > MAX_ENTRIES || (weight > maxWeight && entries.size() > MIN_ENTRIES)) {
      remove(entries.firstEntry().getKey());
    }
  }

  /** An entry is about to be written, which takes several times its weight in a small heap. */
  synchronized void makeRoomFor(Entry entry) {
    if (weight > MAX_WEIGHT && Entries.weight(entry) > LARGE_WEIGHT) {
      clear();
    }
  }

  synchronized void removeFactsBefore(long position) {
    for (long at = Math.max(factsRemovedBefore, position - MAX_ENTRIES); at < position; at++) {
      if (entries.get(at) instanceof Stored stored
          && (stored.entry() instanceof Entry.Facts
              || stored.entry() instanceof Entry.OpenChanges)) {
        remove(at);
      }
    }
    factsRemovedBefore = position;
  }

  synchronized void clear() {
    entries.clear();
    weight = 0;
  }

  synchronized void remove(long position) {
    Stored removed = entries.remove(position);
    if (removed != null) {
      weight -= Entries.weight(removed.entry());
    }
  }
}
