package dev.tallymark.engine.query;

/**
 * Where the result of {@code substr} lies in an array of UTF-8. As in Soufflé, positions count
 * bytes, a bad start gives "", and a negative length the rest. Unlike there, no character is cut in
 * two: the result has those that start within the range.
 */
public record Substring(int from, int to) {

  /** Of the text that lies from {@code first} up to {@code end}. */
  public static Substring of(byte[] utf8, int first, int end, long start, long length) {
    if (start < 0 || start > end - first) {
      return new Substring(first, first);
    }
    int from = first + (int) start;
    int to = length < 0 ? end : from + (int) Math.min(length, end - from);
    return new Substring(characterStart(utf8, from, end), characterStart(utf8, to, end));
  }

  /** The first position from this one on that is not inside a character. */
  private static int characterStart(byte[] utf8, int position, int end) {
    int at = position;
    while (at < end && (utf8[at] & 0xC0) == 0x80) {
      at++;
    }
    return at;
  }
}
