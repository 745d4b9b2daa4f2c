package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The derivations of one output that a version gives: those with some positive fact whose clock is
 * after one time and up to another. A tick counts for its whole period.
 *
 * @param usesLaterFacts false if all their positive facts must be up to {@code through}
 * @param factlessUntil it also gives the derivations with no positive fact that are final by then
 * @param passedOver and these
 * @param afterWindow it gives no row up to this edge
 * @param readsBackAfter takes the place of {@code after}, if it is earlier
 */
public record Stretch(
    long after,
    long through,
    boolean usesLaterFacts,
    long factlessUntil,
    PassedOver passedOver,
    Optional<WindowEdge> afterWindow,
    long readsBackAfter) {
  static final Stretch ALL = new Stretch(Time.NEVER, Time.FOR_EVER, true, Time.FOR_EVER);

  public Stretch(long after, long through, boolean usesLaterFacts, long factlessUntil) {
    this(
        after,
        through,
        usesLaterFacts,
        factlessUntil,
        PassedOver.NONE,
        Optional.empty(),
        Time.FOR_EVER);
  }

  Stretch with(PassedOver kept) {
    return new Stretch(
        after, through, usesLaterFacts, factlessUntil, kept, afterWindow, readsBackAfter);
  }

  Stretch beyond(Optional<WindowEdge> edge) {
    return new Stretch(
        after, through, usesLaterFacts, factlessUntil, passedOver, edge, readsBackAfter);
  }

  Stretch readingBackAfter(long clock) {
    return new Stretch(
        after, through, usesLaterFacts, factlessUntil, passedOver, afterWindow, clock);
  }

  /** A derivation needs a positive fact after this clock. */
  long lowerClock() {
    return Math.min(after, readsBackAfter);
  }

  /** It looks for the rows of another version's time only among the facts from this clock on. */
  Stretch withFactsFrom(long first) {
    Stretch bridged =
        with(passedOver.with(passedOver.bridge().map(one -> one.withFactsFrom(first))));
    return readsBackAfter == Time.FOR_EVER
        ? bridged
        : bridged.readingBackAfter(first == Time.NEVER ? first : first - 1);
  }

  /** If it ends, it gives up the derivations with no positive fact from this clock on. */
  Stretch givingUpBefore(long first) {
    return ends()
        ? new Stretch(
            Math.max(after, first - 1),
            through,
            usesLaterFacts,
            factlessUntil,
            passedOver,
            afterWindow,
            readsBackAfter)
        : this;
  }

  /** Whether a later version takes over from it. */
  public boolean ends() {
    return through != Time.FOR_EVER || passedOver.lastWindow().isPresent();
  }

  /** What a rule of the output itself must also meet. */
  List<Literal> windowGuards(Rule rule) {
    return Stream.concat(
            afterWindow.map(edge -> edge.isAfter(rule)).stream(),
            passedOver.lastWindow().map(edge -> edge.isUpTo(rule)).stream())
        .toList();
  }

  public boolean hasWindowGuards() {
    return afterWindow.isPresent() || passedOver.lastWindow().isPresent();
  }

  void write(Out out) {
    out.signed(after).signed(through).flag(usesLaterFacts).signed(factlessUntil);
  }

  static Stretch read(In in) {
    return new Stretch(in.signed(), in.signed(), in.flag(), in.signed());
  }
}
