package dev.tallymark.depot.pair;

import dev.tallymark.node.Clock;
import java.util.OptionalLong;

/**
 * The time of day, such that one member's clock cannot lead the depot astray.
 *
 * <p>There are three witnesses: this member's clock, its partner's, and the steady time since the
 * two last agreed. The middle one is believed. If they have never agreed, the earlier one is: a
 * late close costs time, but an early one refuses facts for good.
 */
final class SiteClock {
  private static final long AGREEMENT_MILLIS = 1000;

  private final Clock clock;

  // Both are wall time less steady time.
  private long partner;
  private OptionalLong agreed = OptionalLong.empty();

  SiteClock(Clock clock) {
    this.clock = clock;
  }

  /** A reading that was slow to arrive makes the partner seem behind, which is the safe side. */
  void heard(long partnerWallMillis) {
    long steady = clock.steadyMillis();
    long own = clock.wallMillis() - steady;
    partner = partnerWallMillis - steady;
    if (Math.abs(own - partner) <= AGREEMENT_MILLIS) {
      agreed = OptionalLong.of(own);
    }
  }

  /** Only once the partner has been heard. */
  long now() {
    long steady = clock.steadyMillis();
    long own = clock.wallMillis() - steady;
    long earlier = Math.min(own, partner);
    return steady + Math.clamp(agreed.orElse(earlier), earlier, Math.max(own, partner));
  }
}
