package dev.tallymark.tally.arrange;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.arrange.ArrangedEngine;

/** The program that an engine belongs to, as its shared inputs see it. */
public interface InputOwner extends ArrangedEngine.Listener {
  /** One of its engines has been given a tuple. */
  void handed(byte[] values);

  /** One of its engines has work, or waits for something else than before. */
  void wake();

  boolean isAtRest();

  /** Whether a new row may give it an answer that waits for no close. */
  default boolean streams() {
    return true;
  }

  /** Where its large state lies. */
  default Pages pages() {
    return Pages.HEAP;
  }

  /**
   * Calls {@link ArrangedEngine#poll} within the program's bounds, since that evaluates its rules.
   * Says whether the program must be woken.
   */
  boolean poll(ArrangedEngine engine, long fuel);

  /** Suspends the program. The reason is for its author. */
  void stop(String reason);
}
