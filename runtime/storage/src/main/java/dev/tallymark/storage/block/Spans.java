package dev.tallymark.storage.block;

import java.util.Arrays;

/** A place in a byte array, as one word: where it starts, and how long it is. */
public final class Spans {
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
    return wordAt(a, start(inA)) == wordAt(b, start(inB))
        && wordAt(a, start(inA) + last / 2) == wordAt(b, start(inB) + last / 2)
        && wordAt(a, start(inA) + last) == wordAt(b, start(inB) + last);
  }

  private static long wordAt(byte[] bytes, int at) {
    return (long) Lines.ARRAY_WORD.get(bytes, at);
  }

  /** As {@link System#arraycopy}, whose call costs several times the copying of a usual key. */
  public static void copy(byte[] source, int from, byte[] into, int at, int length) {
    if (length == 1 || length == 2) {
      byte last = source[from + length - 1];
      into[at] = source[from];
      into[at + length - 1] = last;
    } else if (length >= Long.BYTES && length <= 3 * Long.BYTES) {
      int last = length - Long.BYTES;
      long a = wordAt(source, from);
      long b = wordAt(source, from + last / 2);
      long c = wordAt(source, from + last);
      Lines.ARRAY_WORD.set(into, at, a);
      Lines.ARRAY_WORD.set(into, at + last / 2, b);
      Lines.ARRAY_WORD.set(into, at + last, c);
    } else {
      System.arraycopy(source, from, into, at, length);
    }
  }
}
