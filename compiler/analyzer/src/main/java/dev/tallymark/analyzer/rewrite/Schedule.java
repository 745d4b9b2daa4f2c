package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Takes literals out of a body, each only once those taken before bind what it reads. */
public final class Schedule {
  private final List<Literal> rest;
  private final Set<Variable> bound = new LinkedHashSet<>();

  public Schedule(List<Literal> body) {
    this.rest = new ArrayList<>(body);
  }

  /** What has not been taken, in the order of the body. */
  public List<Literal> rest() {
    return List.copyOf(rest);
  }

  public Set<Variable> bound() {
    return Collections.unmodifiableSet(bound);
  }

  /** The bound variables that the rest of the body or its surroundings still use. */
  public List<Variable> live(Set<Variable> usedOutside) {
    Set<Variable> used = Variables.of(rest);
    used.addAll(usedOutside);
    return bound.stream().filter(used::contains).toList();
  }

  public void take(Literal literal) {
    rest.remove(literal);
    bound.addAll(Variables.of(literal));
  }

  /** Takes every wanted literal that is ready or becomes so. */
  public List<Literal> takeAll(Predicate<Literal> wanted) {
    var taken = new ArrayList<Literal>();
    for (int before = -1; before != taken.size(); ) {
      before = taken.size();
      for (Literal literal : rest()) {
        if (wanted.test(literal) && ready(literal)) {
          take(literal);
          taken.add(literal);
        }
      }
    }
    return taken;
  }

  public boolean ready(Literal literal) {
    return switch (literal) {
      case Literal.Atom _ -> true;
      case Literal.Point point -> bound.containsAll(point.outer());
      case Literal.Range(var value, var from, var to, var step, _) ->
          known(from) && known(to) && known(step.orElse(to)) && (known(value) || free(value));
      case Literal.Comparison(var operator, var left, var right, _) ->
          (known(left) && known(right))
              || (operator == Literal.Operator.EQUAL
                  && ((known(left) && free(right)) || (known(right) && free(left))));
    };
  }

  private boolean known(Term term) {
    return bound.containsAll(Variables.of(term));
  }

  /** An aggregate's result is bound by the aggregate alone. */
  private boolean free(Term term) {
    return term instanceof Variable
        && rest.stream()
            .noneMatch(other -> other instanceof Literal.Aggregate a && a.result().equals(term));
  }
}
