package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Negation;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns {@code count : { body } = 0} into {@code !{ body }}, where nothing else reads the count.
 * One binding then refutes a candidate, and it no longer matters which bindings are distinct, so
 * fewer columns leave the depots. The negation waits for what the count did.
 */
public final class NegateZeroCounts {
  private final Map<Point, Point> written;

  private NegateZeroCounts(Draft draft) {
    written = new HashMap<>(draft.written());
  }

  public static Draft apply(Draft draft) {
    var pass = new NegateZeroCounts(draft);
    List<Clause> clauses = draft.clauses().stream().map(pass::rewrite).toList();
    return new Draft(clauses, draft.ranks(), pass.written);
  }

  private Clause rewrite(Clause clause) {
    var body = new ArrayList<>(clause.rule().body());
    for (Literal literal : clause.rule().body()) {
      if (literal instanceof Aggregate count && count.fold() == Literal.Fold.COUNT) {
        List<Literal> tests = zeroTests(count, clause);
        if (!tests.isEmpty()) {
          var negation = new Negation(count.outer(), count.body(), count.span());
          written.put(negation, count);
          body.removeAll(tests);
          body.replaceAll(other -> other.equals(count) ? negation : other);
        }
      }
    }
    return clause.part(clause.rule().head(), body);
  }

  /** All the uses of the count, if together they say that it is zero and no more. Else none. */
  private static List<Literal> zeroTests(Aggregate count, Clause clause) {
    List<Literal> others = clause.rule().body().stream().filter(l -> !l.equals(count)).toList();
    // In "n = count : { ... }, n = 0" the count has a second name.
    Set<Term> names = new HashSet<>(List.of(count.result()));
    var uses = new ArrayList<Literal>();
    for (Literal literal : others) {
      if (literal instanceof Comparison(var operator, Variable left, Variable right, _)
          && operator == Operator.EQUAL
          && List.of(left, right).contains(count.result())) {
        names.addAll(List.of(left, right));
        uses.add(literal);
      }
    }
    List<Literal> tests =
        others.stream()
            .filter(l -> !uses.contains(l) && !Collections.disjoint(Variables.of(l), names))
            .toList();
    Set<Variable> readElsewhere = Variables.of(clause.rule().head());
    readElsewhere.addAll(count.outer());
    clause.order().ifPresent(order -> readElsewhere.addAll(Variables.of(order)));
    if (tests.isEmpty()
        || !Collections.disjoint(readElsewhere, names)
        || !tests.stream().allMatch(NegateZeroCounts::allowsOnlyZero)) {
      return List.of();
    }
    uses.addAll(tests);
    return uses;
  }

  /** A count is never negative. */
  private static boolean allowsOnlyZero(Literal test) {
    return test instanceof Comparison(var operator, var left, var right, _)
        && (allowsOnlyZero(left, operator, right)
            || allowsOnlyZero(right, operator.turned(), left));
  }

  private static boolean allowsOnlyZero(Term count, Operator operator, Term limit) {
    return count instanceof Variable
        && limit instanceof Term.Numeric(long value, Type type)
        && type != Type.FLOAT
        && switch (operator) {
          case EQUAL, LESS_OR_EQUAL -> value == 0;
          case LESS -> value == 1;
          default -> false;
        };
  }
}
