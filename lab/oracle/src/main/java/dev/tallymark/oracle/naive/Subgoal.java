package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A part of a conjunction. Atoms have only variables, and expressions have one value or none. */
sealed interface Subgoal {
  /** Every variable in it, at any depth. */
  Set<String> variables();

  record Match(String relation, List<String> arguments) implements Subgoal {
    @Override
    public Set<String> variables() {
      return new LinkedHashSet<>(arguments);
    }
  }

  record Read(String state, List<String> arguments, String time, Optional<ReferenceTable> reference)
      implements Subgoal {
    @Override
    public Set<String> variables() {
      var variables = new LinkedHashSet<>(arguments);
      variables.add(time);
      return variables;
    }
  }

  record Tick(long period, String time) implements Subgoal {
    @Override
    public Set<String> variables() {
      return Set.of(time);
    }
  }

  record Compare(Literal.Operator operator, boolean expected, Expr left, Expr right)
      implements Subgoal {
    @Override
    public Set<String> variables() {
      var variables = Expressions.variables(left);
      variables.addAll(Expressions.variables(right));
      return variables;
    }
  }

  record Range(String value, List<Expr> limits) implements Subgoal {
    @Override
    public Set<String> variables() {
      var variables = new LinkedHashSet<>(List.of(value));
      limits.forEach(limit -> variables.addAll(Expressions.variables(limit)));
      return variables;
    }
  }

  /** Its body is a disjunction of conjunctions. */
  sealed interface Point extends Subgoal {
    List<List<Subgoal>> body();

    @Override
    default Set<String> variables() {
      var variables = new LinkedHashSet<String>();
      body().forEach(branch -> branch.forEach(part -> variables.addAll(part.variables())));
      return variables;
    }
  }

  record None(List<List<Subgoal>> body) implements Point {}

  /** Each branch of the body binds {@code target}. Only a top or bottom has over one place. */
  record Fold(
      String result, Literal.Fold fold, long places, String target, List<List<Subgoal>> body)
      implements Point {}
}
