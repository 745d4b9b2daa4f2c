package dev.tallymark.engine.query;

/** Knuth, Morris and Pratt's search, on bytes as in C++. The JDK's own is quadratic. */
final class TextSearch {
  static final int BYTES_PER_FUEL = 8;

  private final byte[] wanted;
  private final int[] borders;

  TextSearch(byte[] wanted) {
    this.wanted = wanted;
    borders = new int[wanted.length];
    for (int i = 1; i < wanted.length; i++) {
      borders[i] = extend(borders[i - 1], wanted[i]);
    }
  }

  /** The first position from this one on at which what is wanted starts, or -1. */
  int find(byte[] text, int from) {
    int matched = 0;
    int at = from;
    while (at < text.length && matched < wanted.length) {
      matched = extend(matched, text[at++]);
    }
    return matched == wanted.length ? at - matched : -1;
  }

  /** How much of what is wanted has been matched after one more byte. */
  private int extend(int matched, byte next) {
    int length = matched;
    while (length > 0 && wanted[length] != next) {
      length = borders[length - 1];
    }
    return wanted[length] == next ? length + 1 : 0;
  }
}
