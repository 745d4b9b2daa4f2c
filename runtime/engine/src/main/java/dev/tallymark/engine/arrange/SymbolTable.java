package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Values;
import dev.tallymark.engine.token.Token;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Gives each byte string a small number, its id, and keeps a word of 56 bits beside it for the
 * caller. The id of a removed string is used again.
 */
final class SymbolTable {
  static final int ABSENT = -1;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** An entry is the caller's word, a byte for the form and length, and the string. */
  private static final int HEADER_BYTES = Long.BYTES;

  private static final int LENGTH_AT = HEADER_BYTES - 1;
  private static final long WORD_MASK = -1L >>> Byte.SIZE;

  /** A longer string is kept apart, so that it does not widen every entry of its page. */
  private static final int LONGEST_INLINE = 64;

  private static final int KEPT_APART = 0x7F;

  /** The form of an encoded short token, which is kept without the bytes that all begin with. */
  private static final int TOKEN = 0x7E;

  private static final byte[] TOKEN_START = tokenStart();
  private static final int TOKEN_BYTES = 2 * Long.BYTES;

  /** Added to the length of a string that is kept as {@link DigitPairs}. */
  private static final int PACKED = 0x80;

  /** The entry of such a string has its location and its length instead. */
  private static final int REFERENCE_BYTES = 2 * Long.BYTES;

  private final long seed;
  private final HashSlots slots = new HashSlots();
  private final byte[] scratch = new byte[LONGEST_INLINE];
  private final EntryPages entries;
  private final TextPages longStrings;
  private final IntArrayList freeIds = new IntArrayList();
  private final long[] batchHashes = new long[RowDecoder.BATCH_ROWS];
  private final int[] batchIds = new int[RowDecoder.BATCH_ROWS];
  private int idsIssued;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads that run ahead.
  private long prefetched;

  /** A random seed keeps a scanner from choosing strings that collide. */
  SymbolTable(long seed, SpillPages disk) {
    longStrings = new TextPages(disk);
    entries = new EntryPages(disk);
    this.seed = seed;
  }

  int size() {
    return idsIssued - freeIds.size();
  }

  long heapBytes() {
    return entries.heapBytes()
        + slots.heapBytes()
        + longStrings.heapBytes()
        + (long) Integer.BYTES * freeIds.size();
  }

  long diskBytes() {
    return entries.diskBytes() + longStrings.diskBytes();
  }

  void spillLongStrings() {
    longStrings.spill();
  }

  /** Moves a page of entries that are no longer written to the disk, and says whether it could. */
  boolean spillColdPage() {
    return entries.spillOne();
  }

  /** Gives back its pages of the disk. It may not be used again. */
  void abandon() {
    entries.abandon();
    longStrings.abandon();
  }

  long hash(byte[] text, int from, int length) {
    long hash = seed ^ length;
    int at = from;
    for (; at + Long.BYTES <= from + length; at += Long.BYTES) {
      hash = mix(hash ^ (long) LONGS.get(text, at));
    }
    long tail = 0;
    for (; at < from + length; at++) {
      tail = tail << 8 | (text[at] & 0xFF);
    }
    return mix(mix(hash ^ tail));
  }

  /**
   * Loads the memory that searches for these hashes will read, so that its misses overlap.
   *
   * @param ids takes the id that each search would try first, or {@link #ABSENT}
   */
  void prefetch(long[] hashes, int count, int[] ids) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slots.touch(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      ids[i] = slots.candidate(hashes[i], 0);
    }
    for (int i = 0; i < count; i++) {
      sum += ids[i] < 0 ? 0 : entries.touch(ids[i]);
    }
    prefetched = sum;
  }

  int find(long hash, byte[] text, int from, int length) {
    for (int skipped = 0; ; skipped++) {
      int id = slots.candidate(hash, skipped);
      if (id < 0 || matches(id, text, from, length)) {
        return id < 0 ? ABSENT : id;
      }
    }
  }

  /** Turns some ids of another table with the same seed into those of the same strings here. */
  void translate(SymbolTable other, long[] ids, int count) {
    for (int first = 0; first < count; first += batchHashes.length) {
      int size = Math.min(batchHashes.length, count - first);
      for (int i = 0; i < size; i++) {
        prefetched += other.entries.touch((int) ids[first + i]);
      }
      for (int i = 0; i < size; i++) {
        batchHashes[i] = other.hashOf((int) ids[first + i]);
      }
      prefetch(batchHashes, size, batchIds);
      for (int i = 0; i < size; i++) {
        ids[first + i] = find(batchHashes[i], other, (int) ids[first + i]);
      }
    }
  }

  private int find(long hash, SymbolTable other, int id) {
    for (int skipped = 0; ; skipped++) {
      int own = slots.candidate(hash, skipped);
      if (own < 0 || matches(own, other, id)) {
        return own < 0 ? ABSENT : own;
      }
    }
  }

  long hashOf(int id) {
    if (isApart(id)) {
      byte[] text = readApart(id);
      return hash(text, 0, text.length);
    }
    return hash(scratch, 0, readInline(id));
  }

  /** Finds the string, or adds it with a word of zero. */
  int intern(long hash, byte[] text, int from, int length) {
    int id = find(hash, text, from, length);
    if (id == ABSENT) {
      id = freeIds.isEmpty() ? idsIssued++ : freeIds.popInt();
      store(id, text, from, length);
      slots.add(hash, id);
    }
    return id;
  }

  long word(int id) {
    return header(id) & WORD_MASK;
  }

  void setWord(int id, long word) {
    long header = (header(id) & ~WORD_MASK) | word;
    LONGS.set(entries.arrayOf(id), entries.offsetOf(id), header);
    entries.written(id);
  }

  void write(int id, Out out) {
    if (isApart(id)) {
      out.raw(readApart(id));
    } else {
      out.raw(scratch, 0, readInline(id));
    }
  }

  void remove(int id) {
    slots.remove(hashOf(id), id);
    if (isApart(id)) {
      longStrings.remove(reference(id, 0));
    }
    freeIds.add(id);
  }

  boolean matches(int id, byte[] text, int from, int length) {
    if (isToken(text, from, length)) {
      byte[] entry = entries.arrayOf(id);
      int own = entries.offsetOf(id) + HEADER_BYTES;
      int given = from + TOKEN_START.length;
      return entry[own - 1] == TOKEN
          && Arrays.equals(entry, own, own + TOKEN_BYTES, text, given, given + TOKEN_BYTES);
    }
    byte[] own = isApart(id) ? readApart(id) : scratch;
    return Arrays.equals(
        own, 0, isApart(id) ? own.length : readInline(id), text, from, from + length);
  }

  /** Equal strings are kept in the same form. */
  private boolean matches(int id, SymbolTable other, int otherId) {
    if (formOf(id) != other.formOf(otherId) || isApart(id)) {
      return isApart(id)
          && other.isApart(otherId)
          && Arrays.equals(readApart(id), other.readApart(otherId));
    }
    int length = formOf(id) == TOKEN ? TOKEN_BYTES : formOf(id) & ~PACKED;
    int from = entries.offsetOf(id) + HEADER_BYTES;
    int otherFrom = other.entries.offsetOf(otherId) + HEADER_BYTES;
    return Arrays.equals(
        entries.arrayOf(id),
        from,
        from + length,
        other.entries.arrayOf(otherId),
        otherFrom,
        otherFrom + length);
  }

  private void store(int id, byte[] text, int from, int length) {
    if (length > LONGEST_INLINE) {
      int at = beginEntry(id, REFERENCE_BYTES, KEPT_APART);
      LONGS.set(entries.arrayOf(id), at, longStrings.add(text, from, length));
      LONGS.set(entries.arrayOf(id), at + Long.BYTES, (long) length);
      return;
    }
    if (isToken(text, from, length)) {
      int at = beginEntry(id, TOKEN_BYTES, TOKEN);
      System.arraycopy(text, from + TOKEN_START.length, entries.arrayOf(id), at, TOKEN_BYTES);
      return;
    }
    int packed = DigitPairs.pack(text, from, length, scratch);
    if (packed >= 0 && packed < length) {
      int at = beginEntry(id, packed, PACKED + packed);
      System.arraycopy(scratch, 0, entries.arrayOf(id), at, packed);
    } else {
      int at = beginEntry(id, length, length);
      System.arraycopy(text, from, entries.arrayOf(id), at, length);
    }
  }

  /** Returns where the entry's string goes. */
  private int beginEntry(int id, int length, int form) {
    entries.makeRoom(id, HEADER_BYTES + length);
    entries.written(id);
    LONGS.set(entries.arrayOf(id), entries.offsetOf(id), (long) form << Byte.SIZE * LENGTH_AT);
    return entries.offsetOf(id) + HEADER_BYTES;
  }

  private long header(int id) {
    return (long) LONGS.get(entries.arrayOf(id), entries.offsetOf(id));
  }

  private int formOf(int id) {
    return Byte.toUnsignedInt(entries.arrayOf(id)[entries.offsetOf(id) + LENGTH_AT]);
  }

  private long reference(int id, int word) {
    return (long)
        LONGS.get(entries.arrayOf(id), entries.offsetOf(id) + HEADER_BYTES + Long.BYTES * word);
  }

  private boolean isApart(int id) {
    return formOf(id) == KEPT_APART;
  }

  private byte[] readApart(int id) {
    return longStrings.read(reference(id, 0), (int) reference(id, 1));
  }

  /** Leaves the string in the scratch array, and returns its length. */
  private int readInline(int id) {
    int form = formOf(id);
    int from = entries.offsetOf(id) + HEADER_BYTES;
    if (form == TOKEN) {
      System.arraycopy(TOKEN_START, 0, scratch, 0, TOKEN_START.length);
      System.arraycopy(entries.arrayOf(id), from, scratch, TOKEN_START.length, TOKEN_BYTES);
      return TOKEN_START.length + TOKEN_BYTES;
    }
    if (form >= PACKED) {
      return DigitPairs.unpack(entries.arrayOf(id), from, form - PACKED, scratch);
    }
    System.arraycopy(entries.arrayOf(id), from, scratch, 0, form);
    return form;
  }

  private static boolean isToken(byte[] text, int from, int length) {
    return length == TOKEN_START.length + TOKEN_BYTES
        && text[from + 1] == TOKEN_START[1]
        && text[from] == TOKEN_START[0];
  }

  /** The length of a short token in the form of {@link Values}, and its mark. */
  private static byte[] tokenStart() {
    byte[] token = new byte[Token.SHORT_BYTES];
    token[0] = Token.MARK;
    byte[] encoded = Values.encode(List.of(new Token(token)));
    return Arrays.copyOf(encoded, encoded.length - TOKEN_BYTES);
  }

  private static long mix(long value) {
    long factor = 0x9E3779B97F4A7C15L;
    return Math.unsignedMultiplyHigh(value, factor) ^ (value * factor);
  }
}
