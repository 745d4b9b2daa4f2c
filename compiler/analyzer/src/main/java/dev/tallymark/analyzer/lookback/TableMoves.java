package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.SharedFacts.Verdict;
import dev.tallymark.analyzer.lookback.SharedFacts.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proves that a clock divides an output whose rows show values from a new table, by evaluating each
 * {@link Lookup} under both tables.
 *
 * <p>A row falls between the versions only if the old one derives it by a binding that is gone, and
 * the next by one that is new. Those two then agree in all that the row shows of them.
 */
final class TableMoves {
  /**
   * @param terms what each binding gives values for
   * @param shown those of them that the row shows, by their places in it
   */
  private record Bindings(
      Way way,
      List<Term> keys,
      List<Term> terms,
      Map<String, Term> shown,
      Set<List<Term>> had,
      Set<List<Term>> has) {
    /** The values of some terms in the bindings that the other table lacks, going by others. */
    Set<List<Term>> only(Set<List<Term>> own, Set<List<Term>> other, List<Term> by, List<Term> of) {
      Set<List<Term>> known = values(other.stream(), by);
      return values(own.stream().filter(one -> !known.contains(pick(one, by))), of);
    }

    /** Whether a binding that the other table lacks shows what one of that does. */
    boolean shares(Set<List<Term>> own, Set<List<Term>> other) {
      List<Term> row = List.copyOf(shown.values());
      return !Collections.disjoint(only(own, other, terms, row), values(other.stream(), row));
    }

    List<Term> at(List<String> places) {
      return places.stream().map(shown::get).toList();
    }

    private Set<List<Term>> values(Stream<List<Term>> bindings, List<Term> of) {
      return bindings.map(one -> pick(one, of)).collect(Collectors.toSet());
    }

    private List<Term> pick(List<Term> binding, List<Term> of) {
      return of.stream().map(one -> binding.get(terms.indexOf(one))).toList();
    }
  }

  private final SharedFacts facts;
  private final List<Bindings> all = new ArrayList<>();
  private boolean isEvaluated = true;
  private boolean isAllThatChanges = true;

  /** Both versions must have the same rules. */
  TableMoves(SharedFacts facts) {
    this.facts = facts;
    facts.old().ways().stream()
        .filter(way -> facts.old().ways().stream().anyMatch(other -> mayMeet(way, other)))
        .forEach(this::evaluate);
  }

  /**
   * @param proved what {@link SharedFacts#verdict} makes of the change
   */
  Verdict verdict(Verdict proved, boolean wasWidened) {
    if (!isEvaluated
        || (proved == Verdict.MOVED && (!isAllThatChanges || handsOn(true)))
        || handsOn(false)
        || (wasWidened && all.stream().anyMatch(one -> one.shares(one.had, one.has)))) {
      return Verdict.MOVED;
    }
    boolean hasOneWay = facts.old().ways().size() == 1;
    return (proved == Verdict.MOVED ? !hasOneWay : proved == Verdict.WIDER)
            || all.stream().anyMatch(one -> one.shares(one.has, one.had))
        ? Verdict.WIDER
        : Verdict.NO_WIDER;
  }

  /**
   * @param ofKeys whether to ask only if some facts take the place of others, with any numbers
   */
  private boolean handsOn(boolean ofKeys) {
    return all.stream()
        .anyMatch(
            from ->
                all.stream()
                    .filter(to -> mayMeet(from.way, to.way))
                    .anyMatch(to -> ofKeys ? swapKeys(from, to) : swapValues(from, to)));
  }

  private static boolean swapValues(Bindings from, Bindings to) {
    boolean mayAgree =
        from.way.equals(to.way)
            ? from.shares(from.had, from.has) && to.shares(to.has, to.had)
            : SharedFacts.differingColumns(from.way, to.way)
                .noneMatch(from.way.shape().mixedColumns(_ -> true)::contains);
    return mayAgree && agree(from, from.terms, to, to.terms, _ -> true);
  }

  /** A calendar drops past days and adds later ones all the time. */
  private static boolean swapKeys(Bindings from, Bindings to) {
    return from.keys.stream().noneMatch(key -> key.type() == Type.TIME)
        && agree(
            from,
            from.keys,
            to,
            to.keys,
            shown -> shown.type() == Type.SYMBOL || from.keys.contains(shown));
  }

  private static boolean agree(
      Bindings from, List<Term> lost, Bindings to, List<Term> gained, Predicate<Term> counts) {
    List<String> places =
        from.shown.entrySet().stream()
            .filter(one -> to.shown.containsKey(one.getKey()) && counts.test(one.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return !Collections.disjoint(
        from.only(from.had, from.has, lost, from.at(places)),
        to.only(to.has, to.had, gained, to.at(places)));
  }

  private boolean mayMeet(Way from, Way to) {
    return facts.mayShareARow(from, to) && !facts.tellTheirSide(from, to);
  }

  private void evaluate(Way way) {
    List<Lookup> lookups =
        Lookup.allOf(way.selection(), facts.old().fixed().analysis()).stream()
            .filter(one -> one.reads(facts::isChanged))
            .toList();
    var rest = new ArrayList<>(way.selection().body());
    rest.removeIf(way.shape()::isAboutAShownFold);
    lookups.forEach(one -> rest.removeAll(one.written()));
    isAllThatChanges &=
        Literals.atoms(rest).stream().map(Literal.Atom::relation).noneMatch(facts::isChanged);
    for (Lookup lookup : lookups) {
      Set<Variable> bound = Variables.of(lookup.body());
      Map<String, Term> shown = way.shape().partsMadeOf(bound);
      Set<Variable> used = Variables.of(rest);
      if (way.shape().standsForOneStep()) {
        // An overlap would give each open one a second deadline. This is left to Revaluation.
        for (int column : way.shape().mixedColumns(facts::isChanged)) {
          Set<Variable> numbers = Variables.of(way.selection().row().get(column));
          numbers.removeIf(one -> one.type() == Type.SYMBOL || lookup.keys().contains(one));
          shown.values().removeIf(one -> !Collections.disjoint(Variables.of(one), numbers));
          used.removeAll(numbers);
        }
      }
      // The constant stands for a binding of which nothing else is used.
      var terms = new ArrayList<Term>(List.of(new Term.Numeric(0, Type.NUMBER)));
      Stream.of(lookup.keys(), used, shown.values())
          .<Term>flatMap(some -> some.stream())
          .filter(one -> bound.containsAll(Variables.of(one)))
          .distinct()
          .forEach(terms::add);
      if (facts.old().fixed().rows(terms, lookup.body()).orElse(null) instanceof Set<List<Term>> had
          && facts.next().fixed().rows(terms, lookup.body()).orElse(null)
              instanceof Set<List<Term>> has) {
        all.add(new Bindings(way, List.copyOf(lookup.keys()), terms, shown, had, has));
      } else {
        isEvaluated = false;
      }
    }
  }
}
