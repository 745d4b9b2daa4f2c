package dev.tallymark.depot.pair;

import dev.tallymark.node.Clock;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The time of day, such that one member's clock cannot lead the depot astray.
 *
 * <p>There are three witnesses: this member's clock, its partner's, and the steady time since a
 * time was last confirmed. The middle one is believed. It is confirmed when the members' clocks
 * agree. If they do not, the one is that half the tally nodes side with. Until then the earlier
 * clock is believed: a late close costs time, but an early one refuses facts for good.
 */
public final class SiteClock {
  private static final long AGREEMENT_MILLIS = 1000;

  /** A tally node's reading has come further, and may have been longer on its way. */
  private static final long WITNESS_MILLIS = 5000;

  /** A smaller gap may be a reading that was slow to arrive. */
  private static final long WARNING_MILLIS = 5000;

  private final Clock clock;

  // All these are wall time less steady time.
  private long partner;
  private OptionalLong agreed = OptionalLong.empty();
  private final Map<String, Long> witnesses = new TreeMap<>();

  SiteClock(Clock clock) {
    this.clock = clock;
  }

  /** A reading that was slow to arrive makes the partner seem behind, which is the safe side. */
  void heard(long partnerWallMillis) {
    partner = partnerWallMillis - clock.steadyMillis();
    if (!isDisputed()) {
      agreed = OptionalLong.of(middle());
      witnesses.clear();
    }
  }

  /** One of so many tally nodes has read its clock. It can only side with a member's. */
  public void witnessed(String tally, long wallMillis, int tallies) {
    if (!isDisputed()) {
      return;
    }
    witnesses.put(tally, wallMillis - clock.steadyMillis());
    long later = Math.max(own(), partner);
    long earlier = Math.min(own(), partner);
    if (2 * backers(earlier, later) >= tallies) {
      agreed = OptionalLong.of(earlier);
    } else if (2 * backers(later, earlier) >= tallies) {
      agreed = OptionalLong.of(later);
    }
  }

  /** Only once the partner has been heard. */
  long now() {
    return clock.steadyMillis() + middle();
  }

  private long middle() {
    long own = own();
    long earlier = Math.min(own, partner);
    return Math.clamp(agreed.orElse(earlier), earlier, Math.max(own, partner));
  }

  /** The later of the two clocks, for whoever must not refuse a true time as being ahead. */
  public long latest() {
    return clock.steadyMillis() + Math.max(own(), partner);
  }

  /** From 1 to 1,000: until the partner's clock shows the next whole second. */
  long millisToPartnersSecond() {
    return 1000 - Math.floorMod(clock.steadyMillis() + partner, 1000);
  }

  /** How far this member's clock is ahead of its partner's. */
  public long gapMillis() {
    return own() - partner;
  }

  public boolean isDisputed() {
    return Math.abs(gapMillis()) > AGREEMENT_MILLIS;
  }

  /** Says, for an operator, that the two clocks are far apart. */
  public Optional<String> warning(String partnerName) {
    long gap = gapMillis();
    return Math.abs(gap) < WARNING_MILLIS
        ? Optional.empty()
        : Optional.of(
            "its clock is %d s %s that of %s"
                .formatted(Math.abs(gap) / 1000, gap > 0 ? "ahead of" : "behind", partnerName));
  }

  private long backers(long reading, long rival) {
    return witnesses.values().stream()
        .filter(witness -> Math.abs(witness - reading) <= WITNESS_MILLIS)
        .filter(witness -> Math.abs(witness - reading) < Math.abs(witness - rival))
        .count();
  }

  private long own() {
    return clock.wallMillis() - clock.steadyMillis();
  }
}
