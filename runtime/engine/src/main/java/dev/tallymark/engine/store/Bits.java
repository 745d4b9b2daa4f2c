package dev.tallymark.engine.store;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;

/** A growing set of small numbers. Unlike {@link java.util.BitSet}, it clears in constant time. */
public final class Bits {
  private long[] words = new long[1];

  // Keeps the compiler from dropping the loads of a fetch.
  private long fetched;

  public boolean has(int bit) {
    return bit >>> 6 < words.length && (words[bit >>> 6] & 1L << bit) != 0;
  }

  public void set(int bit) {
    if (bit >>> 6 >= words.length) {
      words = Arrays.copyOf(words, Math.max((bit >>> 6) + 1, 2 * words.length));
    }
    words[bit >>> 6] |= 1L << bit;
  }

  void fetch(int[] bits, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += words[Math.min(bits[i] >>> 6, words.length - 1)];
    }
    fetched += sum;
  }

  int firstAbsent(int from) {
    int word = from >>> 6;
    if (word >= words.length) {
      return from;
    }
    long absent = ~words[word] & -1L << from;
    while (absent == 0 && ++word < words.length) {
      absent = ~words[word];
    }
    return (word << 6) + (absent == 0 ? 0 : Long.numberOfTrailingZeros(absent));
  }

  /** The first in the range that is set, or -1. */
  int firstPresent(int from, int to) {
    int last = Math.min((to - 1) >>> 6, words.length - 1);
    long mask = -1L << from;
    for (int word = from >>> 6; word <= last; word++, mask = -1L) {
      if ((words[word] & mask) != 0) {
        int bit = (word << 6) + Long.numberOfTrailingZeros(words[word] & mask);
        return bit < to ? bit : -1;
      }
    }
    return -1;
  }

  public long count() {
    return Arrays.stream(words).map(Long::bitCount).sum();
  }

  public void addAll(Bits other) {
    words = words.length < other.words.length ? Arrays.copyOf(words, other.words.length) : words;
    for (int word = 0; word < other.words.length; word++) {
      words[word] |= other.words[word];
    }
  }

  public void retainAll(Bits other) {
    for (int word = 0; word < words.length; word++) {
      words[word] &= word < other.words.length ? other.words[word] : 0;
    }
  }

  /** As runs of equal words. */
  public void write(Out out) {
    out.natural(words.length);
    for (int word = 0, end; word < words.length; word = end) {
      for (end = word + 1; end < words.length && words[end] == words[word]; ) {
        end++;
      }
      out.natural(end - word).fixed(words[word]);
    }
  }

  public static Bits read(In in) {
    var bits = new Bits();
    bits.words = new long[Math.max(1, in.index())];
    for (int word = 0, end; word < bits.words.length; word = end) {
      end = word + in.index();
      Arrays.fill(bits.words, word, end, in.fixed());
    }
    return bits;
  }

  public Bits minus(Bits other) {
    var rest = new Bits();
    rest.words = words.clone();
    for (int word = 0; word < Math.min(words.length, other.words.length); word++) {
      rest.words[word] &= ~other.words[word];
    }
    return rest;
  }

  /** The bit must have been set before. */
  public void clear(int bit) {
    words[bit >>> 6] &= ~(1L << bit);
  }
}
