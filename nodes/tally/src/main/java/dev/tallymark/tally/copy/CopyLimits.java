package dev.tallymark.tally.copy;

/**
 * How a twin's files are fetched.
 *
 * @param chunkBytes what one message carries, of one file or of several
 * @param window the most chunks that are on their way
 * @param frozenBytes about how much may be left to fetch when the lender has to stop saving
 */
public record CopyLimits(int chunkBytes, int window, long frozenBytes) {
  public static final CopyLimits DEFAULT = new CopyLimits(256 << 10, 64, 64 << 20);
}
