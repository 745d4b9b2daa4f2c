package dev.tallymark.node;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Names that count up from a random one. They come back as seldom as random ones do (I3), and those
 * that travel together differ in a byte or two. Any thread may draw.
 */
public final class FreshNames implements LongSupplier {
  private final AtomicLong last;

  public FreshNames(RandomGenerator random) {
    last = new AtomicLong(random.nextLong());
  }

  @Override
  public long getAsLong() {
    return last.incrementAndGet();
  }
}
