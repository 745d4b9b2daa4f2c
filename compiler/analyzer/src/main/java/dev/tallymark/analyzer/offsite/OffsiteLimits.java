package dev.tallymark.analyzer.offsite;

import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Schema;
import java.util.OptionalLong;

/** What the {@code offsite} limits of a schema ask of a fleet, beside refusing some plans. */
public final class OffsiteLimits {
  /** So a row outlasts the shortest limit by about this part of it. */
  private static final int GRACES_PER_LIMIT = 24;

  private static final long SHORTEST_GRACE_MILLIS = 10_000;

  private OffsiteLimits() {}

  /**
   * How long a tally node may keep what its programs no longer read: deleted rows, a damaged store
   * or an earlier checkpoint. Empty if no stream has a limit.
   */
  public static OptionalLong graceMillis(Schema schema) {
    return schema.streams().stream()
        .flatMapToLong(stream -> OffsiteStay.limitOf(stream).stream())
        .map(limit -> Math.max(SHORTEST_GRACE_MILLIS, limit / GRACES_PER_LIMIT))
        .min();
  }

  /** Whether it reads a stream that has a limit. */
  public static boolean applyTo(Plan plan) {
    return plan.schema().streams().stream()
        .anyMatch(
            stream ->
                OffsiteStay.limitOf(stream).isPresent() && plan.streams().contains(stream.name()));
  }
}
