package dev.tallymark.simulator;

import java.util.Arrays;

/** A promise that a simulated cluster did not keep. */
final class Violation extends AssertionError {
  Violation(String promise, Object... details) {
    super(promise + (details.length == 0 ? "" : ": " + Arrays.toString(details)));
  }

  static void check(boolean kept, String promise, Object... details) {
    if (!kept) {
      throw new Violation(promise, details);
    }
  }
}
