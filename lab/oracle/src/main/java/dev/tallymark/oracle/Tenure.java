package dev.tallymark.oracle;

import dev.tallymark.oracle.naive.Derivations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** The rows with these values in these columns, whose deadlines are from one time to another. */
  public record Deadlines(Map<Integer, Object> row, long first, long last) {
    boolean mayHave(List<Object> values, FinalTime time) {
      return time.mayBeWithin(first - 1, last)
          && row.entrySet().stream()
              .allMatch(one -> one.getValue().equals(values.get(one.getKey())));
    }
  }

  /** Picks the entries, or else all others, among the deadlines up to {@code last}. */
  public record Listed(List<Deadlines> entries, boolean isOfExceptions, long last) {
    boolean mayHave(List<Object> row, FinalTime time) {
      boolean isNamed = entries.stream().anyMatch(one -> one.mayHave(row, time));
      return time.earliest() <= last && (isOfExceptions ? !(isNamed && time.isExact()) : isNamed);
    }
  }

  /**
   * What a version keeps because the next would pass it over.
   *
   * @param lastTick it gives the ticks up to this one
   * @param listed it gives these derivations from tables and ticks
   * @param windows if present, it gives just these, wherever their facts lie
   * @param endsTicks whether it leaves the other open derivations from ticks to the next version
   * @param readsBack whether the next version gives all its open derivations
   * @param isBridged whether it holds its rows against those that the next passes over
   */
  public record Kept(
      long lastTick,
      Listed listed,
      Optional<Windows> windows,
      boolean endsTicks,
      boolean readsBack,
      boolean isBridged) {
    static final Kept NOTHING =
        new Kept(
            Event.NEVER,
            new Listed(List.of(), false, Event.NEVER),
            Optional.empty(),
            false,
            false,
            false);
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
    if (keptByEarlier.getOrDefault(output, Kept.NOTHING).readsBack) {
      lower.put(output, Event.NEVER);
    }
    own.ifPresent(_ -> upper.put(output, Event.FOR_EVER));
    if (earlier.filter(them -> them.has(row)).isPresent()
        || own.filter(them -> !them.has(row)).isPresent()) {
      lower.put(output, Event.FOR_EVER);
    }
    return new Tenure(after, endsAt, givenUpAt, factlessUntil, lower, upper, kept, keptByEarlier);
  }

  /** Whether its edge, if it has one, is beyond each of these rows that is final by its end. */
  public boolean leavesNoFinalWindow(Derivations all, String output) {
    return !(kept.getOrDefault(output, Kept.NOTHING).windows.orElse(null) instanceof Windows own)
        || all.rows(output).stream()
            .filter(row -> !own.has(row))
            .flatMap(row -> all.of(output, row, Stretch.ALL).stream())
            .allMatch(way -> way.finalTime().latest() > endsAt);
  }

  /**
   * Whether its edge leaves a fact at this clock to nobody: all its own rows of one name are beyond
   * the edge, and all those of the next version are not.
   */
  public boolean losesAFactAtItsEdge(Derivations old, Derivations next, String output, long clock) {
    if (!(kept.getOrDefault(output, Kept.NOTHING).windows.orElse(null) instanceof Windows own)) {
      return false;
    }
    var later = rowsByName(next, output, clock);
    return rowsByName(old, output, clock).entrySet().stream()
        .anyMatch(
            rows ->
                rows.getValue().stream().noneMatch(own::has)
                    && later.get(rows.getKey()) instanceof List<List<Object>> others
                    && others.stream().allMatch(own::has));
  }

  private static Map<List<Object>, List<List<Object>>> rowsByName(
      Derivations all, String output, long clock) {
    var instant = new Stretch(clock - 1, clock, Event.NEVER);
    return all.rows(output).stream()
        .filter(
            row ->
                all.of(output, row, instant).stream()
                    .anyMatch(way -> way.hasAnEvent() && way.place() == Derivation.Place.INSIDE))
        .collect(Collectors.groupingBy(Tenure::namesIn));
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
    if (isLeftToTheNext(output, derivation) && derivation.finalTime().latest() > factlessUntil) {
      return false;
    }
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
  public boolean owes(
      String output,
      List<Object> row,
      Derivation derivation,
      boolean spanIsBounded,
      long progress) {
    if (derivation.finalTime().equals(FinalTime.AT_ONCE)) {
      return isEverInForce() && after < progress;
    }
    FinalTime time = derivation.finalTime();
    if (!derivation.mayHaveAFact() && time.isExact() && isListed(output, row, derivation)) {
      return time.isSurelyWithin(after, Math.min(progress, givenUpAt));
    }
    long through = Math.min(progress, lastTimeFor(derivation));
    return surelyOwns(output, derivation, spanIsBounded)
        && derivation.finalTime().isSurelyWithin(after, through);
  }

  /**
   * Whether it may give a row because the next version would pass over that very row, or over one
   * for the same names that takes its place: a fact's for a listed deadline, or the reverse.
   *
   * @param listed what the next version derives with no fact at all
   */
  public boolean mayBridge(
      Derivations own, Derivations next, Derivations listed, String output, List<Object> row) {
    if (!kept.getOrDefault(output, Kept.NOTHING).isBridged) {
      return false;
    }
    long clock = stretchOf(output).through();
    Predicate<Derivation> isPassedOver =
        way -> way.mayHaveAFact() && Math.min(way.lastClock(), way.lastFact()) <= clock;
    Set<Derivation> ways = own.of(output, row, Stretch.ALL);
    return waysOf(next, output, row::equals).anyMatch(isPassedOver)
        || (ways.stream().anyMatch(way -> !way.hasAnEvent())
            && waysOf(next, output, other -> namesIn(other).equals(namesIn(row)))
                .anyMatch(isPassedOver))
        || (own.of(output, row, new Stretch(clock, endsAt, Event.NEVER)).stream()
                .anyMatch(way -> way.place() != Derivation.Place.OUTSIDE)
            && waysOf(listed, output, other -> namesIn(other).equals(namesIn(row)))
                .anyMatch(way -> way.finalTime().earliest() <= endsAt));
  }

  /**
   * Whether it leaves an open tick's row to a next version that derives it, and may not give it.
   */
  public boolean strands(
      Derivations own, Tenure following, Derivations next, String output, List<Object> row) {
    if (!kept.getOrDefault(output, Kept.NOTHING).endsTicks) {
      return false;
    }
    Tenure later = following.forRow(output, row);
    return own.of(output, row, forRow(output, row).stretchOf(output)).stream()
            .allMatch(
                way ->
                    isLeftToTheNext(output, way)
                        && way.place() == Derivation.Place.INSIDE
                        && way.finalTime()
                            .isSurelyWithin(Math.max(after, factlessUntil), givenUpAt))
        && next.rows(output).contains(row)
        && next.of(output, row, later.stretchOf(output)).stream()
            .noneMatch(way -> later.mayGive(output, row, way));
  }

  private static Stream<Derivation> waysOf(
      Derivations all, String output, Predicate<List<Object>> rows) {
    return all.rows(output).stream()
        .filter(rows)
        .flatMap(row -> all.of(output, row, Stretch.ALL).stream());
  }

  private static List<Object> namesIn(List<Object> row) {
    return row.stream().filter(String.class::isInstance).toList();
  }

  private boolean isListed(String output, List<Object> row, Derivation derivation) {
    return !derivation.hasAnEvent()
        && kept.getOrDefault(output, Kept.NOTHING).listed.mayHave(row, derivation.finalTime());
  }

  private boolean isLeftToTheNext(String output, Derivation derivation) {
    return kept.getOrDefault(output, Kept.NOTHING).endsTicks && !derivation.hasAnEvent();
  }

  public boolean mayGive(String output, List<Object> row, Derivation derivation) {
    FinalTime time = derivation.finalTime();
    long last =
        isLeftToTheNext(output, derivation) ? Math.min(givenUpAt, factlessUntil) : givenUpAt;
    if (derivation.place() != Derivation.Place.OUTSIDE && time.mayBeWithin(after, last)) {
      return true;
    }
    if (isListed(output, row, derivation) && time.mayBeWithin(after, givenUpAt)) {
      return true;
    }
    return !derivation.surelyHasAFact()
        && (time.mayBeWithin(after, Math.min(givenUpAt, factlessUntil))
            || (time.earliest() == Event.NEVER && isEverInForce()));
  }
}
