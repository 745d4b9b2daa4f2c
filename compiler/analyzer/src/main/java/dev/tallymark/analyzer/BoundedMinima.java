package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Subjects;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Applies {@link EarliestByNegation} to each minimum with a bound that it settles sooner. A parcel
 * that turns up on day 3 is then found on day 3, and not when its 30 days are over.
 */
final class BoundedMinima {
  private final Analysis analysis;
  private final Program program;
  private final Set<Aggregate> chosen = new HashSet<>();

  private BoundedMinima(Analysis analysis, Predicate<String> feedsAnOutput) {
    this.analysis = analysis;
    program = analysis.program();
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits(Rule rule, Aggregate least, List<Wait> need)
          && least.fold() == Literal.Fold.MIN
          && Linear.isInteger(least.result().type())
          && rule.body().contains(least)
          && isPlainSum(least.target().orElseThrow())
          && isOfOneSubject(least)
          && !isOnACycle(rule)
          && (feedsAnOutput.test(rule.head().relation()) || showsItsTime(rule, least))
          && !looksOnlyBack(least)
          && !isAwaitedAnyway(rule, need)
          && settlesSooner(least)) {
        chosen.add(least);
      }
    }
  }

  /** Empty if it has no such minimum. */
  static Optional<Program> rewrite(Analysis analysis, Predicate<String> feedsAnOutput) {
    var minima = new BoundedMinima(analysis, feedsAnOutput);
    return minima.chosen.isEmpty() ? Optional.empty() : Optional.of(minima.rewritten());
  }

  private Program rewritten() {
    List<Rule> rules =
        program.rules().stream()
            .map(this::withRefutations)
            .map(rule -> EarliestByNegation.rewrite(rule, chosen))
            .toList();
    return new Program(
        program.schema(), program.relations(), rules, program.outputs(), program.directives());
  }

  /** All the members of the least bucket would be candidates. */
  private static boolean isPlainSum(Term target) {
    return Linear.of(target).parts().keySet().stream()
        .allMatch(unit -> unit instanceof Linear.Leaf(Variable _));
  }

  /** If not, a point that reads the row waits for the whole bound anyway. */
  private static boolean showsItsTime(Rule rule, Aggregate least) {
    return rule.head().arguments().stream()
        .anyMatch(one -> one.type() == Type.TIME && Variables.of(one).contains(least.result()));
  }

  /** Beside the day's last scan, its first comes no sooner for being searched than folded. */
  private boolean isAwaitedAnyway(Rule rule, List<Wait> need) {
    return analysis.points().stream()
        .anyMatch(
            verdict ->
                verdict instanceof Analysis.Waits(Rule same, Aggregate other, List<Wait> waits)
                    && same.equals(rule)
                    && other.fold() != Literal.Fold.MIN
                    && rule.body().contains(other)
                    && waits.containsAll(need));
  }

  /** The wait for the lesser of two times would gain a further term at each lap. */
  private boolean isOnACycle(Rule rule) {
    Dependencies all = analysis.needs().dependencies();
    return all.recursive(all.components().get(all.componentOf(rule.head().relation())));
  }

  /** "The first scan up to this one" is final with its row, and would pair it with all its past. */
  private boolean looksOnlyBack(Aggregate least) {
    Term target = least.target().orElseThrow();
    return least.outer().stream()
        .anyMatch(
            one -> one.type() == Type.TIME && analysis.needs().proves(least.body(), target, one));
  }

  private boolean settlesSooner(Aggregate least) {
    Literal.Negation none = EarliestByNegation.noneBelow(least, least.result());
    return analysis.needs().settle(none.body(), new HashSet<>(none.outer())).stream()
        .anyMatch(wait -> Variables.ofTerms(wait.through()).contains(least.result()));
  }

  /** If the rule wants a late minimum, one early member refutes it, before any pair is formed. */
  private Rule withRefutations(Rule rule) {
    List<Literal> tests =
        rule.body().stream().filter(Literal.Comparison.class::isInstance).toList();
    var body = new ArrayList<Literal>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Aggregate least && chosen.contains(least)) {
        analysis
            .needs()
            .upperBounds(tests, Set.copyOf(least.outer()), negated(least.result()))
            .stream()
            .filter(bound -> isPlainSum(bound) && !Linear.of(bound).isConstant())
            .limit(1)
            .forEach(bound -> body.add(EarliestByNegation.noneBelow(least, negated(bound))));
      }
      body.add(literal);
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  private static Term negated(Term term) {
    return Linear.of(term).times(-1).toTerm();
  }

  /** The many members of a depot or a route are folded, and would be too costly to pair (I1). */
  private boolean isOfOneSubject(Aggregate least) {
    return least.outer().stream().anyMatch(one -> isSubject(one, least.body(), new HashSet<>()));
  }

  /** Whether the body takes it from the first ordinary symbol of a stream, such as a parcel. */
  private boolean isSubject(Term term, List<Literal> body, Set<List<Object>> visited) {
    for (Literal literal : body) {
      if (literal instanceof Atom atom && atom.arguments().contains(term)) {
        Relation relation = program.relation(atom.relation());
        int column = atom.arguments().indexOf(term);
        if (visited.add(List.of(relation.name(), column))
            && holdsSubjects(relation, column, visited)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean holdsSubjects(Relation relation, int column, Set<List<Object>> visited) {
    if (relation.kind() instanceof Relation.Stream) {
      return Subjects.columnOf(relation) == column;
    }
    return analysis.needs().dependencies().rules(relation.name()).stream()
        .anyMatch(rule -> isSubject(rule.head().arguments().get(column), rule.body(), visited));
  }
}
