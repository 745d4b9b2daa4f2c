package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.node.link.LaneShard;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What keeps a twin from counting as a copy. It tells the log, once that has lasted. */
final class AwaitedStep {
  private static final Logger LOG = LoggerFactory.getLogger(AwaitedStep.class);

  static final String STARTING = "starting";

  private static final long FIRST_LINE_MILLIS = 15_000;

  /** Each further line comes after this part of the wait so far. */
  private static final int REST_DIVISOR = 3;

  private final Clock clock;
  private final LaneShard shard;
  private volatile String text = STARTING;
  private OptionalLong since;
  private long nextLineMillis = FIRST_LINE_MILLIS;

  AwaitedStep(Clock clock, LaneShard shard) {
    this.clock = clock;
    this.shard = shard;
    since = OptionalLong.of(clock.steadyMillis());
  }

  /** Any thread may ask. */
  String text() {
    return text;
  }

  void is(String step) {
    text = step;
    since = OptionalLong.of(since.orElseGet(clock::steadyMillis));
    long millis = waitedMillis();
    if (millis >= nextLineMillis) {
      nextLineMillis = millis + millis / REST_DIVISOR;
      LOG.info("{} is no full copy after {} ms: {}", shard, millis, step);
    }
  }

  void end() {
    if (nextLineMillis > FIRST_LINE_MILLIS) {
      LOG.info("{} waits no longer, after {} ms", shard, waitedMillis());
    }
    text = STARTING;
    since = OptionalLong.empty();
    nextLineMillis = FIRST_LINE_MILLIS;
  }

  private long waitedMillis() {
    return clock.steadyMillis() - since.orElseThrow();
  }
}
