package dev.tallymark.storage.key;

import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches a {@link KeyIndex} for a batch of keys at once, so that their cache misses overlap. It
 * is the scratch memory of one thread.
 */
public final class KeyProbe {
  private static final KeyTable NO_TABLE = new KeyBuffer();

  /** By slot, the id of each key. Of a key that was not found, only the hash is left. */
  private final long[] ids;

  private final long[] states;
  private final long[] spans;
  private final KeyTable[] tables;
  private final long[] buckets;
  private final int[] places;

  /** A bit for each ordinal that another key with the same hash has. */
  private final int[] takenOrdinals;

  /** The slots that have not been found yet. */
  private final int[] pending;

  /** Those that may be in the present run. */
  private final int[] tried;

  private int pendingCount;

  /** Where the texts lie, or null while keys are searched without them. */
  private byte @Nullable [] source;

  /** It finds the texts of the keys that are being translated. */
  private @Nullable KeyProbe origins;

  private byte[] storedText = {};
  private byte[] copiedTexts = {};

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads that run ahead.
  private long prefetched;

  public KeyProbe(int capacity) {
    ids = new long[capacity];
    states = new long[capacity];
    spans = new long[capacity];
    tables = new KeyTable[capacity];
    buckets = new long[capacity];
    places = new int[capacity];
    takenOrdinals = new int[capacity];
    tried = new int[capacity];
    pending = new int[capacity];
  }

  /** Returns the state of a key. {@link #foundId} then has its id. */
  public long find(KeyIndex index, long firstId, byte[] text) {
    ids[0] = firstId;
    spans[0] = Spans.of(0, text.length);
    search(index, 1, KeyIds.LAST_ORDINAL, text);
    return states[0];
  }

  public long foundId() {
    return states[0] == KeyIds.NO_ROWS ? KeyIds.NONE : ids[0];
  }

  public long stateOf(KeyIndex index, long id) {
    ids[0] = id;
    search(index, 1, 0, null);
    return states[0];
  }

  /** Finds the texts of keys that have rows, for {@link #writeText}. */
  public void findTexts(KeyIndex index, long[] keys, int count) {
    System.arraycopy(keys, 0, ids, 0, count);
    search(index, count, 0, null);
    copyTexts(count);
    release(count);
  }

  /** Replaces the first ids of some keys by the states of keys with the same hashes. */
  public void guessStates(KeyIndex index, long[] keys, int count) {
    System.arraycopy(keys, 0, ids, 0, count);
    search(index, count, KeyIds.LAST_ORDINAL, null);
    System.arraycopy(states, 0, keys, 0, count);
    release(count);
  }

  public void writeText(int slot, Out out) {
    out.raw(copiedTexts, Spans.start(spans[slot]), Spans.length(spans[slot]));
  }

  /** Replaces the ids that some keys have in one index by their states in another, or the same. */
  public void translate(KeyIndex from, KeyIndex to, long[] keys, int count) {
    for (int first = 0; first < count; first += ids.length) {
      int size = Math.min(ids.length, count - first);
      System.arraycopy(keys, first, ids, 0, size);
      if (from.equals(to)) {
        search(to, size, 0, null);
      } else {
        search(to, size, KeyIds.LAST_ORDINAL, null);
        compareTexts(from, to, keys, first, size);
      }
      System.arraycopy(states, 0, keys, first, size);
      release(size);
    }
  }

  /** Only a key whose hash has been found needs its text. Nearly always it is the same key. */
  private void compareTexts(KeyIndex from, KeyIndex to, long[] keys, int first, int count) {
    KeyProbe own = origins == null ? new KeyProbe(ids.length) : origins;
    origins = own;
    int found = 0;
    for (int slot = 0; slot < count; slot++) {
      tried[found] = slot;
      own.ids[found] = keys[first + slot];
      found += states[slot] == KeyIds.NO_ROWS ? 0 : 1;
    }
    own.search(from, found, 0, null);
    own.copyTexts(found);
    own.release(found);
    for (int i = 0; i < found; i++) {
      int slot = tried[i];
      long span = own.spans[i];
      if (!hasText(tables[slot], places[slot], own.copiedTexts, span)) {
        byte[] text = Arrays.copyOfRange(own.copiedTexts, Spans.start(span), Spans.end(span));
        states[slot] = new KeyProbe(1).find(to, ids[slot], text);
      }
    }
  }

  /**
   * Makes some rows the last of their keys, in order. Only one thread at a time may add the keys of
   * a partition.
   */
  public void add(KeyIndex index, NewKeys keys) {
    index.makeRoom(keys);
    for (int first = 0; first < keys.size(); first += ids.length) {
      int size = Math.min(ids.length, keys.size() - first);
      System.arraycopy(keys.ids, first, ids, 0, size);
      System.arraycopy(keys.spans, first, spans, 0, size);
      search(index, size, KeyIds.LAST_ORDINAL, keys.texts);
      for (int slot = 0; slot < size; slot++) {
        enter(index, slot, keys.texts, keys.positions[first + slot]);
      }
      System.arraycopy(ids, 0, keys.ids, first, size);
      System.arraycopy(states, 0, keys.earlierStates, first, size);
      release(size);
    }
  }

  /** A probe that is kept must not keep a buffer from being freed. */
  private void release(int count) {
    Arrays.fill(tables, 0, count, NO_TABLE);
    source = null;
  }

  /** It looks in the buffer once more, since an earlier slot may have had the same hash. */
  private void enter(KeyIndex index, int slot, byte[] texts, long position) {
    KeyBuffer buffer = index.bufferOf(ids[slot]);
    long low = KeyIds.firstOf(ids[slot]);
    long high = low + KeyIds.LAST_ORDINAL;
    long bucket = buffer.bucket(low);
    int place = buffer.find(Spans.start(bucket), Spans.end(bucket), low, high);
    for (; place != KeyTable.ABSENT; place = buffer.find(place + 1, Spans.end(bucket), low, high)) {
      if (KeyIds.lastRow(buffer.state(place)) >= index.tail()) {
        if (buffer.hasText(place, texts, spans[slot])) {
          ids[slot] = low + buffer.ordinal(place);
          states[slot] = buffer.state(place);
          break;
        }
        takenOrdinals[slot] |= 1 << buffer.ordinal(place);
      }
    }
    if (states[slot] == KeyIds.NO_ROWS) {
      ids[slot] = low + Integer.numberOfTrailingZeros(~takenOrdinals[slot]);
      Invariant.check(ids[slot] <= high, "few keys have one hash");
    }
    int count = Math.min(index.hotKeyRows(), KeyIds.count(states[slot]) + 1);
    if (place == KeyTable.ABSENT) {
      buffer.put(ids[slot], KeyIds.state(position, count), texts, spans[slot]);
    } else {
      buffer.setState(place, KeyIds.state(position, count));
    }
  }

  /** Finds keys by their ids, or with a spread by their hashes, or with texts by those too. */
  private void search(KeyIndex index, int count, long spread, byte @Nullable [] texts) {
    source = texts;
    pendingCount = count;
    for (int slot = 0; slot < count; slot++) {
      ids[slot] &= ~spread;
      states[slot] = KeyIds.NO_ROWS;
      takenOrdinals[slot] = 0;
      tables[slot] = index.bufferOf(ids[slot]);
      pending[slot] = slot;
      tried[slot] = slot;
    }
    searchTables(count, spread, index.tail());
    for (int run = index.runCount() - 1; run >= 0 && pendingCount > 0; run--) {
      List<KeyBlock> blocks = index.blocksOfRun(run);
      int shift = KeyIds.BITS - Integer.numberOfTrailingZeros(blocks.size());
      int passed = 0;
      for (int i = 0; i < pendingCount; i++) {
        long id = ids[pending[i]];
        tried[passed] = pending[i];
        passed += blocks.get((int) (id >>> shift)).mayHave(id) ? 1 : 0;
      }
      for (int i = 0; i < passed; i++) {
        tables[tried[i]] = blocks.get((int) (ids[tried[i]] >>> shift));
      }
      if (passed > 0) {
        searchTables(passed, spread, index.tail());
      }
    }
  }

  /** Looks for each of the keys that are to be tried in its table. */
  private void searchTables(int count, long spread, long tail) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += tables[tried[i]].touchBucket(ids[tried[i]]);
    }
    for (int i = 0; i < count; i++) {
      buckets[tried[i]] = tables[tried[i]].bucket(ids[tried[i]]);
    }
    for (int i = 0; i < count; i++) {
      sum += tables[tried[i]].touchIds(buckets[tried[i]]);
    }
    int hitCount = 0;
    for (int i = 0; i < count; i++) {
      int slot = tried[i];
      places[slot] = findFrom(Spans.start(buckets[slot]), slot, spread);
      tried[hitCount] = slot;
      hitCount += ~places[slot] >>> 31;
    }
    for (int i = 0; i < hitCount; i++) {
      sum += tables[tried[i]].touchState(places[tried[i]]);
      sum += spread == 0 ? 0 : tables[tried[i]].touchText(places[tried[i]]);
    }
    prefetched = sum;
    for (int i = 0; i < hitCount; i++) {
      confirm(tried[i], spread, tail);
    }
    int before = pendingCount;
    pendingCount = 0;
    for (int i = 0; i < before; i++) {
      pending[pendingCount] = pending[i];
      pendingCount += (int) (states[pending[i]] >>> 63);
    }
  }

  private int findFrom(int place, int slot, long spread) {
    return tables[slot].find(place, Spans.end(buckets[slot]), ids[slot], ids[slot] + spread);
  }

  /** An entry whose last row has been dropped is dead, and its id may be another key's by now. */
  private void confirm(int slot, long spread, long tail) {
    KeyTable table = tables[slot];
    long low = ids[slot];
    for (int at = places[slot]; at != KeyTable.ABSENT; at = findFrom(at + 1, slot, spread)) {
      long state = table.state(at);
      if (KeyIds.lastRow(state) < tail) {
        continue;
      }
      if (source == null || hasText(table, at, source, spans[slot])) {
        ids[slot] = source == null ? low : low + table.ordinal(at);
        states[slot] = state;
        places[slot] = at;
        return;
      }
      takenOrdinals[slot] |= 1 << table.ordinal(at);
    }
  }

  private boolean hasText(KeyTable table, int place, byte[] texts, long span) {
    int length = table.textLength(place);
    if (length > storedText.length) {
      storedText = new byte[length];
    }
    table.readText(place, length, storedText, 0);
    return Spans.equal(storedText, Spans.of(0, length), texts, span);
  }

  private void copyTexts(int count) {
    long sum = 0;
    for (int slot = 0; slot < count; slot++) {
      Invariant.check(states[slot] != KeyIds.NO_ROWS, "the key of every row is indexed");
      sum += tables[slot].touchText(places[slot]);
    }
    prefetched = sum;
    for (int slot = 0, at = 0; slot < count; slot++) {
      int length = tables[slot].textLength(places[slot]);
      if (at + length > copiedTexts.length) {
        copiedTexts = ByteArrays.grow(copiedTexts, at + length);
      }
      tables[slot].readText(places[slot], length, copiedTexts, at);
      spans[slot] = Spans.of(at, length);
      at += length;
    }
  }
}
