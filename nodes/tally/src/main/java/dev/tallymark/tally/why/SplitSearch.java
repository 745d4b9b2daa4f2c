package dev.tallymark.tally.why;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A search in two steps, so that whole facts leave a depot only to be shown (I1). The first finds
 * keys: the values that must leave anyway for the body to be evaluated. Given a key, the body falls
 * into parts that share nothing, and a depot can find each by itself.
 */
final class SplitSearch {
  /** Some subgoals, and the columns that only they can give. */
  record Part(List<Variable> columns, List<Literal> body) {}

  private final Search search;

  // Those of the search, with equal variables made one.
  private final List<Variable> columns;
  private final List<Literal> body;

  private final List<Variable> key;
  private final List<Part> parts = new ArrayList<>();

  SplitSearch(Subject subject, Probes probes, Search search) {
    this.search = search;
    var head = new Literal.Atom("", List.copyOf(search.columns()), Span.NOWHERE);
    Rule rule = Subject.unified(new Rule(head, search.body(), Span.NOWHERE));
    columns = rule.head().arguments().stream().map(Variable.class::cast).toList();
    body = rule.body();
    Optional<Set<Variable>> shared =
        Literals.atoms(body).size() == 1
            ? Optional.empty()
            : SharedValues.of(subject, probes, body);
    key =
        shared
            .map(some -> split(some, subject.privateVariables(body)))
            .orElse(columns.stream().distinct().toList());
  }

  Search search() {
    return search;
  }

  /** With no {@link #parts}, it has all the columns. */
  Part first() {
    return new Part(key, body);
  }

  boolean hasParts() {
    return !parts.isEmpty();
  }

  /** What is left to find for one row of the first step. */
  List<Part> parts(List<Term> row) {
    List<Literal> given = Subject.fixing(key, ProbeRows.binding(key, row));
    return parts.stream()
        .map(part -> new Part(part.columns, Subject.join(part.body, given)))
        .toList();
  }

  /** By the search's own variables. */
  Map<Variable, Term> valuesOf(Map<Variable, Term> found) {
    var values = new LinkedHashMap<Variable, Term>();
    for (int i = 0; i < columns.size(); i++) {
      if (found.get(columns.get(i)) instanceof Term value) {
        values.put(search.columns().get(i), value);
      }
    }
    return values;
  }

  /** Makes the parts, and returns the key. */
  private List<Variable> split(Set<Variable> shared, Set<Variable> secrets) {
    List<Literal> comparisons = body.stream().filter(Literal.Comparison.class::isInstance).toList();
    // To ask for a threshold's value would make the probe wait.
    Set<Variable> chosen =
        Variables.bound(
            body.stream().filter(one -> !(one instanceof Literal.Point)).toList(),
            new LinkedHashSet<>(columns));
    chosen.retainAll(shared);
    chosen.removeAll(secrets);
    Set<Variable> known = Variables.bound(comparisons, chosen);
    columns.stream().filter(known::contains).forEach(chosen::add);
    List<Literal> definitions =
        comparisons.stream()
            .filter(
                one ->
                    known.containsAll(Variables.of(one)) && !chosen.containsAll(Variables.of(one)))
            .toList();
    var lacking = new LinkedHashSet<>(columns);
    lacking.removeAll(known);
    var used = new HashSet<>(columns);
    while (!lacking.isEmpty()) {
      Set<Variable> linked = linkedWith(lacking.getFirst(), known);
      List<Literal> own =
          body.stream().filter(one -> !Collections.disjoint(Variables.of(one), linked)).toList();
      parts.add(
          new Part(
              lacking.stream().filter(linked::contains).toList(), Subject.join(own, definitions)));
      used.addAll(Variables.of(parts.getLast().body));
      lacking.removeAll(linked);
    }
    chosen.retainAll(used);
    return List.copyOf(chosen);
  }

  private Set<Variable> linkedWith(Variable first, Set<Variable> known) {
    var linked = new HashSet<>(List.of(first));
    for (int before = 0; before != linked.size(); ) {
      before = linked.size();
      for (Literal literal : body) {
        Set<Variable> its = Variables.of(literal);
        if (!Collections.disjoint(its, linked)) {
          its.removeAll(known);
          linked.addAll(its);
        }
      }
    }
    return linked;
  }
}
