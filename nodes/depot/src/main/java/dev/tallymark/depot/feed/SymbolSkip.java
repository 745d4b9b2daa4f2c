package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.lookup.FactSelector;
import dev.tallymark.depot.lookup.EntryFinder;
import dev.tallymark.depot.lookup.EntryFinder.Condition;
import dev.tallymark.depot.lookup.EntryFinder.Facts;
import dev.tallymark.depot.lookup.EntryFinder.Found;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.Clock;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a pass that wants only rare symbols, such as one parcel, leave out the entries that lack
 * them. It never waits for the index: whatever that has not vouched for is read.
 */
final class SymbolSkip {
  /** So many entries between two wanted ones are quicker to read than to leave out. */
  private static final int SHORT_GAP = 4;

  private @Nullable Found found;

  /** Asks for the facts that pass any of the guards. The reply comes on the clock's thread. */
  void ask(List<Guard> guards, Schema schema, EntryFinder finder, Clock clock) {
    List<Facts> wanted =
        guards.stream()
            .flatMap(guard -> guard.alternatives().stream())
            .map(one -> indexedPartOf(one, schema))
            .toList();
    if (wanted.stream().noneMatch(one -> one.conditions().isEmpty())) {
      finder.find(wanted, reply -> clock.after(0, () -> found = reply));
    }
  }

  /** The first entry from this one on that has to be read. */
  long next(long position) {
    if (found == null || position < found.start() || position >= found.end()) {
      return position;
    }
    LongIterator later = found.positions().iterator(position - 1);
    return later.hasNext() ? later.nextLong() : found.end();
  }

  /** Where a reading that begins with this entry should end, at the limit or before. */
  long endOfRun(long position, long limit) {
    long end = position + 1;
    while (end < limit && next(end) - end <= SHORT_GAP) {
      end = next(end) + 1;
    }
    return Math.min(end, limit);
  }

  /** What is skipped shows in the timing of seals, so it must not depend on a private value. */
  private static Facts indexedPartOf(Guard.Alternative wanted, Schema schema) {
    int[] indexed = FactSelector.indexedColumns(schema, schema.streams().get(wanted.stream()));
    return new Facts(
        wanted.stream(),
        wanted.conditions().stream()
            .filter(among -> Arrays.binarySearch(indexed, among.column()) >= 0)
            .map(among -> new Condition(among.column(), LongList.of(among.hashes())))
            .toList());
  }
}
