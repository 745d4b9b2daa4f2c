package dev.tallymark.depot;

import dev.tallymark.depot.pair.Member;
import dev.tallymark.node.Clock;
import java.util.OptionalLong;

/** Tells the owner of facts that this node keeps waiting, no more often than its closes need. */
final class DelayReports {
  /** Most calls are over by then, and cost no message. */
  private static final long MIN_AGE_MILLIS = 20;

  private static final long APART_MILLIS = 100;

  private final Clock clock;
  private final Member member;

  /** A steady time. */
  private long nextReport = Long.MIN_VALUE;

  DelayReports(Clock clock, Member member) {
    this.clock = clock;
    this.member = member;
  }

  void factsUnderWay(OptionalLong ageMillis) {
    long now = clock.steadyMillis();
    long age = ageMillis.orElse(0);
    if (age < MIN_AGE_MILLIS) {
      if (nextReport != Long.MIN_VALUE) {
        nextReport = Long.MIN_VALUE;
        member.reportFactsUnderWay(OptionalLong.empty());
      }
    } else if (now >= nextReport) {
      nextReport = now + APART_MILLIS;
      member.reportFactsUnderWay(ageMillis);
    }
  }
}
