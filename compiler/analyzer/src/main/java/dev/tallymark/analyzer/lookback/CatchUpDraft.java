package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.CatchUpRules.Times;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The rules of a catch-up as they are being written, and the pieces that each of its tests uses.
 */
record CatchUpDraft(
    Analysis analysis,
    Derivations next,
    Supplier<List<CatchUpRules.Past>> past,
    Times times,
    TableReader tables,
    ProgramDraft draft,
    StampTests names,
    Set<String> tooOld) {
  /** The rules have too many ways to derive a row to be tested one by one. */
  static final class TooManyWays extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  CatchUpDraft(
      Analysis next, Supplier<List<CatchUpRules.Past>> past, Times times, TableReader tables) {
    this(
        next,
        new Derivations(next),
        past,
        times,
        tables,
        new ProgramDraft(next.program()),
        new StampTests("catch-up"),
        new TreeSet<>());
  }

  List<Rule> finalAfter(String output, long time, String suffix) {
    if (time >= times.until()) {
      return List.of();
    }
    Function<Literal, List<List<Literal>>> isLater =
        literal ->
            next.waitsOf(literal).stream()
                .map(wait -> new RowTest(List.of(), wait).after(time))
                .toList();
    return new RowParts(next, draft, suffix + output, _ -> time == Time.NEVER, isLater).of(output);
  }

  List<Literal> applied(List<Literal> test, List<Term> values) {
    Set<Variable> used = Variables.of(test);
    var columns = new ArrayList<Term>();
    var given = new ArrayList<Term>();
    for (int i = 0; i < values.size(); i++) {
      for (Variable column : used) {
        if (column.name().equals(RowTest.column(i, column.type()).name())) {
          columns.add(column);
          given.add(values.get(i));
        }
      }
    }
    return names.instance(columns, test, given);
  }

  List<Literal> anyOf(List<List<Literal>> tests, List<Term> values) {
    if (tests.size() == 1) {
      return applied(tests.getFirst(), values);
    }
    Set<Variable> outer = Variables.ofTerms(values);
    List<Literal> noneHolds =
        tests.stream().map(test -> StampTests.none(applied(test, values), outer)).toList();
    return List.of(StampTests.none(noneHolds, outer));
  }

  static List<Literal> after(List<Term> wait, long time) {
    return time == Time.NEVER ? List.of() : new RowTest(List.of(), wait).after(time);
  }

  List<List<Term>> latestWaits(Way way) {
    List<RowTest> each = way.waits().stream().map(w -> new RowTest(way.body(), w)).toList();
    return RowTest.widest(each, next.needs()).stream().map(RowTest::ends).toList();
  }

  /**
   * The rule with the least times of its candidates spelled out, which bounds its look-back. Empty
   * if the tables leave it no candidate that is final by the change.
   */
  Optional<Rule> narrowed(String output, Way way, List<Literal> test) {
    var body = new ArrayList<>(Literals.concat(way.body(), test));
    var fixed = new ArrayList<>(body.stream().filter(next.needs()::timeless).toList());
    way.waits().forEach(wait -> fixed.add(StampTests.noLater(wait, times.until())));
    Set<Variable> known = Variables.bound(fixed, Set.of());
    fixed.removeIf(literal -> !known.containsAll(Variables.of(literal)));
    Set<Variable> placing = Variables.of(body.stream().filter(l -> !fixed.contains(l)).toList());
    List<Variable> numbers =
        placing.stream().filter(v -> known.contains(v) && Linear.isInteger(v.type())).toList();
    if (new TableQuestions(draft.current(), tables).ranges(numbers, fixed).orElse(null)
        instanceof List<LongSummaryStatistics> ranges) {
      if (ranges.isEmpty()) {
        return Optional.empty();
      }
      for (int i = 0; i < numbers.size(); i++) {
        body.add(ImpliedBounds.atLeast(numbers.get(i), ranges.get(i).getMin()));
      }
    }
    return Optional.of(
        new Rule(new Literal.Atom(output, way.row(), Span.NOWHERE), body, Span.NOWHERE));
  }

  static List<Way> all(Optional<List<Way>> ways) {
    return ways.orElseThrow(TooManyWays::new);
  }
}
