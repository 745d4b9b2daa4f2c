package dev.tallymark.engine.arrange;

import dev.tallymark.seal.Out;

/**
 * Numbers the symbols that arranged rows have outside their keys. All the arrangements of a twin
 * share one dictionary, so two symbols are equal exactly when their numbers are. A symbol is
 * forgotten when nothing refers to it.
 */
public final class ValueDictionary {
  private static final int POPULAR_SLOTS = 1 << 12;
  private static final int POPULAR_REFERENCES = 256;

  /**
   * The low half of a hash and then an id, for symbols that many rows have. Among millions of rare
   * symbols, each search for one of them would miss the processor's caches.
   */
  private final long[] popular = new long[POPULAR_SLOTS];

  private final long seed;
  private final SpillPages disk;
  private final SymbolTable symbols;
  private long serials;

  /** The seed of the hash functions has no effect on any result. */
  public ValueDictionary(long seed, SpillPages disk) {
    this.seed = seed;
    this.disk = disk;
    symbols = new SymbolTable(seed, disk);
  }

  public int size() {
    return symbols.size();
  }

  public long heapBytes() {
    return symbols.heapBytes();
  }

  public long diskBytes() {
    return symbols.diskBytes();
  }

  public void spillLongStrings() {
    symbols.spillLongStrings();
  }

  /** Moves some symbols that no new row has had for long to the disk, and says whether it could. */
  public boolean spillOne() {
    return symbols.spillColdPage();
  }

  /** Gives back its pages. It may not be used again. */
  public void abandon() {
    symbols.abandon();
  }

  SpillPages disk() {
    return disk;
  }

  /** Numbers the arrangements that use it. */
  long nextSerial() {
    return serials++;
  }

  long seed() {
    return seed;
  }

  /** Counts one more reference to an encoded value, and returns its number. */
  int retain(byte[] encoded, int from, int length) {
    return retain(hash(encoded, from, length), encoded, from, length);
  }

  int retain(long hash, byte[] encoded, int from, int length) {
    int id = (int) popular[slotOf(hash)];
    // A symbol that has been forgotten stays in its entry, with no references.
    if (!isPopular(hash) || symbols.word(id) == 0 || !symbols.matches(id, encoded, from, length)) {
      id = symbols.intern(hash, encoded, from, length);
      if (symbols.word(id) >= POPULAR_REFERENCES) {
        popular[slotOf(hash)] = hash << Integer.SIZE | id;
      }
    }
    retain(id);
    return id;
  }

  long hash(byte[] encoded, int from, int length) {
    return symbols.hash(encoded, from, length);
  }

  boolean isPopular(long hash) {
    long slot = popular[slotOf(hash)];
    return slot != 0 && (int) (slot >>> Integer.SIZE) == (int) hash;
  }

  /** See {@link SymbolTable#prefetch}. */
  void prefetch(long[] hashes, int count, int[] ids) {
    symbols.prefetch(hashes, count, ids);
  }

  void retain(int id) {
    symbols.setWord(id, symbols.word(id) + 1);
  }

  void release(int id) {
    symbols.setWord(id, symbols.word(id) - 1);
    if (symbols.word(id) == 0) {
      symbols.remove(id);
    }
  }

  void write(int id, Out out) {
    symbols.write(id, out);
  }

  private static int slotOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (POPULAR_SLOTS - 1);
  }
}
