package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.core.Column;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies {@link EarliestByNegation} to each minimum with a bound that it settles sooner. A parcel
 * that turns up on day 3 is then found on day 3, and not when its 30 days are over.
 */
final class BoundedMinima {
  private final Analysis analysis;
  private final Program program;
  private final Set<Aggregate> chosen = new HashSet<>();
  private final Map<String, Relation> relations;
  private final List<Rule> ownRules = new ArrayList<>();
  private final Map<Literal, Literal> readsOfOwnRules = new HashMap<>();

  BoundedMinima(Analysis analysis) {
    this.analysis = analysis;
    program = analysis.program();
    relations = new LinkedHashMap<>(program.relations());
    for (Analysis.Verdict verdict : analysis.points()) {
      if (verdict instanceof Analysis.Waits(Rule rule, Aggregate least, List<Wait> need)
          && least.fold() == Literal.Fold.MIN
          && Linear.isInteger(least.result().type())
          && rule.body().contains(least)
          && !isRounded(least.target().orElseThrow())
          && settlesSooner(least)) {
        choose(rule, least, need);
      }
    }
  }

  Set<Aggregate> chosen() {
    return chosen;
  }

  Program rewritten() {
    List<Rule> rules =
        Stream.concat(ownRules.stream(), program.rules().stream().map(this::readingOwnRules))
            .map(rule -> EarliestByNegation.rewrite(rule, chosen))
            .toList();
    return new Program(
        program.schema(),
        Collections.unmodifiableMap(relations),
        rules,
        program.outputs(),
        program.directives());
  }

  /** All the members of the least bucket would be candidates. */
  private static boolean isRounded(Term target) {
    return Linear.of(target).parts().keySet().stream().anyMatch(Linear.Floor.class::isInstance);
  }

  private boolean settlesSooner(Aggregate least) {
    Literal.Negation none = EarliestByNegation.noneLess(least);
    return analysis.needs().settle(none.body(), new HashSet<>(none.outer())).stream()
        .anyMatch(wait -> Variables.ofTerms(wait.through()).contains(least.result()));
  }

  private void choose(Rule rule, Aggregate least, List<Wait> need) {
    boolean bindsItsGroup = Variables.bound(least.body(), Set.of()).containsAll(least.outer());
    boolean isOfFewGroups = (bindsItsGroup || readsATick(rule)) && !isOfOneSubject(least);
    if (isOfFewGroups && !need.stream().allMatch(BoundedMinima::isForOneDepot)) {
      // Each depot sends one minimum for a group. To know it sooner, all its rows would leave (I1).
      return;
    }
    if (chosen.add(least) && isOfFewGroups && bindsItsGroup) {
      giveOwnRule(rule, least);
    }
  }

  /** Or each of a depot's scans of one day would be paired with all the others. */
  private void giveOwnRule(Rule rule, Aggregate least) {
    List<Variable> row = Stream.concat(least.outer().stream(), Stream.of(least.result())).toList();
    String name = rule.head().relation() + "/first." + relations.size();
    List<Column> columns =
        row.stream().map(one -> new Column(one.name(), one.type(), Column.Role.PLAIN)).toList();
    relations.put(name, new Relation(name, columns, new Relation.Derived(), least.span()));
    var first = new Atom(name, List.<Term>copyOf(row), least.span());
    ownRules.add(new Rule(first, List.of(least), rule.span()));
    readsOfOwnRules.put(least, first);
  }

  private Rule readingOwnRules(Rule rule) {
    List<Literal> body =
        rule.body().stream().map(one -> readsOfOwnRules.getOrDefault(one, one)).toList();
    return new Rule(rule.head(), body, rule.span());
  }

  private static boolean isForOneDepot(Wait wait) {
    return wait instanceof Wait.Close close && close.owners() instanceof Wait.One;
  }

  private boolean readsATick(Rule rule) {
    return rule.body().stream()
        .anyMatch(
            one ->
                one instanceof Atom atom
                    && program.relation(atom.relation()).kind() instanceof Relation.Tick);
  }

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
      return relation.columns().stream()
          .filter(one -> one.isOrdinary() && one.type() == Type.SYMBOL)
          .limit(1)
          .anyMatch(relation.columns().get(column)::equals);
    }
    return analysis.needs().dependencies().rules(relation.name()).stream()
        .anyMatch(rule -> isSubject(rule.head().arguments().get(column), rule.body(), visited));
  }
}
