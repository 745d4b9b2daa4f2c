package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * The derivations of one output that a version gives: those with some positive fact whose clock is
 * after one time and up to another. A tick counts for its whole period.
 *
 * @param usesLaterFacts false if all their positive facts must be up to {@code through}
 * @param factlessUntil it also gives the derivations with no positive fact that are final by then
 * @param passedOver and these
 */
public record Stretch(
    long after, long through, boolean usesLaterFacts, long factlessUntil, PassedOver passedOver) {
  static final Stretch ALL = new Stretch(Time.NEVER, Time.FOR_EVER, true, Time.FOR_EVER);

  public Stretch(long after, long through, boolean usesLaterFacts, long factlessUntil) {
    this(after, through, usesLaterFacts, factlessUntil, PassedOver.NONE);
  }

  Stretch with(PassedOver kept) {
    return new Stretch(after, through, usesLaterFacts, factlessUntil, kept);
  }

  void write(Out out) {
    out.signed(after).signed(through).flag(usesLaterFacts).signed(factlessUntil);
  }

  static Stretch read(In in) {
    return new Stretch(in.signed(), in.signed(), in.flag(), in.signed());
  }
}
