package dev.tallymark.client;

import java.util.UUID;

/**
 * The keys under which one sender's lines go, in order. A try with no definite reply may have been
 * stored. So its lines go again under its key, also in parts, and no other line goes with them.
 */
public final class IdempotencyKeys {
  static final String HEADER = "Idempotency-Key";

  /** How many lines went under the same key before, so that the office tells equal lines apart. */
  static final String OFFSET_HEADER = "Idempotency-Offset";

  record Try(String key, int lines, int earlierLines) {}

  private String key = "";
  private int earlierLines;

  /** How many of the next lines have been sent under the key. */
  private int inDoubt;

  static String fresh() {
    return UUID.randomUUID().toString();
  }

  /** For up to so many of the next lines. Two tries may be under way at once. */
  synchronized Try next(int most) {
    if (inDoubt == 0) {
      key = fresh();
      earlierLines = 0;
      inDoubt = most;
    }
    return new Try(key, Math.min(most, inDoubt), earlierLines);
  }

  synchronized void acknowledged(int lines) {
    inDoubt = Math.max(0, inDoubt - lines);
    earlierLines += lines;
  }
}
