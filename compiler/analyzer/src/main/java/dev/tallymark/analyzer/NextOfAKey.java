package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A rule with one row at {@code start}, which asks only for the first member after it: {@code min u
 * : { scan{route: r, at: u}, t < u, u <= t + 30d }}. The engine joins those two without forming
 * their pairs, so the key may have any number of rows. No depot can fold such a minimum for the
 * shards, so the join makes no further row leave.
 */
record NextOfAKey(Variable start, Variable member) {
  private record Order(Term low, Term high) {}

  static Optional<NextOfAKey> of(Rule rule, Aggregate least, Needs needs) {
    List<Literal> rows = changing(rule.body(), needs);
    rows.remove(least);
    List<Literal> members = changing(least.body(), needs);
    if (rows.size() != 1
        || members.size() != 1
        || !(rows.getFirst() instanceof Atom row)
        || !(members.getFirst() instanceof Atom member)) {
      return Optional.empty();
    }
    List<Variable> beyondTheKey =
        least.outer().stream().filter(one -> !member.arguments().contains(one)).toList();
    List<Literal> ties =
        least.body().stream()
            .filter(one -> !Collections.disjoint(Variables.of(one), beyondTheKey))
            .toList();
    List<Order> bounds = ties.stream().flatMap(one -> order(one).stream()).toList();
    for (Order first : bounds) {
      if (bounds.size() == ties.size()
          && first instanceof Order(Variable start, Variable time)
          && row.arguments().contains(start)
          && member.arguments().contains(time)
          && !least.outer().contains(time)) {
        var next = new NextOfAKey(start, time);
        boolean fits =
            bounds.size() > 1
                && next.isTimeOrGap(least.target().orElseThrow())
                && bounds.stream()
                    .filter(one -> !one.equals(first))
                    .allMatch(
                        one ->
                            next.isTimeOrGap(one.low)
                                && least.outer().containsAll(Variables.of(one.high)));
        return Optional.of(next).filter(_ -> fits);
      }
    }
    return Optional.empty();
  }

  private boolean isTimeOrGap(Term term) {
    return term.equals(member)
        || term.equals(new Term.Call(Functor.SUBTRACT, List.of(member, start), term.type()));
  }

  private static List<Literal> changing(List<Literal> body, Needs needs) {
    var changing = new ArrayList<>(body);
    changing.removeIf(needs::timeless);
    return changing;
  }

  private static Optional<Order> order(Literal literal) {
    if (!(literal instanceof Comparison(var operator, var left, var right, _))) {
      return Optional.empty();
    }
    return switch (operator) {
      case LESS, LESS_OR_EQUAL -> Optional.of(new Order(left, right));
      case GREATER, GREATER_OR_EQUAL -> Optional.of(new Order(right, left));
      default -> Optional.empty();
    };
  }
}
