package dev.tallymark.storage.key;

import static java.util.Objects.requireNonNull;

import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Out;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches a {@link KeyIndex} for a batch of keys at once, so that their cache misses overlap. It
 * is the scratch memory of one thread.
 */
public final class KeyProbe {
  // How far above the id in a slot the id of a key may be, for a search to find it.
  private static final int BY_ID = 0;
  private static final int BY_HASH = KeyIds.LAST_ORDINAL;

  /** By slot, the id of each key. Of a key that was not found, only the hash is left. */
  private final long[] ids;

  private final long[] states;

  /** In the stems that are wanted, or else in those that were found. */
  private final long[] spans;

  /** A bit for each ordinal that another key with the same hash has. */
  private final int[] takenOrdinals;

  /** The slots that have not been found yet. */
  private final int[] pending;

  private int pendingCount;

  /** Those that may be in the present run, and where the search for each begins there. */
  private final int[] tried;

  private final int[] places;
  private final long[] scratch;
  private final StoredKey stored = new StoredKey();

  // The present search.
  private int spread;
  private long tail;
  private byte @Nullable [] wantedStems;
  private boolean copiesStems;

  private byte[] foundStems = ByteArrays.EMPTY_ARRAY;
  private int foundBytes;
  private @Nullable KeyHash hashOfFound;

  /** It finds the stems of the keys that are being translated. */
  private @Nullable KeyProbe origins;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads that run ahead.
  private long prefetched;

  public KeyProbe(int capacity) {
    ids = new long[capacity];
    states = new long[capacity];
    spans = new long[capacity];
    takenOrdinals = new int[capacity];
    tried = new int[capacity];
    places = new int[capacity];
    scratch = new long[capacity];
    pending = new int[capacity];
  }

  /** Returns the state of a key. {@link #foundId} then has its id. */
  public long find(KeyIndex index, byte[] text) {
    byte[] stem = new byte[text.length + KeyHash.MOST_EXTRA_BYTES];
    long span = index.hash().copyStem(text, Spans.of(0, text.length), stem, 0);
    return find(index, index.hash().firstIdOf(text, 0, text.length), stem, span);
  }

  long find(KeyIndex index, long id, byte[] stems, long span) {
    ids[0] = id;
    spans[0] = span;
    search(index, 1, BY_HASH, stems);
    return states[0];
  }

  public long foundId() {
    return foundId(0);
  }

  public long foundId(int slot) {
    return states[slot] == KeyIds.NO_ROWS ? KeyIds.NONE : ids[slot];
  }

  public long foundState(int slot) {
    return states[slot];
  }

  public long stateOf(KeyIndex index, long id) {
    ids[0] = id;
    search(index, 1, BY_ID, null);
    return states[0];
  }

  /** Finds the texts of keys that have rows, for {@link #writeText}. */
  public void findTexts(KeyIndex index, long[] keys, int count) {
    System.arraycopy(keys, 0, ids, 0, count);
    searchStems(index, count, BY_ID);
    Invariant.check(pendingCount == 0, "the key of every row is indexed");
    hashOfFound = index.hash();
  }

  public void writeText(int slot, Out out) {
    requireNonNull(hashOfFound).writeText(ids[slot], foundStems, spans[slot], out);
  }

  /** Finds some keys by their texts, each in the slot of its place. */
  public void findEach(KeyIndex index, List<byte[]> texts) {
    int room = texts.stream().mapToInt(text -> text.length + KeyHash.MOST_EXTRA_BYTES).sum();
    byte[] stems = new byte[room];
    for (int slot = 0; slot < texts.size(); slot++) {
      byte[] text = texts.get(slot);
      int at = slot == 0 ? 0 : Spans.end(spans[slot - 1]);
      ids[slot] = index.hash().firstIdOf(text, 0, text.length);
      spans[slot] = index.hash().copyStem(text, Spans.of(0, text.length), stems, at);
    }
    search(index, texts.size(), BY_HASH, stems);
  }

  /** Replaces the ids that some keys have in one index by their states in another, or the same. */
  public void translate(KeyIndex from, KeyIndex to, long[] keys, int count) {
    for (int first = 0; first < count; first += ids.length) {
      int size = Math.min(ids.length, count - first);
      System.arraycopy(keys, first, ids, 0, size);
      if (from.equals(to)) {
        search(to, size, BY_ID, null);
      } else {
        searchStems(to, size, BY_HASH);
        compareStems(from, to, keys, first, size);
      }
      System.arraycopy(states, 0, keys, first, size);
    }
  }

  /** Only a key whose hash has been found needs its stem. Nearly always it is the same key. */
  private void compareStems(KeyIndex from, KeyIndex to, long[] keys, int first, int count) {
    KeyProbe own = origins == null ? new KeyProbe(ids.length) : origins;
    origins = own;
    int found = 0;
    for (int slot = 0; slot < count; slot++) {
      pending[found] = slot;
      own.ids[found] = keys[first + slot];
      found += (int) (~states[slot] >>> 63);
    }
    own.findTexts(from, own.ids, found);
    for (int i = 0; i < found; i++) {
      int slot = pending[i];
      if (!Spans.equal(foundStems, spans[slot], own.foundStems, own.spans[i])) {
        states[slot] = new KeyProbe(1).find(to, ids[slot], own.foundStems, own.spans[i]);
      }
    }
  }

  /** Finds the keys of some entries of a {@link KeyOrder} by their stems, one in each slot. */
  void findEntries(KeyIndex index, KeyEntries keys, long[] entries, int first, int count) {
    for (int slot = 0; slot < count; slot++) {
      ids[slot] = KeyOrder.idOf(entries[first + slot]);
      spans[slot] = keys.spans[KeyOrder.placeOf(entries[first + slot])];
    }
    search(index, count, BY_HASH, keys.stems);
  }

  /** Searches only one block for a key, from a place on, in the first slot. */
  void findFrom(KeyIndex index, KeyBlock block, int firstPlace, long id, byte[] stems, long span) {
    spread = BY_HASH;
    tail = index.tail();
    wantedStems = stems;
    ids[0] = id;
    spans[0] = span;
    states[0] = KeyIds.NO_ROWS;
    takenOrdinals[0] = 0;
    confirm(0, block, firstPlace);
    wantedStems = null;
  }

  long idAt(int slot) {
    return ids[slot];
  }

  /** It is whole only if the key was not found. */
  int takenOrdinalsAt(int slot) {
    return takenOrdinals[slot];
  }

  /** Searches, and copies the stem of each key that it finds. */
  private void searchStems(KeyIndex index, int count, int by) {
    foundBytes = 0;
    copiesStems = true;
    search(index, count, by, null);
    copiesStems = false;
  }

  /** Finds keys by their ids or their hashes, and by their stems too if those are given. */
  private void search(KeyIndex index, int count, int by, byte @Nullable [] stems) {
    spread = by;
    tail = index.tail();
    wantedStems = stems;
    long sum = 0;
    for (int slot = 0; slot < count; slot++) {
      ids[slot] &= ~(long) spread;
      sum += index.bufferOf(ids[slot]).touch(ids[slot]);
    }
    prefetched = sum;
    searchBuffers(index, count);
    if (pendingCount == 1) {
      searchRunsFor(pending[0], index);
    } else {
      for (int run = index.runCount() - 1; run >= 0 && pendingCount > 0; run--) {
        searchRun(index.run(run));
      }
    }
    wantedStems = null;
  }

  /** One key alone overlaps its misses in all the directories, though some will be needless. */
  private void searchRunsFor(int slot, KeyIndex index) {
    long id = ids[slot];
    long sum = 0;
    for (int run = 0; run < index.runCount(); run++) {
      sum += index.run(run).touchDirectory(id);
    }
    prefetched += sum;
    for (int run = index.runCount() - 1; run >= 0 && pendingCount > 0; run--) {
      int place = index.run(run).locate(id);
      if (place != KeyBlock.ABSENT) {
        confirm(slot, index.run(run).blockOf(id), place);
        pendingCount = states[slot] == KeyIds.NO_ROWS ? 1 : 0;
      }
    }
  }

  private void searchBuffers(KeyIndex index, int count) {
    pendingCount = 0;
    for (int slot = 0; slot < count; slot++) {
      KeyBuffer buffer = index.bufferOf(ids[slot]);
      int place = buffer.find(ids[slot], spread, tail, wantedStems, spans[slot]);
      takenOrdinals[slot] = ~place;
      if (place < 0) {
        states[slot] = KeyIds.NO_ROWS;
        pending[pendingCount++] = slot;
      } else {
        ids[slot] = buffer.keys.ids[place];
        states[slot] = buffer.keys.states[place];
        if (copiesStems) {
          copyStem(slot, buffer.keys.stems, buffer.keys.spans[place]);
        }
      }
    }
  }

  private void searchRun(KeyRun run) {
    prefetched += run.touchDirectory(ids, pending, pendingCount, scratch);
    for (int i = 0; i < pendingCount; i++) {
      places[i] = run.locate(ids[pending[i]]);
    }
    int count = keepLocated();
    prefetched += run.touchKeys(ids, tried, places, count, scratch);
    for (int i = 0; i < count; i++) {
      confirm(tried[i], run.blockOf(ids[tried[i]]), places[i]);
    }
    int left = 0;
    for (int i = 0; i < pendingCount; i++) {
      pending[left] = pending[i];
      left += (int) (states[pending[i]] >>> 63);
    }
    pendingCount = left;
  }

  /** Returns how many of the pending slots are to be tried. */
  private int keepLocated() {
    int count = 0;
    for (int i = 0; i < pendingCount; i++) {
      int place = places[i];
      tried[count] = pending[i];
      places[count] = place;
      count += ~place >>> 31;
    }
    return count;
  }

  /** An entry whose last row has been dropped is dead, and its id may be another key's by now. */
  private void confirm(int slot, KeyBlock block, int firstPlace) {
    long low = ids[slot];
    for (int place = firstPlace; block.read(place, low, stored); place++) {
      if ((stored.id & ~(long) spread) != low || KeyIds.lastRow(stored.state) < tail) {
        continue;
      }
      if (wantedStems != null || copiesStems) {
        block.readStem(place, stored);
      }
      if (wantedStems == null || hasStem(wantedStems, spans[slot])) {
        ids[slot] = stored.id;
        states[slot] = stored.state;
        if (copiesStems) {
          copyStem(slot, stored.stem, stored.stemSpan());
        }
        return;
      }
      takenOrdinals[slot] |= 1 << (int) (stored.id - low);
    }
  }

  private boolean hasStem(byte[] stems, long span) {
    return Spans.equal(stored.stem, stored.stemSpan(), stems, span);
  }

  private void copyStem(int slot, byte[] stems, long span) {
    int length = Spans.length(span);
    if (foundBytes + length > foundStems.length) {
      foundStems = ByteArrays.grow(foundStems, foundBytes + length);
    }
    Spans.copy(stems, Spans.start(span), foundStems, foundBytes, length);
    spans[slot] = Spans.of(foundBytes, length);
    foundBytes += length;
  }
}
