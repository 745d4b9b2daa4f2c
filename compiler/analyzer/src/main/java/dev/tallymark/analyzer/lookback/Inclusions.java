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
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Tells whether all that a relation holds in one version is there in another. */
final class Inclusions {
  /** The wanted version may have a greater value for this variable, or else a smaller one. */
  record Shift(Variable bound, boolean isUp) {}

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
  boolean hold(
      Literal.Atom atom, Set<Variable> used, Set<Variable> settled, Optional<Shift> shift) {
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
    Term bound = new Term.Numeric(0, Type.NUMBER);
    for (Term argument : atom.arguments()) {
      boolean isConstant = argument instanceof Term.Symbol || argument instanceof Term.Numeric;
      pattern.add(
          isConstant ? argument : new Variable("column " + pattern.size(), argument.type()));
      if (shift.isPresent() && shift.get().bound.equals(argument)) {
        bound = pattern.getLast();
      } else if (settled.contains(argument)) {
        keys.add(pattern.getLast());
      } else if (!(argument instanceof Variable) || used.contains(argument)) {
        values.add(pattern.getLast());
      }
    }
    values.add(bound);
    boolean isUp = shift.filter(Shift::isUp).isPresent();
    return known.computeIfAbsent(
        List.of(name, pattern, keys, values, isUp),
        _ -> holdOfTables(new Literal.Atom(name, pattern, Span.NOWHERE), keys, values, isUp));
  }

  /** The last value is the bound. */
  private boolean holdOfTables(
      Literal.Atom atom, List<Term> keys, List<Term> values, boolean isUp) {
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

    if (!(given.rows(row, List.of(atom)).orElse(null) instanceof Set<List<Term>> had
        && wanted.rows(row, List.of(atom)).orElse(null) instanceof Set<List<Term>> has)) {
      return false;
    }
    Set<List<Term>> listed =
        has.stream().map(one -> one.subList(0, keys.size())).collect(Collectors.toSet());
    ToLongFunction<List<Term>> reach =
        one ->
            isUp ? ((Term.Numeric) one.getLast()).bits() : ~((Term.Numeric) one.getLast()).bits();
    var furthest = new HashMap<List<Term>, Long>();
    has.forEach(
        one -> furthest.merge(one.subList(0, row.size() - 1), reach.applyAsLong(one), Math::max));
    return had.stream()
        .filter(one -> keys.isEmpty() || listed.contains(one.subList(0, keys.size())))
        .allMatch(
            one ->
                furthest.get(one.subList(0, row.size() - 1)) instanceof Long most
                    && reach.applyAsLong(one) <= most);
  }
}
