package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** What {@link Program} promises the analyzer, checked without the code that made it. */
final class WellFormed {
  private final Program program;

  /** Every variable of the rule so far: a name is introduced by one body only. */
  private final Set<String> introduced = new HashSet<>();

  private WellFormed(Program program) {
    this.program = program;
  }

  static void check(Program program) {
    for (Rule rule : program.rules()) {
      var checker = new WellFormed(program);
      Set<Term> bound = checker.body(rule.body(), List.of());
      checker.columns(rule.head());
      assertThat(rule.head().arguments()).allMatch(term -> known(term, bound));
    }
  }

  private Set<Term> body(List<Literal> body, List<Term.Variable> outer) {
    var bound = new HashSet<Term>(outer);
    var waiting = new ArrayList<>(body);
    while (waiting.removeIf(literal -> runs(literal, bound))) {}
    assertThat(waiting).as("subgoals that can never run").isEmpty();
    for (Term term : bound) {
      if (term instanceof Term.Variable variable && !outer.contains(variable)) {
        assertThat(introduced.add(variable.name())).as("%s means one variable", variable).isTrue();
      }
    }
    for (Literal literal : body) {
      switch (literal) {
        case Literal.Atom atom -> {
          columns(atom);
          assertThat(atom.arguments()).noneMatch(Term.Call.class::isInstance);
        }
        case Literal.Comparison c ->
            assertThat(computed(c.left().type())).isEqualTo(computed(c.right().type()));
        case Literal.Range r ->
            assertThat(computed(r.value().type())).isEqualTo(computed(r.to().type()));
        case Literal.Negation n -> body(n.body(), n.outer());
        case Literal.Aggregate a -> {
          Set<Term> inner = body(a.body(), a.outer());
          assertThat(a.over()).allMatch(v -> inner.contains(v) && !a.outer().contains(v));
          assertThat(a.target().stream()).allMatch(term -> known(term, inner));
          assertThat(inner).doesNotContain(a.result());
        }
      }
    }
    return bound;
  }

  private static boolean runs(Literal literal, Set<Term> bound) {
    switch (literal) {
      case Literal.Atom atom -> bound.addAll(atom.arguments());
      case Literal.Comparison c when c.operator() == Literal.Operator.EQUAL -> {
        if (c.left() instanceof Term.Variable && known(c.right(), bound)) {
          bound.add(c.left());
        } else if (c.right() instanceof Term.Variable && known(c.left(), bound)) {
          bound.add(c.right());
        }
        return known(c.left(), bound) && known(c.right(), bound);
      }
      case Literal.Comparison c -> {
        return known(c.left(), bound) && known(c.right(), bound);
      }
      case Literal.Range r -> {
        if (!Stream.concat(Stream.of(r.from(), r.to()), r.step().stream())
            .allMatch(t -> known(t, bound))) {
          return false;
        }
        bound.add(r.value());
      }
      case Literal.Point point -> {
        if (!bound.containsAll(point.outer())) {
          return false;
        }
        if (point instanceof Literal.Aggregate aggregate) {
          bound.add(aggregate.result());
        }
      }
    }
    return true;
  }

  private static boolean known(Term term, Set<Term> bound) {
    return switch (term) {
      case Term.Variable variable -> bound.contains(variable);
      case Term.Call call -> call.arguments().stream().allMatch(a -> known(a, bound));
      default -> true;
    };
  }

  private void columns(Literal.Atom atom) {
    assertThat(atom.arguments().stream().map(a -> computed(a.type())).toList())
        .isEqualTo(
            program.relation(atom.relation()).columns().stream()
                .map(c -> computed(c.type()))
                .toList());
  }

  private static Type computed(Type type) {
    return type == Type.TIME ? Type.NUMBER : type;
  }
}
