package dev.tallymark.engine.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.storage.row.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The keys that have a row after some time in any of some arrangements, and the rows of those keys.
 * A program that starts then needs no other rows of the history that is still arriving.
 *
 * <p>It is built only as far as it is asked, by whichever program asks first, on any thread. It
 * knows keys by their hashes, so it selects a few other rows too.
 */
final class RecentKeys {
  /** Programs that start up to this much later share one. */
  private static final long SHARED_MILLIS = 180_000;

  private static final int MOST_PER_CONTEXT = 64;
  private static final int BATCHES_A_STEP = 16;
  private static final int SKIPS_A_BATCH = 16;
  private static final int KEYS_PER_WATCHED_KEY = 8;

  /** A segment's rows are not listed if more than one in so many has a recent key. */
  private static final int DENSEST_LISTED = 8;

  private static final int KEY_BYTES = 8;
  private static final int LIST_BYTES = 96;

  /** The rows with recent keys among the first rows of one segment. */
  private static final class Listed {
    final IntArrayList rows = new IntArrayList(0);
    int covered;
    boolean isDense;
  }

  private static final class Source {
    final Long2ObjectOpenHashMap<Listed> bySegment = new Long2ObjectOpenHashMap<>(0);

    /** The set has the recent keys of the rows before this position. */
    long noted;
  }

  private final List<Arrangement> arrangements;
  private final List<Source> sources;
  private final long after;
  private final int mostKeys;
  private final IntOpenHashSet hashes = new IntOpenHashSet(0);
  private long listBytes;
  private int members;

  /** Each member's share. Weighing a program must not wait for the lock. */
  private volatile long bytes;

  private RecentKeys(List<Arrangement> arrangements, long after) {
    this.arrangements = arrangements;
    this.after = after;
    sources = Stream.generate(Source::new).limit(arrangements.size()).toList();
    mostKeys = KEYS_PER_WATCHED_KEY * arrangements.getFirst().context().limits.watchedKeys();
  }

  /** The caller must {@link #leave} it. Empty if there are too many already. */
  static Optional<RecentKeys> join(Stream<Arrangement> read, long after) {
    List<Arrangement> wanted =
        read.distinct().sorted(Comparator.comparingLong(Arrangement::serial)).toList();
    List<RecentKeys> all = wanted.getFirst().context().recentKeys;
    synchronized (all) {
      Optional<RecentKeys> found = all.stream().filter(one -> one.serves(wanted, after)).findAny();
      if (found.isEmpty() && all.size() < MOST_PER_CONTEXT) {
        all.add(new RecentKeys(wanted, after));
        found = Optional.of(all.getLast());
      }
      found.ifPresent(one -> one.countMembers(1));
      return found;
    }
  }

  private boolean serves(List<Arrangement> wanted, long time) {
    return arrangements.equals(wanted)
        && after <= time
        && time <= Saturating.add(after, SHARED_MILLIS);
  }

  void leave() {
    List<RecentKeys> all = arrangements.getFirst().context().recentKeys;
    synchronized (all) {
      if (countMembers(-1) == 0) {
        all.remove(this);
      }
    }
  }

  private synchronized int countMembers(int more) {
    members += more;
    weigh();
    return members;
  }

  long bytes() {
    return bytes;
  }

  private void weigh() {
    bytes = ((long) KEY_BYTES * hashes.size() + listBytes) / Math.max(1, members);
  }

  /**
   * Fills the batch with those rows of a range in one segment whose keys had a recent row when they
   * came, and returns how far it has looked. That is no further while it takes note of new keys.
   * Empty if it cannot rule out enough of the rows.
   */
  synchronized OptionalLong select(Arrangement rows, RowBatch batch, long from, long to) {
    if (hashes.size() > mostKeys) {
      return OptionalLong.empty();
    }
    Segment segment = rows.segmentAt(from);
    Listed listed =
        sources
            .get(arrangements.indexOf(rows))
            .bySegment
            .computeIfAbsent(segment.start(), _ -> new Listed());
    if (!listed.isDense && segment.start() + listed.covered < to) {
      if (!noteNewKeys(batch)) {
        batch.selectFirst(0);
        return OptionalLong.of(from);
      }
      list(rows, segment, listed, batch);
      weigh();
    }
    return listed.isDense
        ? OptionalLong.empty()
        : OptionalLong.of(batch.selectListed(segment.start(), listed.rows, from, to));
  }

  /** Takes a short step, and says whether the set now has every recent key. */
  private boolean noteNewKeys(RowBatch batch) {
    int left = BATCHES_A_STEP * SKIPS_A_BATCH;
    for (int i = 0; i < sources.size(); i++) {
      Arrangement rows = arrangements.get(i);
      Source source = sources.get(i);
      for (source.noted = Math.max(source.noted, rows.tail()); source.noted < rows.head(); left--) {
        if (left <= 0) {
          return false;
        }
        Segment segment = rows.segmentAt(source.noted);
        int row = rows.rowOf(source.noted);
        if (segment.latest() <= after || row >= segment.size()) {
          source.noted = Math.min(rows.head(), rows.segmentEnd(source.noted));
        } else {
          source.noted += note(rows, segment, row, batch);
          left -= SKIPS_A_BATCH;
        }
      }
    }
    return true;
  }

  /** Returns how many rows it has read. */
  private int note(Arrangement rows, Segment segment, int first, RowBatch batch) {
    int count = Math.min(batch.positions.length, segment.size() - first);
    long[] clocks = batch.vector(0);
    long[] keys = batch.vector(1);
    segment.read(rows.clockColumn(), first, first + count, clocks);
    int recent = 0;
    for (int i = 0; i < count; i++) {
      keys[recent] = (long) first + i;
      recent += clocks[i] > after ? 1 : 0;
    }
    segment.gather(rows.keyColumn(), keys, recent);
    for (int i = 0; i < recent; i++) {
      hashes.add((int) Arrangement.hashOfKey(keys[i]));
    }
    batch.work += recent + count / RowBatch.VALUES_PER_FUEL;
    return count;
  }

  private void list(Arrangement rows, Segment segment, Listed listed, RowBatch batch) {
    listBytes += (listed.covered == 0 ? LIST_BYTES : 0) - (long) Integer.BYTES * listed.rows.size();
    long[] keys = batch.vector(0);
    int most = Math.max(keys.length, segment.size() / DENSEST_LISTED);
    while (listed.covered < segment.size() && !listed.isDense) {
      int count = Math.min(keys.length, segment.size() - listed.covered);
      segment.read(rows.keyColumn(), listed.covered, listed.covered + count, keys);
      for (int i = 0; i < count; i++) {
        if (hashes.contains((int) Arrangement.hashOfKey(keys[i]))) {
          listed.rows.add(listed.covered + i);
        }
      }
      listed.covered += count;
      listed.isDense = listed.rows.size() > most;
      batch.work += count;
    }
    if (listed.isDense) {
      listed.rows.clear();
    }
    listed.rows.trim();
    listBytes += (long) Integer.BYTES * listed.rows.size();
  }
}
