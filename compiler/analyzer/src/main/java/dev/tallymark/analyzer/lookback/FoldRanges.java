package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The ranges of counts and sums over tables, which bound a window that is that long. Each is given
 * as a {@link ColumnRange} that is named after the aggregate's place, which rewrites keep.
 */
final class FoldRanges {
  /** Some 35 years. A sum of values up to this cannot wrap around within a probe's memory. */
  private static final long TOO_LARGE = 1L << 40;

  private static final Term ZERO = new Term.Numeric(0, Type.NUMBER);

  private FoldRanges() {}

  static List<ColumnRange> of(Program program, TableReader tables) {
    var rules = new TableQuestions(program, tables);
    Dependencies dependencies = Dependencies.of(program);
    var byPlace = new TreeMap<String, LongSummaryStatistics>();
    for (Rule rule : program.rules()) {
      for (Literal.Point point : Literals.points(rule.body())) {
        if (point instanceof Literal.Aggregate fold
            && addsUp(fold)
            && dependencies.timeless(fold)) {
          var range = byPlace.computeIfAbsent(nameOf(fold), _ -> new LongSummaryStatistics());
          Term each = fold.target().orElse(new Term.Numeric(1, Type.NUMBER));
          range.accept(greatestSum(fold, each, rules));
          range.accept(
              fold.target().isEmpty()
                  ? 0
                  : -greatestSum(
                      fold,
                      call(Functor.SUBTRACT, ZERO, call(Functor.MAX, each, number(-TOO_LARGE))),
                      rules));
        }
      }
    }
    byPlace.values().removeIf(one -> Math.max(-one.getMin(), one.getMax()) >= TOO_LARGE);
    return byPlace.entrySet().stream()
        .map(
            one ->
                new ColumnRange(one.getKey(), 0, one.getValue().getMin(), one.getValue().getMax()))
        .toList();
  }

  /** The body, and what the ranges say of its aggregates. */
  static List<Literal> statedIn(List<Literal> body, List<ColumnRange> ranges) {
    var stated = new ArrayList<>(body);
    for (Literal literal : body) {
      for (ColumnRange range : ranges) {
        if (literal instanceof Literal.Aggregate fold
            && addsUp(fold)
            && range.table().equals(nameOf(fold))) {
          stated.add(ImpliedBounds.atLeast(fold.result(), range.least()));
          stated.add(ImpliedBounds.atMost(fold.result(), range.greatest()));
        }
      }
    }
    return List.copyOf(stated);
  }

  private static boolean addsUp(Literal.Aggregate fold) {
    return (fold.fold() == Literal.Fold.COUNT || fold.fold() == Literal.Fold.SUM)
        && Linear.isInteger(fold.result().type())
        && !fold.span().equals(Span.NOWHERE);
  }

  private static String nameOf(Literal.Aggregate fold) {
    return "fold/" + fold.span().start();
  }

  /**
   * Of the positive values alone, in any group. So the tests that need a value from a fact can be
   * left out.
   */
  private static long greatestSum(Literal.Aggregate fold, Term each, TableQuestions rules) {
    Set<Variable> bound = Variables.bound(fold.body(), Set.of());
    List<Literal> members =
        fold.body().stream().filter(one -> bound.containsAll(Variables.of(one))).toList();
    if (members.isEmpty()
        || !bound.containsAll(fold.over())
        || !bound.containsAll(Variables.of(each))) {
      return TOO_LARGE;
    }
    List<Variable> group = fold.outer().stream().filter(bound::contains).toList();
    Term positive = call(Functor.MIN, call(Functor.MAX, each, ZERO), number(TOO_LARGE));
    var body =
        new ArrayList<>(
            Substitution.by(
                    one ->
                        group.contains(one)
                            ? one
                            : new Variable(one.name() + " of any", one.type()))
                .body(members));
    var sum = new Variable("the sum", Type.NUMBER);
    body.add(
        new Literal.Aggregate(
            sum,
            Literal.Fold.SUM,
            Optional.of(positive),
            fold.over(),
            group,
            members,
            Span.NOWHERE));
    return rules
        .ranges(List.of(sum), body)
        .map(all -> all.isEmpty() ? 0 : all.getFirst().getMax())
        .orElse(TOO_LARGE);
  }

  private static Term number(long value) {
    return new Term.Numeric(value, Type.NUMBER);
  }

  private static Term call(Functor functor, Term left, Term right) {
    return new Term.Call(functor, List.of(left, right), Type.NUMBER);
  }
}
