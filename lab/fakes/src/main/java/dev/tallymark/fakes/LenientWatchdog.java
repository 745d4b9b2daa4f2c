package dev.tallymark.fakes;

import dev.tallymark.node.Watchdog;
import java.util.Optional;
import java.util.function.Supplier;

/** Goes on after a defect as a real node does, for tests in which a peer lies on purpose. */
public final class LenientWatchdog implements Watchdog {
  @Override
  public <T> T watch(long subject, long stateBytes, Supplier<T> step) {
    return step.get();
  }

  @Override
  public Optional<String> verdict(long subject) {
    return Optional.empty();
  }

  @Override
  public void sawDefect(String what) {}
}
