package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a rewrite must know to replace the body of a point. */
public final class Points {
  private Points() {}

  /** The variables whose distinct bindings change the result. None do for a minimum or maximum. */
  public static List<Variable> counted(Literal.Point point) {
    return point instanceof Aggregate aggregate && !isExtreme(aggregate)
        ? aggregate.over()
        : List.of();
  }

  /** Whether it is a minimum or a maximum. */
  public static boolean isExtreme(Literal.Point point) {
    return point instanceof Aggregate aggregate
        && (aggregate.fold() == Literal.Fold.MIN || aggregate.fold() == Literal.Fold.MAX);
  }

  /** The variables that the point takes from outside, and those of its target. */
  public static Set<Variable> read(Literal.Point point) {
    var read = new LinkedHashSet<>(point.outer());
    if (point instanceof Aggregate aggregate) {
      aggregate.target().ifPresent(target -> read.addAll(Variables.of(target)));
    }
    return read;
  }

  /** The same point over another body. It stops ranging over variables that are gone. */
  public static Literal.Point with(Literal.Point point, List<Literal> body) {
    return with(point, body, point instanceof Aggregate aggregate ? aggregate.over() : List.of());
  }

  public static Literal.Point with(
      Literal.Point point, List<Literal> body, Collection<Variable> over) {
    Set<Variable> own = Variables.of(body);
    point.outer().forEach(own::remove);
    return switch (point) {
      case Literal.Negation(var outer, _, var span) ->
          new Literal.Negation(outer, List.copyOf(body), span);
      case Aggregate(var result, var fold, var target, _, var outer, _, var span) ->
          new Aggregate(
              result,
              fold,
              target,
              over.stream().filter(own::contains).toList(),
              outer,
              List.copyOf(body),
              span);
    };
  }

  /** Whether it only tests the results of aggregates, each of which its rule could compute too. */
  public static boolean onlyTestsAggregates(Literal.Negation negation) {
    return negation.body().stream()
        .allMatch(
            literal ->
                literal instanceof Literal.Comparison
                    || (literal instanceof Literal.Aggregate aggregate
                        && negation.outer().containsAll(aggregate.outer())));
  }
}
