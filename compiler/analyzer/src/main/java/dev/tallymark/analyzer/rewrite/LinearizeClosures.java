package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns {@code path(a, c) :- path(a, b), path(b, c)} into {@code path(a, c) :- path(a, b), edge(b,
 * c)}, where {@code edge} takes over the other rules. Joining paths is associative, so the relation
 * is the same. But one end now stays put through the recursion, and demand on it can be pushed in.
 */
public final class LinearizeClosures {
  /** A rule that joins two paths: the first ends where the second starts. */
  private record Closure(Clause clause, Atom first, Atom second, int from, int to) {}

  private LinearizeClosures() {}

  /** For a pass before the planner's, after which a closure could no longer be recognized. */
  public static Program apply(Program program) {
    var names = new Namespace(program);
    List<Clause> clauses =
        program.rules().stream().map(rule -> new Clause(rule, rule, Optional.empty())).toList();
    return apply(new Draft(clauses, List.of(), Map.of()), names).program(names);
  }

  public static Draft apply(Draft draft, Namespace names) {
    Dependencies dependencies = Dependencies.of(draft.program(names));
    var closures = new LinkedHashMap<String, Closure>();
    for (Clause clause : draft.clauses()) {
      closure(clause)
          .filter(_ -> recursesOnlyBy(clause.rule(), dependencies, names))
          .ifPresent(closure -> closures.put(closure.first().relation(), closure));
    }
    var edges = new HashMap<String, String>();
    closures.keySet().forEach(path -> edges.put(path, names.declareLike(path + "/step", path)));

    var clauses = new ArrayList<Clause>();
    for (Clause clause : draft.clauses()) {
      Atom head = clause.rule().head();
      Closure closure = closures.get(head.relation());
      String edge = edges.get(head.relation());
      if (closure == null || edge == null) {
        clauses.add(clause);
      } else if (!closure.clause().equals(clause)) {
        clauses.add(clause.part(Steps.renamed(head, edge), clause.rule().body()));
      } else {
        clauses.add(clause.part(head, List.of(Steps.renamed(head, edge))));
        clauses.add(
            clause.part(
                head,
                asked(closure, closure.to(), draft) > asked(closure, closure.from(), draft)
                    ? List.of(Steps.renamed(closure.first(), edge), closure.second())
                    : List.of(closure.first(), Steps.renamed(closure.second(), edge))));
      }
    }
    return new Draft(clauses, draft.ranks(), draft.written());
  }

  private static boolean recursesOnlyBy(Rule rule, Dependencies dependencies, Namespace names) {
    String path = rule.head().relation();
    return names.relation(path).kind() instanceof Relation.Derived
        && dependencies.components().get(dependencies.componentOf(path)).size() == 1
        && dependencies.rules(path).stream().filter(other -> reads(other, path)).count() == 1;
  }

  private static boolean reads(Rule rule, String relation) {
    return Literals.atoms(rule.body()).stream().anyMatch(atom -> atom.relation().equals(relation));
  }

  private static Optional<Closure> closure(Clause clause) {
    return clause.rule().body().size() == 2
            && clause.rule().body().get(0) instanceof Atom one
            && clause.rule().body().get(1) instanceof Atom other
        ? closure(clause, one, other).or(() -> closure(clause, other, one))
        : Optional.empty();
  }

  private static Optional<Closure> closure(Clause clause, Atom first, Atom second) {
    Atom head = clause.rule().head();
    if (!Stream.of(head, first, second).allMatch(atom -> plain(atom, head.relation()))) {
      return Optional.empty();
    }
    List<Integer> to = differences(head, first);
    List<Integer> from = differences(head, second);
    if (to.size() != 1 || from.size() != 1 || from.equals(to)) {
      return Optional.empty();
    }
    Term middle = first.arguments().get(to.getFirst());
    return middle.equals(second.arguments().get(from.getFirst()))
            && !head.arguments().contains(middle)
        ? Optional.of(new Closure(clause, first, second, from.getFirst(), to.getFirst()))
        : Optional.empty();
  }

  private static boolean plain(Atom atom, String relation) {
    return atom.relation().equals(relation)
        && atom.arguments().equals(List.copyOf(Variables.of(atom)));
  }

  private static List<Integer> differences(Atom one, Atom other) {
    return IntStream.range(0, one.arguments().size())
        .filter(i -> !one.arguments().get(i).equals(other.arguments().get(i)))
        .boxed()
        .toList();
  }

  /** How many atoms of the program have a constant at that end of a path. */
  private static long asked(Closure closure, int end, Draft draft) {
    return draft.clauses().stream()
        .flatMap(clause -> Literals.atoms(clause.rule().body()).stream())
        .filter(atom -> atom.relation().equals(closure.first().relation()))
        .filter(atom -> !(atom.arguments().get(end) instanceof Term.Variable))
        .count();
  }
}
