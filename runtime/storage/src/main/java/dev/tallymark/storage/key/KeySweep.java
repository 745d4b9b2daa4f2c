package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Block;
import java.util.Arrays;

/**
 * Searches the runs of an index for keys that lie close together, a block at a time. It is the
 * scratch memory of one thread.
 *
 * <p>Each step is a short loop over all the keys of a block, with no branch that depends on a key,
 * since such branches cost more than the cache misses. It leaves long stems, and keys whose hash
 * another has too, to a {@link KeyProbe}.
 */
final class KeySweep {
  /** What is copied for so many keys stays in the first cache. */
  private static final int MOST_AT_ONCE = 512;

  private static final long FOUND = -1;

  private final KeyIndex index;
  private final KeyEntries keys;
  private final KeyProbe probe;
  private final JoinResults results;

  /** Entries of a {@link KeyOrder}, which ascend. Those that have been found soon leave. */
  private long[] pending = {};

  private final long[] words = new long[MOST_AT_ONCE];

  // The candidates of one block: each one's index among the pending, its place in the block, and
  // where the copy of that record begins.
  private final int[] tried = new int[MOST_AT_ONCE];
  private final int[] places = new int[MOST_AT_ONCE];
  private final int[] starts = new int[MOST_AT_ONCE];

  /** The candidates whose records have their hash, and those that must try the next. */
  private final int[] likely = new int[MOST_AT_ONCE];

  private final int[] early = new int[MOST_AT_ONCE];
  private int earlyCount;

  private final int[] lines = new int[2 * MOST_AT_ONCE];
  private final byte[] records = new byte[(MOST_AT_ONCE + 1) * Block.MOST_EXTRA_BYTES];

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads that run ahead.
  private long prefetched;

  KeySweep(KeyIndex index, KeyEntries keys, KeyProbe probe, JoinResults results) {
    this.index = index;
    this.keys = keys;
    this.probe = probe;
    this.results = results;
  }

  /** It overwrites the entries. The index's buffers must be empty. */
  void find(long[] entries, int count) {
    pending = entries;
    for (int run = index.runCount() - 1, left = count; run >= 0 && left > 0; run--) {
      searchRun(index.run(run), left);
      left = dropFound(left);
    }
  }

  private void searchRun(KeyRun run, int count) {
    for (int from = 0, to; from < count; from = to) {
      long id = KeyOrder.idOf(pending[from]);
      long last = KeyOrder.lastEntryOf(run.lastIdOfBlock(id));
      to = ~Arrays.binarySearch(pending, from, Math.min(count, from + MOST_AT_ONCE), last);
      if (run.blockOf(id) instanceof RecordBlock block && block.hasShortRecords()) {
        searchRecords(block, keepCandidates(run, block.layout(), from, to));
      } else {
        searchOneByOne(run, run.blockOf(id), from, to);
      }
    }
  }

  /** For long records, and for those of store format 6. Their misses still overlap. */
  private void searchOneByOne(KeyRun run, KeyBlock block, int from, int to) {
    int count =
        block instanceof RecordBlock own
            ? keepCandidates(run, own.layout(), from, to)
            : keepLocated(block, from, to);
    prefetched += run.touchKeys(block, places, count, words);
    for (int i = 0; i < count; i++) {
      searchFrom(block, places[i], tried[i]);
    }
  }

  private int keepLocated(KeyBlock block, int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      tried[count] = i;
      places[count] = block.locate(KeyOrder.idOf(pending[i]));
      count += places[count] == KeyBlock.ABSENT ? 0 : 1;
    }
    return count;
  }

  /** Lists the keys that pass the directory, and returns how many. */
  private int keepCandidates(KeyRun run, RecordLayout layout, int from, int to) {
    run.readWords(pending, from, to, words, lines);
    int rangeBits = layout.rangeBits();
    int size = layout.size();
    int count = 0;
    for (int i = from; i < to; i++) {
      tried[count] = i;
      count += Directory.passes(words[i - from], KeyOrder.idOf(pending[i]), rangeBits, size);
    }
    for (int i = 0; i < count; i++) {
      long id = KeyOrder.idOf(pending[tried[i]]);
      places[i] = Directory.locate(words[tried[i] - from], id, rangeBits, size);
    }
    return count;
  }

  private void searchRecords(RecordBlock block, int candidates) {
    for (int count = candidates; count > 0; count = earlyCount) {
      prefetched += block.copyEach(places, count, lines, records, starts);
      compareStems(block, compareIds(block.layout(), count));
      for (int i = 0; i < earlyCount; i++) {
        tried[i] = tried[early[i]];
        places[i] = places[early[i]] + 1;
      }
    }
  }

  /** Sorts the candidates by the ids at their place and the next. Returns how many are likely. */
  private int compareIds(RecordLayout layout, int count) {
    int width = layout.recordBytes();
    int likelyCount = 0;
    int goingOn = 0;
    for (int i = 0; i < count; i++) {
      long wanted = KeyOrder.idOf(pending[tried[i]]);
      long first = layout.id(records, starts[i], layout.floorOf(wanted));
      likely[likelyCount] = i;
      likelyCount += (int) (((KeyIds.firstOf(first) ^ wanted) - 1) >>> 63);
      // Only the signs of these count.
      long hasNext = places[i] + 1L - layout.size();
      long isNextTooHigh = wanted - KeyIds.firstOf(layout.id(records, starts[i] + width, first));
      early[goingOn] = i;
      goingOn += (int) (((first - wanted) & hasNext & ~isNextTooHigh) >>> 63);
    }
    earlyCount = goingOn;
    return likelyCount;
  }

  private void compareStems(RecordBlock block, int count) {
    RecordLayout layout = block.layout();
    long tail = index.tail();
    for (int i = 0; i < count; i++) {
      int candidate = likely[i];
      int at = starts[candidate];
      long entry = pending[tried[candidate]];
      int place = KeyOrder.placeOf(entry);
      long state = layout.state(records, at);
      if (KeyIds.lastRow(state) >= tail
          && block.hasInlineStem(records, at, keys.stems, keys.spans[place])) {
        results.found(place, layout.id(records, at, KeyOrder.idOf(entry)), state);
        pending[tried[candidate]] = FOUND;
      } else {
        searchFrom(block, places[candidate], tried[candidate]);
      }
    }
  }

  private void searchFrom(KeyBlock block, int firstPlace, int among) {
    int place = KeyOrder.placeOf(pending[among]);
    probe.findFrom(index, block, firstPlace, keys.ids[place], keys.stems, keys.spans[place]);
    if (results.take(place, probe, 0)) {
      pending[among] = FOUND;
    }
  }

  private int dropFound(int count) {
    long[] entries = pending;
    int left = 0;
    for (int i = 0; i < count; i++) {
      long entry = entries[i];
      entries[left] = entry;
      left += (int) (~entry >>> 63);
    }
    return left;
  }
}
