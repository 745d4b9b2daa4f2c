package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Connected subgoals of a {@link Selection} that tables alone can evaluate.
 *
 * @param keys its variables that a fact decides
 * @param written the subgoals of the selection that it stands for
 */
record Lookup(List<Literal> body, Set<Variable> keys, List<Literal> written) {
  static List<Lookup> allOf(Selection way, Analysis version) {
    var bodies = new LinkedHashMap<Literal, List<Literal>>();
    List<Literal> timeless = way.tests().stream().filter(version.needs()::timeless).toList();
    Set<Variable> listed = Variables.bound(timeless, Set.of());
    for (Literal test : timeless) {
      bodies.put(
          test,
          test instanceof Literal.Aggregate fold && !listed.containsAll(fold.outer())
              ? forEachGroup(fold)
              : List.of(test));
    }
    Set<Variable> bound =
        Variables.bound(bodies.values().stream().flatMap(List::stream).toList(), Set.of());
    bodies.values().removeIf(body -> !bound.containsAll(Variables.of(body)));
    Set<Variable> ofFacts = Variables.of(way.events());
    way.tests().stream()
        .filter(test -> !bodies.containsKey(test))
        .flatMap(Lookup::equated)
        .forEach(side -> ofFacts.addAll(side instanceof Variable one ? Set.of(one) : Set.of()));
    var all = new ArrayList<Lookup>();
    while (!bodies.isEmpty()) {
      all.add(takeConnected(bodies, ofFacts));
    }
    return all;
  }

  boolean reads(Predicate<String> relations) {
    return Literals.atoms(body).stream().map(Literal.Atom::relation).anyMatch(relations);
  }

  private static Lookup takeConnected(Map<Literal, List<Literal>> left, Set<Variable> ofFacts) {
    var body = new ArrayList<Literal>();
    var written = new ArrayList<Literal>();
    var computedKeys = new HashSet<Variable>();
    for (int before = -1; before != written.size(); ) {
      before = written.size();
      left.forEach(
          (test, own) -> {
            if (body.isEmpty() || !Collections.disjoint(Variables.of(own), Variables.of(body))) {
              body.addAll(own);
              written.add(test);
              computedKeys.addAll(Variables.of(own.getLast()));
            }
          });
      written.forEach(left::remove);
    }
    computedKeys.removeAll(Variables.of(written));
    Set<Variable> keys = Variables.of(body);
    keys.removeIf(one -> !ofFacts.contains(one) && !computedKeys.contains(one));
    return new Lookup(body, keys, written);
  }

  /** The aggregate, after subgoals that list its groups, if its own body does. */
  private static List<Literal> forEachGroup(Literal.Aggregate written) {
    String mark = "/group of " + written.result().name();
    var names = new HashMap<Term, Term>();
    written.body().stream()
        .flatMap(one -> one instanceof Literal.Atom atom ? atom.arguments().stream() : equated(one))
        .filter(one -> one instanceof Term.Call && written.outer().containsAll(Variables.of(one)))
        .forEach(key -> names.putIfAbsent(key, new Variable(names.size() + mark, key.type())));
    var fold = (Literal.Aggregate) Picking.replaced(written, names);
    var body =
        new ArrayList<>(
            Substitution.by(
                    one ->
                        fold.outer().contains(one)
                            ? one
                            : new Variable(one.name() + mark, one.type()))
                .body(fold.body()));
    body.add(fold);
    return Variables.bound(body, Set.of()).containsAll(Variables.of(body))
        ? body
        : List.of(written);
  }

  private static Stream<Term> equated(Literal literal) {
    return literal instanceof Literal.Comparison(var operator, var left, var right, _)
            && operator == Literal.Operator.EQUAL
        ? Stream.of(left, right)
        : Stream.empty();
  }
}
