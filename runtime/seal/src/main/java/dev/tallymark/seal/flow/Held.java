package dev.tallymark.seal.flow;

import java.util.List;
import java.util.stream.LongStream;

/**
 * The numbers of the messages that a receiver holds: a prefix, and a few beyond a gap.
 *
 * <p>Law: it is a set. Adding is idempotent and commutative, so it counts identities and never
 * deliveries, and no order or repetition can make {@link #prefix} pass a message that is not held.
 */
final class Held {
  /** How far beyond the prefix a sender may go. */
  static final int WINDOW = Long.SIZE;

  private long prefix;

  // Bit i stands for message prefix + 1 + i.
  private long beyond;

  /** Messages 1 to this one are all held. */
  long prefix() {
    return prefix;
  }

  /** Whether the message is within the window and not held. */
  boolean lacks(long number) {
    return number > prefix && number - prefix <= WINDOW && (beyond & bit(number)) == 0;
  }

  void add(long number) {
    if (lacks(number)) {
      beyond |= bit(number);
      for (; (beyond & 1) != 0; beyond >>>= 1) {
        prefix++;
      }
    }
  }

  /** The gaps among the first {@code count} messages. */
  List<Long> missing(long count) {
    return count <= prefix
        ? List.of()
        : LongStream.rangeClosed(prefix + 1, Math.min(count, prefix + WINDOW))
            .filter(this::lacks)
            .boxed()
            .toList();
  }

  private long bit(long number) {
    return 1L << (number - prefix - 1);
  }
}
