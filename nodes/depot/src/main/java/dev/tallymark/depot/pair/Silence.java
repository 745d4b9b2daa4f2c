package dev.tallymark.depot.pair;

import dev.tallymark.node.Clock;

/**
 * How long ago something last happened. It grows only with this node's ticks, so a pause of its own
 * is not held against others, and never by more than has really passed.
 */
final class Silence {
  private static final long AGES = Integer.MAX_VALUE;

  private final Clock clock;
  private long since;
  private long millis = AGES;

  Silence(Clock clock) {
    this.clock = clock;
    since = clock.steadyMillis() - AGES;
  }

  void broken() {
    since = clock.steadyMillis();
    millis = 0;
  }

  void tick(long scheduledMillis) {
    millis = Math.min(millis + scheduledMillis, clock.steadyMillis() - since);
  }

  boolean lasted(long atLeastMillis) {
    return millis >= atLeastMillis;
  }
}
