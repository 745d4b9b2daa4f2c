package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * An aggregate's body, divided so that each of its bindings names its own group, with no help from
 * the rule around it.
 *
 * @param members the literals that need no outer variable
 * @param key the variables that name a group: outer ones, and the panes of a window that slides
 * @param choice the comparisons by which the outer variables choose among the panes
 */
record Groups(List<Literal> members, Set<Variable> key, List<Literal> choice) {

  /** Empty if the rule compares its own values with those of single rows. */
  static Optional<Groups> of(Aggregate aggregate) {
    var alone = new Schedule(aggregate.body());
    List<Literal> members = alone.takeAll(_ -> true);
    List<Literal> choice = alone.rest();
    var key = new LinkedHashSet<>(aggregate.outer());
    key.addAll(Variables.of(choice));
    key.retainAll(alone.bound());
    var chosen = new HashSet<>(key);
    chosen.addAll(aggregate.outer());
    boolean fits =
        choice.stream().allMatch(Comparison.class::isInstance)
            && chosen.containsAll(Variables.of(choice))
            && alone.bound().containsAll(Variables.ofTerms(aggregate.target().stream().toList()))
            && key.stream()
                .allMatch(v -> aggregate.outer().contains(v) || isPane(v, members, aggregate));
    return fits ? Optional.of(new Groups(members, key, choice)) : Optional.empty();
  }

  /** Whether it is a bucket of what is counted, so that no member lies in two of them. */
  private static boolean isPane(Variable variable, List<Literal> members, Aggregate aggregate) {
    return members.stream()
        .anyMatch(
            literal ->
                literal instanceof Comparison(var operator, var left, Term.Call call, _)
                    && operator == Operator.EQUAL
                    && left.equals(variable)
                    && call.functor() == Functor.BUCKET
                    && aggregate.over().containsAll(Variables.of(call)));
  }
}
