package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.SharedFacts.Version;
import dev.tallymark.analyzer.lookback.SharedFacts.Way;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The clocks about a time for which two versions may show the same window, in a form that bounds no
 * clock, such as the text of a date. Their values are sampled, so it may be a little wider.
 */
record SharedWindow(long first, long last) {
  /** Samples lie at the cubes up to this one's, in milliseconds: over two years each way. */
  private static final int SAMPLES = 4_096;

  private static final int MAX_VALUES_FROM_TABLES = 64;

  /** Empty if no column is found to show a window in both. */
  static Optional<SharedWindow> around(long time, Version old, Version next) {
    var found = new ArrayList<SharedWindow>();
    int columns = old.ways().stream().mapToInt(way -> way.selection().row().size()).max().orElse(0);
    for (int column = 0; column < columns; column++) {
      List<NavigableMap<Long, Term>> later = samples(time, next, column);
      for (NavigableMap<Long, Term> had : samples(time, old, column)) {
        for (NavigableMap<Long, Term> has : later) {
          if (has.get(time) instanceof Term lastPassedOver
              && had.get(time + 1) instanceof Term firstLeft
              && endOfNearest(lastPassedOver, had, time).orElse(null) instanceof Long after
              && endOfNearest(firstLeft, has.descendingMap(), time + 1).orElse(null)
                  instanceof Long before) {
            found.add(new SharedWindow(Math.min(before + 1, time), Math.max(after - 1, time)));
          }
        }
      }
    }
    return found.stream()
        .reduce((a, b) -> new SharedWindow(Math.min(a.first, b.first), Math.max(a.last, b.last)));
  }

  /** The first sample beyond the nearest stretch with a value. */
  private static Optional<Long> endOfNearest(
      Term value, NavigableMap<Long, Term> samples, long time) {
    return samples.entrySet().stream()
        .filter(one -> one.getValue().equals(value))
        .map(Map.Entry::getKey)
        .min(Comparator.comparingLong(clock -> Math.abs(clock - time)))
        .flatMap(
            nearest ->
                samples.tailMap(nearest, false).entrySet().stream()
                    .filter(one -> !one.getValue().equals(value))
                    .map(Map.Entry::getKey)
                    .findFirst());
  }

  /** By the clock, for each formula of a column and each value that tables give it. */
  private static List<NavigableMap<Long, Term>> samples(long time, Version version, int column) {
    var clock = new Variable("sampled clock", Type.TIME);
    var row = new ArrayList<Term>();
    version.ways().stream()
        .flatMap(way -> formulas(way, column, clock, version.fixed()))
        .distinct()
        .forEach(row::add);
    if (row.isEmpty() || row.size() > MAX_VALUES_FROM_TABLES) {
      return List.of();
    }
    List<NavigableMap<Long, Term>> all =
        row.stream().<NavigableMap<Long, Term>>map(_ -> new TreeMap<>()).toList();
    row.add(clock);
    for (List<Term> values :
        version.fixed().rows(row, clocksAround(time, clock)).orElse(Set.of())) {
      for (int i = 0; i < all.size(); i++) {
        all.get(i).put(((Term.Numeric) values.getLast()).bits(), values.get(i));
      }
    }
    return all;
  }

  private static Stream<Term> formulas(Way way, int column, Variable clock, FixedRules fixed) {
    if (!(way.shape().soleClockOf(column).orElse(null) instanceof Variable own)) {
      return Stream.empty();
    }
    Term shown = Substitution.of(Map.of(own, clock)).apply(way.selection().row().get(column));
    Stream<Term> formulas = Stream.of(shown);
    for (Lookup lookup : Lookup.allOf(way.selection(), fixed.analysis())) {
      List<Variable> taken =
          Variables.of(shown).stream().filter(Variables.of(lookup.body())::contains).toList();
      if (!taken.isEmpty()) {
        Set<List<Term>> values = fixed.rows(List.copyOf(taken), lookup.body()).orElse(Set.of());
        if (values.size() > MAX_VALUES_FROM_TABLES) {
          return Stream.empty();
        }
        formulas =
            formulas.flatMap(
                formula ->
                    values.stream()
                        .map(
                            one ->
                                Substitution.by(
                                        name ->
                                            taken.contains(name)
                                                ? one.get(taken.indexOf(name))
                                                : name)
                                    .apply(formula)));
      }
    }
    return formulas.filter(formula -> Variables.of(formula).size() == 1);
  }

  private static List<Literal> clocksAround(long time, Variable clock) {
    var step = new Variable("sample", Type.NUMBER);
    Term square = new Term.Call(Functor.MULTIPLY, List.of(step, step), Type.NUMBER);
    Term cube = new Term.Call(Functor.MULTIPLY, List.of(square, step), Type.NUMBER);
    return List.of(
        new Literal.Range(
            step,
            new Term.Numeric(-SAMPLES, Type.NUMBER),
            new Term.Numeric(SAMPLES, Type.NUMBER),
            Optional.empty(),
            Span.NOWHERE),
        Literals.equal(
            clock,
            new Term.Call(
                Functor.ADD, List.of(new Term.Numeric(time, Type.TIME), cube), Type.TIME)));
  }
}
