package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shows that later rules only add conditions to old ones that never wait. The old rules then derive
 * each row of the later ones from the same facts or fewer, and so no later. That is how a runaway
 * is usually mended, and its rules must not run on beside their successor.
 */
final class NarrowerRules {
  private static final int MAX_STEPS = 2_000;

  private final Analysis old;
  private final Analysis next;
  private int steps;

  NarrowerRules(Analysis old, Analysis next) {
    this.old = old;
    this.next = next;
  }

  /** False if it cannot be shown. */
  boolean holdFor(String output) {
    return old.needs().dependencies().beneath(List.of(output), _ -> false).stream()
        .allMatch(this::isNarrower);
  }

  private boolean isNarrower(String name) {
    List<Rule> oldRules = old.needs().dependencies().rules(name);
    if (oldRules.stream()
        .anyMatch(rule -> rule.body().stream().anyMatch(Literal.Point.class::isInstance))) {
      return false;
    }
    return !(next.program().relations().get(name) instanceof Relation later)
        || (later.kind().equals(old.program().relation(name).kind())
            && next.needs().dependencies().rules(name).stream()
                .allMatch(rule -> oldRules.stream().anyMatch(wide -> implies(rule, wide))));
  }

  /** Whether the wide rule's variables can be given terms of the other, so that it follows. */
  private boolean implies(Rule rule, Rule wide) {
    var images = new HashMap<Variable, Term>();
    List<Literal> wanted =
        wide.body().stream()
            .sorted(Comparator.comparing(literal -> !(literal instanceof Literal.Atom)))
            .toList();
    return matches(wide.head().arguments(), rule.head().arguments(), images)
        && follows(wanted, rule.body(), images);
  }

  private boolean follows(List<Literal> wanted, List<Literal> body, Map<Variable, Term> images) {
    if (wanted.isEmpty()) {
      return true;
    }
    Literal first = wanted.getFirst();
    List<Literal> rest = wanted.subList(1, wanted.size());
    for (Literal found : body) {
      var more = new HashMap<>(images);
      if (++steps <= MAX_STEPS && matches(first, found, more) && follows(rest, body, more)) {
        return true;
      }
    }
    return steps <= MAX_STEPS
        && first instanceof Literal.Comparison(var operator, var left, var right, _)
        && images.keySet().containsAll(Variables.of(first))
        && isProved(
            operator,
            Substitution.of(images).apply(left),
            Substitution.of(images).apply(right),
            body)
        && follows(rest, body, images);
  }

  private boolean isProved(Operator operator, Term left, Term right, List<Literal> body) {
    return switch (operator) {
      case GREATER, GREATER_OR_EQUAL -> isProved(operator.turned(), right, left, body);
      case LESS, LESS_OR_EQUAL -> {
        if (!alwaysHasValue(left) || !alwaysHasValue(right)) {
          yield false;
        }
        var one = new Term.Numeric(1, left.type());
        Term low =
            operator == Operator.LESS
                ? new Term.Call(Functor.ADD, List.of(left, one), left.type())
                : left;
        yield next.needs().proves(body, low, right);
      }
      default -> false;
    };
  }

  private static boolean alwaysHasValue(Term term) {
    return Linear.isInteger(term.type()) && !PartialCalls.areIn(Linear.of(term));
  }

  private static boolean matches(Literal wanted, Literal found, Map<Variable, Term> images) {
    return switch (wanted) {
      case Literal.Atom atom ->
          found instanceof Literal.Atom other
              && atom.relation().equals(other.relation())
              && matches(atom.arguments(), other.arguments(), images);
      case Literal.Comparison one ->
          found instanceof Literal.Comparison other
              && one.operator() == other.operator()
              && matches(
                  List.of(one.left(), one.right()), List.of(other.left(), other.right()), images);
      case Literal.Range one ->
          found instanceof Literal.Range other && matches(termsOf(one), termsOf(other), images);
      case Literal.Point _ -> false;
    };
  }

  private static List<Term> termsOf(Literal.Range range) {
    var terms = new ArrayList<Term>(List.of(range.value(), range.from(), range.to()));
    range.step().ifPresent(terms::add);
    return terms;
  }

  private static boolean matches(List<Term> wanted, List<Term> found, Map<Variable, Term> images) {
    boolean same = wanted.size() == found.size();
    for (int i = 0; same && i < wanted.size(); i++) {
      Term other = found.get(i);
      same =
          wanted.get(i).type() == other.type()
              && switch (wanted.get(i)) {
                case Variable variable ->
                    images.computeIfAbsent(variable, _ -> other).equals(other);
                case Term.Call call ->
                    other instanceof Term.Call its
                        && call.functor() == its.functor()
                        && matches(call.arguments(), its.arguments(), images);
                case Term.Symbol _, Term.Numeric _ -> wanted.get(i).equals(other);
              };
    }
    return same;
  }
}
