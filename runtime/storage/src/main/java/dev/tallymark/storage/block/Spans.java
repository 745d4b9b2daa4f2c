package dev.tallymark.storage.block;

import java.util.Arrays;

/** A place in a byte array, as one word: where it starts, and how long it is. */
public final class Spans {
  /** So many bytes after a text may be read or overwritten with it, where a method says so. */
  public static final int SLACK = 2 * Long.BYTES;

  private Spans() {}

  public static long of(int start, int length) {
    return (long) start << Integer.SIZE | length;
  }

  public static int start(long span) {
    return (int) (span >>> Integer.SIZE);
  }

  public static int length(long span) {
    return (int) span;
  }

  public static int end(long span) {
    return start(span) + length(span);
  }

  public static boolean equal(byte[] a, long inA, byte[] b, long inB) {
    int last = length(inA) - Long.BYTES;
    if (length(inA) != length(inB) || last < 0 || last > 2 * Long.BYTES) {
      return Arrays.equals(a, start(inA), end(inA), b, start(inB), end(inB));
    }
    return word(a, start(inA)) == word(b, start(inB))
        && word(a, start(inA) + last / 2) == word(b, start(inB) + last / 2)
        && word(a, start(inA) + last) == word(b, start(inB) + last);
  }

  /** Whether two texts of one length are equal, in arrays that have {@link #SLACK} after them. */
  public static boolean equalWithSlack(byte[] a, int inA, byte[] b, int inB, int length) {
    if (length >= Long.BYTES) {
      return equal(a, of(inA, length), b, of(inB, length));
    }
    return ((word(a, inA) ^ word(b, inB)) & ((1L << (Byte.SIZE * length)) - 1)) == 0;
  }

  public static void setWord(byte[] bytes, int at, long word) {
    Lines.ARRAY_WORD.set(bytes, at, word);
  }

  /** The eight bytes from this place on, with the first as the lowest. */
  public static long word(byte[] bytes, int at) {
    return (long) Lines.ARRAY_WORD.get(bytes, at);
  }

  /**
   * The low seven bits of each byte, side by side. {@link Long#compress} is slow without the
   * optimizing compiler, and on some processors.
   */
  public static long withoutHighBits(long bytes) {
    long pairs = (bytes & 0x007F_007F_007F_007FL) | (bytes & 0x7F00_7F00_7F00_7F00L) >>> 1;
    long fours = (pairs & 0x0000_3FFF_0000_3FFFL) | (pairs & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (fours & 0x0FFF_FFFFL) | (fours & 0x0FFF_FFFF_0000_0000L) >>> 4;
  }

  /** As {@link #copy}, between arrays that both have {@link #SLACK} after the text. */
  public static void copyWithSlack(byte[] source, int from, byte[] into, int at, int length) {
    if (length <= SLACK) {
      setWord(into, at, word(source, from));
      setWord(into, at + Long.BYTES, word(source, from + Long.BYTES));
    } else {
      System.arraycopy(source, from, into, at, length);
    }
  }

  /** As {@link System#arraycopy}, whose call costs several times the copying of a usual key. */
  public static void copy(byte[] source, int from, byte[] into, int at, int length) {
    if (length == 1 || length == 2) {
      byte last = source[from + length - 1];
      into[at] = source[from];
      into[at + length - 1] = last;
    } else if (length >= Long.BYTES && length <= 3 * Long.BYTES) {
      int last = length - Long.BYTES;
      long a = word(source, from);
      long b = word(source, from + last / 2);
      long c = word(source, from + last);
      Lines.ARRAY_WORD.set(into, at, a);
      Lines.ARRAY_WORD.set(into, at + last / 2, b);
      Lines.ARRAY_WORD.set(into, at + last, c);
    } else {
      System.arraycopy(source, from, into, at, length);
    }
  }
}
