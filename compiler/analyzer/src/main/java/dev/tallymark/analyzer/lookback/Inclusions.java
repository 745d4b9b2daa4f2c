package dev.tallymark.analyzer.lookback;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells whether all that a relation holds in one version is there in another. */
final class Inclusions {
  private final FixedRules given;
  private final FixedRules wanted;
  private final Predicate<String> isUnchanged;
  private final Map<List<Object>, Boolean> known = new HashMap<>();
  private final Map<String, Long> givenLateness;
  private final Map<String, Long> wantedLateness;

  Inclusions(FixedRules given, FixedRules wanted, Predicate<String> isUnchanged) {
    this.given = given;
    this.wanted = wanted;
    this.isUnchanged = isUnchanged;
    givenLateness = LateUnions.latenessIn(given.analysis().program());
    wantedLateness = LateUnions.latenessIn(wanted.analysis().program());
  }

  boolean isUnchanged(String relation) {
    return isUnchanged.test(relation);
  }

  /**
   * Whether the wanted version's atom holds wherever it does in the given one.
   *
   * @param used its other variables may have any value
   * @param settled the wanted version is known to have some row with these values
   */
  boolean hold(Literal.Atom atom, Set<Variable> used, Set<Variable> settled) {
    String name = LateUnions.writtenName(atom.relation());
    if (isUnchanged(atom.relation()) && !givenLateness.containsKey(name)) {
      return true;
    }
    if (wanted.analysis().program().relation(name).kind() instanceof Relation.Stream) {
      return givenLateness.getOrDefault(name, 0L) <= wantedLateness.getOrDefault(name, 0L);
    }
    var pattern = new ArrayList<Term>();
    var keys = new ArrayList<Term>();
    var values = new ArrayList<Term>();
    for (Term argument : atom.arguments()) {
      boolean isConstant = argument instanceof Term.Symbol || argument instanceof Term.Numeric;
      pattern.add(
          isConstant ? argument : new Variable("column " + pattern.size(), argument.type()));
      if (settled.contains(argument)) {
        keys.add(pattern.getLast());
      } else if (!(argument instanceof Variable) || used.contains(argument)) {
        values.add(pattern.getLast());
      }
    }
    return known.computeIfAbsent(
        List.of(name, pattern, keys, values),
        _ -> holdOfTables(new Literal.Atom(name, pattern, Span.NOWHERE), keys, values));
  }

  private boolean holdOfTables(Literal.Atom atom, List<Term> keys, List<Term> values) {
    if (!(given.analysis().program().relations().get(atom.relation()) instanceof Relation relation
        && relation
            .columns()
            .equals(wanted.analysis().program().relation(atom.relation()).columns())
        && given.analysis().needs().timeless(atom)
        && wanted.analysis().needs().timeless(atom))) {
      return false;
    }
    var row = new ArrayList<>(keys);
    row.addAll(values);
    row.add(new Term.Numeric(0, Type.NUMBER));
    if (!(given.rows(row, List.of(atom)).orElse(null) instanceof Set<List<Term>> had
        && wanted.rows(row, List.of(atom)).orElse(null) instanceof Set<List<Term>> has)) {
      return false;
    }
    Set<List<Term>> listed =
        has.stream().map(one -> one.subList(0, keys.size())).collect(Collectors.toSet());
    return had.stream()
        .filter(one -> keys.isEmpty() || listed.contains(one.subList(0, keys.size())))
        .allMatch(has::contains);
  }
}
