package dev.tallymark.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Keeps one caller from filling a disk through the audit log. No call is carried out without its
 * line. Beyond the allowance, calls that are refused are only counted.
 */
final class AuditAllowance {
  static final long PERIOD_MILLIS = 60_000;

  /** Once the log has taken much of its disk. */
  static final int CALLS_WHEN_OVERGROWN = 20;

  private static final class Calls {
    long noted;

    long unnoted;
  }

  private final BooleanSupplier isOvergrown;
  private final Map<String, Calls> byName = new HashMap<>();

  AuditAllowance(BooleanSupplier isOvergrown) {
    this.isOvergrown = isOvergrown;
  }

  /** Whether a period has begun and has to be ended. */
  boolean isCounting() {
    return !byName.isEmpty();
  }

  /** Whether the call gets its lines. If not, it must not be carried out. */
  boolean admits(String name) {
    Calls calls = byName.computeIfAbsent(name, _ -> new Calls());
    if (calls.noted >= CALLS_WHEN_OVERGROWN && isOvergrown.getAsBoolean()) {
      calls.unnoted++;
      return false;
    }
    calls.noted++;

    return true;
  }

  /** Tells how many of each caller's calls were refused with no line. */
  void endPeriod(ObjLongConsumer<String> unnoted) {
    byName.forEach(
        (name, calls) -> {
          if (calls.unnoted > 0) {
            unnoted.accept(name, calls.unnoted);
          }
        });
    byName.clear();
  }
}
