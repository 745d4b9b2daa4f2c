package dev.tallymark.engine;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tallymark.engine.store.Words;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A page of state, on the heap or in a mapped file. The system may drop a file's bytes and read
 * them back at any moment, so every read of those checks its line against a checksum on the heap,
 * and may throw {@link DamagedPage}. Several threads may read a page that none writes.
 */
public final class Page {
  private static final int WORDS_PER_LINE = Math.min(32, Words.inAPage());
  private static final int BYTES_PER_LINE = WORDS_PER_LINE * Long.BYTES;
  private static final long[] KEYS = new SplittableRandom(1).longs(2L * WORDS_PER_LINE).toArray();
  private static final int SUM_OF_ZEROS =
      IntStream.range(0, WORDS_PER_LINE).map(place -> hash(0, place)).sum();

  private static final long[] NO_ARRAY = {};
  private static final int[] NO_SUMS = {};

  private final MemorySegment memory;
  private final long[] array;

  /** For each line of a file's page, the sum of its words' hashes. */
  private final int[] sums;

  private Page(MemorySegment memory, long[] array, int[] sums) {
    this.memory = memory;
    this.array = array;
    this.sums = sums;
  }

  static Page onHeap() {
    long[] array = new long[Words.inAPage()];
    return new Page(MemorySegment.ofArray(array), array, NO_SUMS);
  }

  /** The memory must be all zeros, and is from now on touched only through the page. */
  public static Page inFile(MemorySegment zeros) {
    int[] sums = new int[Words.inAPage() / WORDS_PER_LINE];
    Arrays.fill(sums, SUM_OF_ZEROS);
    return new Page(zeros, NO_ARRAY, sums);
  }

  /** The heap that the checksums of so many bytes of files take. */
  public static long checksumBytes(long fileBytes) {
    return fileBytes / BYTES_PER_LINE * Integer.BYTES;
  }

  /** Its words, to read and write directly. Empty if it lies in a file. */
  public long[] array() {
    return array;
  }

  public long get(int word) {
    long value = memory.getAtIndex(JAVA_LONG, word);
    check(word / WORDS_PER_LINE);
    return value;
  }

  /** A damaged line stays as far from its sum as it was, so a write hides nothing. */
  public void set(int word, long value) {
    if (sums.length > 0) {
      int place = word % WORDS_PER_LINE;
      sums[word / WORDS_PER_LINE] +=
          hash(value, place) - hash(memory.getAtIndex(JAVA_LONG, word), place);
    }
    memory.setAtIndex(JAVA_LONG, word, value);
  }

  /** Sets its first words. */
  public void write(long[] words) {
    for (int word = 0; word < words.length; word++) {
      set(word, words[word]);
    }
  }

  /** Sets its first bytes, and pads them with zeros to a whole word. */
  public void write(byte[] bytes, int from, int length) {
    long[] words = new long[Math.ceilDiv(length, Long.BYTES)];
    MemorySegment.copy(bytes, from, MemorySegment.ofArray(words), JAVA_BYTE, 0, length);
    write(words);
  }

  public void read(int offset, byte[] into, int at, int length) {
    MemorySegment.copy(memory, JAVA_BYTE, offset, into, at, length);
    for (int line = offset / BYTES_PER_LINE; line * BYTES_PER_LINE < offset + length; line++) {
      check(line);
    }
  }

  /** It follows the read that it vouches for, or damage could come between the two. */
  private void check(int line) {
    if (sums.length == 0) {
      return;
    }

    long first = (long) line * WORDS_PER_LINE;
    int sum = 0;
    for (int place = 0; place < WORDS_PER_LINE; place++) {
      sum += hash(memory.getAtIndex(JAVA_LONG, first + place), place);
    }
    if (sum != sums[line]) {
      throw new DamagedPage();
    }
  }

  /** Pair-multiply-shift. Unlike a CRC, a sum of these follows a write without reading its line. */
  private static int hash(long word, int place) {
    long low = (word & 0xFFFF_FFFFL) + KEYS[2 * place];
    long high = (word >>> Integer.SIZE) + KEYS[2 * place + 1];
    return (int) ((low * high) >>> Integer.SIZE);
  }
}
