package dev.tallymark.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Which derivations one version of a program gives: those that have a positive fact in its stretch,
 * and were not final when it began. The clocks that divide the stretches are an input.
 *
 * @param after it gives nothing that was final by then: the time at which it began, or the start
 * @param endsAt when the next version begins
 * @param givenUpAt it gives nothing that is final later, because of a {@code handover=false}
 * @param factlessUntil the same for the derivations that have neither fact nor tick
 * @param kept by output
 * @param keptByEarlier the same of the version before
 */
public record Tenure(
    long after,
    long endsAt,
    long givenUpAt,
    long factlessUntil,
    Map<String, Long> lowerClocks,
    Map<String, Long> upperClocks,
    Map<String, Kept> kept,
    Map<String, Kept> keptByEarlier) {

  /** The rows whose value in a column is at most {@code last}. */
  public record Windows(int column, long last) {
    boolean has(List<Object> row) {
      return (Long) row.get(column) <= last;
    }
  }

  /**
   * What a version keeps because the next would pass it over.
   *
   * @param lastTick it gives the ticks up to this one
   * @param lastDeadline it may give derivations from tables and ticks that are final by then
   * @param windows if present, it gives just these, wherever their facts lie
   */
  public record Kept(long lastTick, long lastDeadline, Optional<Windows> windows) {
    static final Kept NOTHING = new Kept(Event.NEVER, Event.NEVER, Optional.empty());
  }

  /**
   * The beginning of a version.
   *
   * @param dividedAt the clock that divides each output. One that is absent is not divided
   * @param factlessUntil how long the version before it goes on giving derivations with no fact
   * @param kept what else that version keeps
   */
  public record Change(
      long at,
      Map<String, Long> dividedAt,
      long factlessUntil,
      boolean givesUpEarlier,
      Map<String, Kept> kept) {
    public static final Change FIRST = new Change(Event.NEVER, Map.of(), Event.NEVER, false);

    public Change(
        long at, Map<String, Long> dividedAt, long factlessUntil, boolean givesUpEarlier) {
      this(at, dividedAt, factlessUntil, givesUpEarlier, Map.of());
    }
  }

  /** One for each change, which are in the order of their times. */
  public static List<Tenure> of(List<Change> changes, long start) {
    var tenures = new ArrayList<Tenure>();
    var next = new Change(Event.FOR_EVER, Map.of(), Event.FOR_EVER, false);
    long givenUpAt = Event.FOR_EVER;
    for (Change own : changes.reversed()) {
      long after = Math.max(own.at, start);
      tenures.addFirst(
          new Tenure(
              after,
              next.at,
              givenUpAt,
              next.factlessUntil,
              own.dividedAt,
              next.dividedAt,
              next.kept,
              own.kept));
      givenUpAt = own.givesUpEarlier ? own.at : givenUpAt;
      next = own;
    }
    return tenures;
  }

  /** If not, the time at which a derivation is final alone says whether it is this version's. */
  public boolean isDivided() {
    return !lowerClocks.isEmpty() || !upperClocks.isEmpty();
  }

  /** Where windows divide the output, a row's own window says whether all facts count, or none. */
  public Tenure forRow(String output, List<Object> row) {
    Optional<Windows> earlier = keptByEarlier.getOrDefault(output, Kept.NOTHING).windows;
    Optional<Windows> own = kept.getOrDefault(output, Kept.NOTHING).windows;
    var lower = new HashMap<>(lowerClocks);
    var upper = new HashMap<>(upperClocks);
    earlier.ifPresent(_ -> lower.put(output, Event.NEVER));
    own.ifPresent(_ -> upper.put(output, Event.FOR_EVER));
    if (earlier.filter(them -> them.has(row)).isPresent()
        || own.filter(them -> !them.has(row)).isPresent()) {
      lower.put(output, Event.FOR_EVER);
    }
    return new Tenure(after, endsAt, givenUpAt, factlessUntil, lower, upper, kept, keptByEarlier);
  }

  public Stretch stretchOf(String output) {
    return new Stretch(
        lowerClocks.getOrDefault(output, Event.NEVER),
        upperClocks.getOrDefault(output, Event.FOR_EVER),
        kept.getOrDefault(output, Kept.NOTHING).lastTick);
  }

  /** Only then does it give the rows that follow from its tables alone. */
  public boolean isEverInForce() {
    return after < endsAt;
  }

  /** It gives a derivation of its own only if that is final by this time. */
  public long lastTimeFor(Derivation derivation) {
    return derivation.surelyHasAFact() ? givenUpAt : Math.min(givenUpAt, factlessUntil);
  }

  /**
   * Whether the derivation's facts, if it has any, make it this version's. Unless the span of the
   * output's joins is bounded, an old version need not use the facts beyond its stretch.
   */
  public boolean surelyOwns(String output, Derivation derivation, boolean spanIsBounded) {
    Stretch stretch = stretchOf(output);
    // If its only facts turn out not to be positive, it is divided by its time.
    Derivation.Place needed =
        derivation.surelyHasAFact() ? Derivation.Place.INSIDE : Derivation.Place.PERHAPS_INSIDE;
    return !derivation.mayHaveAFact()
        || stretch.equals(Stretch.ALL)
        || (derivation.place() == needed
            && (spanIsBounded || derivation.lastFact() <= stretch.through()));
  }

  /** Whether it must have given the derivation by a progress. */
  public boolean owes(String output, Derivation derivation, boolean spanIsBounded, long progress) {
    if (derivation.finalTime().equals(FinalTime.AT_ONCE)) {
      return isEverInForce() && after < progress;
    }
    long through = Math.min(progress, lastTimeFor(derivation));
    return surelyOwns(output, derivation, spanIsBounded)
        && derivation.finalTime().isSurelyWithin(after, through);
  }

  public boolean mayGive(String output, Derivation derivation) {
    FinalTime time = derivation.finalTime();
    if (derivation.place() != Derivation.Place.OUTSIDE && time.mayBeWithin(after, givenUpAt)) {
      return true;
    }
    long lastDeadline = kept.getOrDefault(output, Kept.NOTHING).lastDeadline;
    if (!derivation.hasAnEvent() && time.mayBeWithin(after, Math.min(givenUpAt, lastDeadline))) {
      return true;
    }
    return !derivation.surelyHasAFact()
        && (time.mayBeWithin(after, Math.min(givenUpAt, factlessUntil))
            || (time.earliest() == Event.NEVER && isEverInForce()));
  }
}
