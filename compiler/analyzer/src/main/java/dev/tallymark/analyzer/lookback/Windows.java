package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.PinnedZone;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Each way to round or to label a time divides all times into periods. So what a row shows tells
 * which period a time lies in, and that fixes each window which those periods do not straddle.
 */
final class Windows {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final Term UTC = new Term.Symbol(PinnedZone.pin("UTC").orElseThrow());

  /** From the year down. A label tells a unit if it shows that one and all before it. */
  private static final List<String> UNITS =
      List.of("year", "quarter", "month", "day", "hour", "minute", "second");

  /** For each of those, the letters of {@code format_time} that give it. */
  private static final List<String> LETTERS =
      List.of("YF", "mbBFj", "mbBFj", "dFj", "HT", "MT", "ST");

  private static final Map<String, Long> LENGTHS =
      Map.of("week", 7 * DAY, "day", DAY, "hour", DAY / 24, "minute", 60_000L, "second", 1_000L);

  /**
   * @param unit empty for periods that begin at the multiples of their length
   * @param length while the clocks are not changed. It is 0 for months and longer periods.
   */
  private record Periods(String unit, long length, Term zone) {
    static Periods every(long length) {
      return new Periods("", length, UTC);
    }

    static Periods of(String unit, Term zone) {
      long length = LENGTHS.getOrDefault(unit, 0L);
      return zone.equals(UTC) && 0 < length && length <= DAY
          ? every(length)
          : new Periods(unit, length, zone);
    }

    long roughLength() {
      return switch (unit) {
        case "month" -> 30 * DAY;
        case "quarter" -> 91 * DAY;
        case "year" -> 365 * DAY;
        default -> length;
      };
    }

    boolean lieWithin(Periods wider) {
      if (!zone.equals(wider.zone)) {
        return false;
      }
      if (unit.isEmpty() || wider.unit.isEmpty()) {
        return unit.isEmpty() && (wider.unit.isEmpty() ? wider.length : DAY) % length == 0;
      }
      return unit.equals(wider.unit)
          || (wider.unit.equals("week")
              ? UNITS.indexOf(unit) >= UNITS.indexOf("day")
              : UNITS.indexOf(unit) > UNITS.indexOf(wider.unit));
    }
  }

  private enum Mark {
    START,
    END,
    NUMBER
  }

  /** The term has one value in each of the periods of the time. */
  private record Rounding(
      Term term, Mark mark, Term time, Periods periods, Optional<CalendarCall> calendar) {}

  /** The name says which of the periods the time lies in. */
  private record Told(Term time, Periods periods, Term name, Optional<CalendarCall> calendar) {}

  private final FixedTerms fixed;
  private final Predicate<CalendarCall> isSteady;
  private final boolean withinAYear;
  private final Map<List<Term>, SortedMap<Integer, Term>> unitsShown = new HashMap<>();
  private final Set<Told> told = new LinkedHashSet<>();

  /** {@code isSteady} says whether a zone's clocks stay as they are around the change. */
  Windows(FixedTerms fixed, Predicate<CalendarCall> isSteady, boolean withinAYear) {
    this.withinAYear = withinAYear;
    this.fixed = fixed;
    this.isSteady = isSteady;
  }

  /** From a term that is fixed, and has this name. */
  void learnFrom(Term term, Term name) {
    roundingOf(term)
        .ifPresent(
            it -> told.add(new Told(it.time, it.periods, fixed.coin(it.mark, name), it.calendar)));
    if (CalendarCall.of(term).orElse(null) instanceof CalendarCall label
        && !label.isAnEdge()
        && fixed.nameOf(label.zone()).orElse(null) instanceof Term zone) {
      SortedMap<Integer, Term> shown =
          unitsShown.computeIfAbsent(List.of(label.time(), zone), _ -> new TreeMap<>());
      IntStream.range(0, UNITS.size())
          .filter(unit -> shows(label, unit))
          .forEach(unit -> shown.putIfAbsent(unit, fixed.coin(label.what(), name)));
      if (withinAYear && label.functor() == Functor.PART_OF && label.what().equals("week")) {
        told.add(new Told(label.time(), Periods.of("week", zone), name, Optional.of(label)));
      }
      int first = withinAYear ? 1 : 0;
      int units =
          first + (int) IntStream.iterate(first, shown::containsKey, unit -> unit + 1).count();
      if (units > first) {
        Term names = fixed.coin(List.copyOf(shown.headMap(units).values()));
        told.add(
            new Told(
                label.time(), Periods.of(UNITS.get(units - 1), zone), names, Optional.of(label)));
      }
    }
  }

  private static boolean shows(CalendarCall label, int unit) {
    if (label.functor() == Functor.PART_OF) {
      String own = UNITS.get(unit);
      return label.what().equals(own) || (label.what().equals("month") && own.equals("quarter"));
    }
    String pattern = label.what().replace("%%", "");
    return LETTERS.get(unit).chars().anyMatch(letter -> pattern.contains("%" + (char) letter));
  }

  /** The name of a term that rounds a time, if what has been learnt fixes it. */
  Optional<Term> nameOf(Term term) {
    return roundingOf(term).flatMap(this::nameOf);
  }

  Optional<Term> nameOfTick(Term tick, long period) {
    return nameOf(new Rounding(tick, Mark.START, tick, Periods.every(period), Optional.empty()));
  }

  /**
   * The longest periods whose start the row fixes. Empty also if the window ends there, since a
   * longer one then only counts some facts again.
   */
  Optional<LongerWindow.Starts> startsIn(Way way, Derivations version) {
    var found = new ArrayList<Rounding>();
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)) {
        List.of(left, right).forEach(side -> addRoundingsIn(side, found));
        if (operator == Literal.Operator.EQUAL
            && left instanceof Term.Call(var functor, var parts, _)
            && functor == Functor.MODULO
            && right instanceof Term.Numeric(long rest, _)
            && rest == 0) {
          rounding(parts.getFirst(), Mark.START, parts.getFirst(), parts.getLast())
              .ifPresent(found::add);
        }
      } else if (version.tickOf(literal).orElse(null) instanceof Relation.Tick tick) {
        Term time = ((Literal.Atom) literal).arguments().getFirst();
        found.add(
            new Rounding(time, Mark.START, time, Periods.every(tick.period()), Optional.empty()));
      }
    }
    return found.stream()
        .filter(one -> one.mark == Mark.START && fixed.has(one.term))
        .max(Comparator.comparingLong(one -> one.periods.roughLength()))
        .flatMap(window -> startsOf(window, way, version));
  }

  private void addRoundingsIn(Term term, List<Rounding> found) {
    roundingOf(term).ifPresent(found::add);
    if (term instanceof Term.Call call) {
      call.arguments().forEach(part -> addRoundingsIn(part, found));
    }
  }

  private Optional<LongerWindow.Starts> startsOf(Rounding window, Way way, Derivations version) {
    long length = window.periods.roughLength();
    long lateness = version.longestLateness();
    if (!window.periods.unit.isEmpty()) {
      Optional<CalendarPeriods> calendar =
          Optional.of(window.periods.zone)
              .filter(Term.Symbol.class::isInstance)
              .flatMap(zone -> pinned(((Term.Symbol) zone).value()))
              .map(zone -> new CalendarPeriods(window.periods.unit, PinnedZone.read(zone)));
      return Optional.of(
          new LongerWindow.Starts(
              length,
              calendar.map(it -> it::start),
              start -> calendar.map(it -> it.end(start)).orElse(start) + lateness));
    }
    var start = new Variable("the window's start", Type.TIME);
    long delay =
        new ImpliedBounds(
                version.needs(),
                Literals.concat(way.body(), List.of(Literals.equal(start, window.term))))
            .delayOf(way.waits(), start);
    return delay <= lateness
        ? Optional.empty()
        : Optional.of(
            new LongerWindow.Starts(
                length,
                Optional.<LongUnaryOperator>of(time -> Math.floorDiv(time, length) * length)
                    .filter(_ -> delay < Time.FOR_EVER),
                first -> first + delay));
  }

  /** A constant in a call has its rules with it, and one that a variable is set to has not. */
  private static Optional<String> pinned(String zone) {
    return zone.contains("\n") ? Optional.of(zone) : PinnedZone.pin(zone);
  }

  private Optional<Term> nameOf(Rounding window) {
    for (Told one : told) {
      Optional<Term> offset =
          window.mark == Mark.NUMBER ? Optional.empty() : fixed.distance(one.time, window.term);
      boolean isInside =
          fixed.areEqual(one.time, window.time)
              || (window.mark != Mark.NUMBER && fixed.areEqual(one.time, window.term));
      if (isInside && one.periods.lieWithin(window.periods)) {
        return Optional.of(fixed.coin(window.mark, window.periods, one.periods, one.name));
      }
      // Two values of the window are so far apart that no period holds both, wherever it begins.
      if (offset.isPresent()
          && 0 < one.periods.length
          && one.periods.length <= window.periods.length
          && one.calendar.stream().allMatch(isSteady)
          && window.calendar.stream().allMatch(isSteady)) {
        return Optional.of(
            fixed.coin(window.mark, window.periods, one.periods, one.name, offset.get()));
      }
    }
    return Optional.empty();
  }

  private Optional<Rounding> roundingOf(Term term) {
    if (CalendarCall.of(term).orElse(null) instanceof CalendarCall edge) {
      Mark mark = edge.functor() == Functor.START_OF ? Mark.START : Mark.END;
      return fixed
          .nameOf(edge.zone())
          .filter(_ -> edge.isAnEdge())
          .map(
              zone ->
                  new Rounding(
                      term, mark, edge.time(), Periods.of(edge.what(), zone), Optional.of(edge)));
    }
    if (!(term instanceof Term.Call(Functor functor, List<Term> parts, Type type))
        || !Linear.isInteger(type)) {
      return Optional.empty();
    }
    Term left = parts.getFirst();
    Term right = parts.getLast();
    return switch (functor) {
      case BUCKET -> rounding(term, Mark.START, left, right);
      case DIVIDE -> rounding(term, Mark.NUMBER, left, right);
      case SUBTRACT ->
          right instanceof Term.Call(var inner, var own, _)
                  && inner == Functor.MODULO
                  && own.getFirst().equals(left)
              ? rounding(term, Mark.START, left, own.getLast())
              : Optional.empty();
      case MULTIPLY ->
          left instanceof Term.Call(var inner, var own, _)
                  && inner == Functor.DIVIDE
                  && own.getLast().equals(right)
              ? rounding(term, Mark.START, own.getFirst(), right)
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private Optional<Rounding> rounding(Term term, Mark mark, Term time, Term width) {
    return fixed
        .nameOf(width)
        .map(Linear::of)
        .filter(it -> it.isConstant() && it.constant() > 0)
        .map(it -> new Rounding(term, mark, time, Periods.every(it.constant()), Optional.empty()));
  }
}
