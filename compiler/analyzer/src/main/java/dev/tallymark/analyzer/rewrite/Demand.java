package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the columns in which a program only ever asks about certain values: constants, or those of
 * a static relation. What is asked of a head is asked in turn of the atoms that it is copied from.
 * Only recursion and what stands on it are worth restricting.
 */
final class Demand {
  /** Some of the values that are asked about. */
  sealed interface Asked {}

  record Constant(Term value) implements Asked {}

  record Listed(String relation, int column) implements Asked {}

  record Anything() implements Asked {}

  private record Position(String relation, int column) {}

  private static final Set<Asked> ANYTHING = Set.of(new Anything());

  private final Feeds feeds;
  private final Set<String> restrictable = new HashSet<>();
  private final Map<Position, Set<Asked>> asked = new HashMap<>();
  private boolean grew = true;

  Demand(Program program) {
    feeds = Feeds.of(program);
    Dependencies dependencies = feeds.dependencies();
    for (List<String> component : dependencies.components()) {
      String first = component.getFirst();
      if (feeds.feed(first) == Feeds.Feed.STREAMS
          && (dependencies.recursive(component)
              || !Collections.disjoint(dependencies.reads(first), restrictable))) {
        restrictable.addAll(component);
      }
    }
    program.outputs().forEach(restrictable::remove);
    while (grew) {
      grew = false;
      program.rules().forEach(rule -> visit(rule.head(), rule.body(), List.of()));
    }
  }

  /** All that is asked of a column, if that is less than everything. */
  Optional<Set<Asked>> of(String relation, int column) {
    return Optional.of(soFar(relation, column))
        .filter(values -> !values.isEmpty() && !values.containsAll(ANYTHING));
  }

  private Set<Asked> soFar(String relation, int column) {
    return restrictable.contains(relation)
        ? asked.computeIfAbsent(new Position(relation, column), _ -> new LinkedHashSet<>())
        : ANYTHING;
  }

  private void visit(Atom head, List<Literal> body, List<Literal> around) {
    List<Literal> scope = Stream.concat(body.stream(), around.stream()).toList();
    for (Literal literal : body) {
      if (literal instanceof Literal.Point point) {
        visit(head, point.body(), scope);
      } else if (literal instanceof Atom atom && restrictable.contains(atom.relation())) {
        for (int i = 0; i < atom.arguments().size(); i++) {
          var values = List.copyOf(askedOf(atom.arguments().get(i), head, scope));
          grew |= soFar(atom.relation(), i).addAll(values);
        }
      }
    }
  }

  private Set<Asked> askedOf(Term term, Atom head, List<Literal> scope) {
    if (term.type() == Type.FLOAT) {
      return ANYTHING;
    }
    if (!(term instanceof Variable)) {
      return Set.of(new Constant(term));
    }
    for (Literal literal : scope) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL
          && left.equals(term)
          && Variables.of(right).isEmpty()) {
        return Set.of(new Constant(right));
      }
    }
    for (Literal literal : scope) {
      if (literal instanceof Atom atom && feeds.fixed(atom) && atom.arguments().contains(term)) {
        return Set.of(new Listed(atom.relation(), atom.arguments().indexOf(term)));
      }
    }
    int column = head.arguments().indexOf(term);
    return column < 0 ? ANYTHING : soFar(head.relation(), column);
  }
}
