package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks for one column of each relation in a recursive component such that every step has the same
 * variable in all of them. Then no derivation ever leaves the shard that this value hashes to.
 */
final class Pivots {
  private Pivots() {}

  /**
   * Empty if there is none.
   *
   * @param inputs the atoms of a step that must have the variable in some column
   */
  static Map<String, Integer> find(
      List<String> component,
      List<Step> steps,
      Function<Step, List<Atom>> inputs,
      Namespace names) {
    List<Column> columns = names.relation(component.getFirst()).columns();
    List<Integer> symbolsFirst =
        IntStream.range(0, columns.size())
            .filter(column -> columns.get(column).type() != Type.FLOAT)
            .boxed()
            .sorted(Comparator.comparing(column -> columns.get(column).type() != Type.SYMBOL))
            .toList();
    for (int column : symbolsFirst) {
      var pivots = new HashMap<String, Integer>();
      pivots.put(component.getFirst(), column);
      boolean fits = true;
      for (int before = 0; fits && before != pivots.size(); ) {
        before = pivots.size();
        fits = steps.stream().allMatch(step -> extend(pivots, step, inputs.apply(step), component));
      }
      if (fits && pivots.size() == component.size()) {
        return pivots;
      }
    }
    return Map.of();
  }

  /** Passes a known pivot on to the step's other relations, and says whether they all have it. */
  private static boolean extend(
      Map<String, Integer> pivots, Step step, List<Atom> inputs, List<String> component) {
    List<Atom> own =
        Stream.concat(Stream.of(step.head()), Steps.atoms(step).stream())
            .filter(atom -> component.contains(atom.relation()))
            .toList();
    var terms = new LinkedHashSet<Term>();
    for (Atom atom : own) {
      Integer column = pivots.get(atom.relation());
      if (column != null) {
        terms.add(atom.arguments().get(column));
      }
    }
    if (terms.isEmpty()) {
      return true;
    }
    Term pivot = terms.getFirst();
    if (terms.size() > 1
        || !(pivot instanceof Term.Variable)
        || !Stream.concat(own.stream(), inputs.stream())
            .allMatch(atom -> atom.arguments().contains(pivot))) {
      return false;
    }
    own.forEach(atom -> pivots.putIfAbsent(atom.relation(), atom.arguments().indexOf(pivot)));
    return true;
  }
}
