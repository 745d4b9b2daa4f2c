package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tries to show that two versions derive the rows of an output from the same facts, so that a clock
 * gives each row to one of them. Where that fails, the change gets a {@link Bridge}.
 */
final class SharedFacts {
  private final Analysis old;
  private final Analysis next;
  private final TableChange tables;
  private final boolean isListed;

  /** The old version's ways whose facts the next may lack, and the reverse. */
  private final List<Selection> losing;

  private final List<Selection> gaining;

  SharedFacts(Analysis old, Analysis next, TableChange tables, String output) {
    this.old = old;
    this.next = next;
    this.tables = tables;
    Optional<List<Selection>> had = Selection.allOf(output, old);
    Optional<List<Selection>> has = Selection.allOf(output, next);
    isListed = had.isPresent() && has.isPresent();
    losing = uncovered(had.orElse(List.of()), has.orElse(List.of()));
    gaining = uncovered(has.orElse(List.of()), had.orElse(List.of()));
  }

  boolean mayLoseFacts() {
    return !isListed || losing.stream().anyMatch(way -> hasFacts(way, old));
  }

  boolean mayGainFacts() {
    return !isListed || gaining.stream().anyMatch(way -> hasFacts(way, next));
  }

  /** Whether a row may leave a fact or a tick for another fact, or a fact for a tick. */
  boolean mayMoveARow() {
    for (Selection from : losing) {
      for (Selection to : gaining) {
        if ((hasFacts(from, old) || hasFacts(to, next)) && !restOnTheSame(from, to)) {
          return true;
        }
      }
    }
    return !isListed;
  }

  /** A new table applies to later facts. It does not make one fact stand for another. */
  private boolean restOnTheSame(Selection from, Selection to) {
    return (from.covers(to) && picksAsBefore(from)) || (to.covers(from) && picksAsBefore(to));
  }

  /** A list in the text may change what it says of the facts, but not swap some for others. */
  private boolean picksAsBefore(Selection way) {
    Set<Variable> ofFacts = Variables.of(way.events());
    for (Literal.Atom list : Literals.atoms(way.conditions())) {
      if (TableChange.textOf(list.relation(), old)
          .equals(TableChange.textOf(list.relation(), next))) {
        continue;
      }
      if (!old.program()
          .relation(list.relation())
          .columns()
          .equals(next.program().relation(list.relation()).columns())) {
        return false;
      }
      List<Term> joined = list.arguments().stream().filter(ofFacts::contains).toList();
      if (!joined.isEmpty()
          && !(new FixedRules(old, tables.before()).rows(joined, List.of(list)).orElse(null)
                  instanceof Set<List<Term>> had
              && new FixedRules(next, tables.after()).rows(joined, List.of(list)).orElse(null)
                  instanceof Set<List<Term>> has
              && (had.containsAll(has) || has.containsAll(had)))) {
        return false;
      }
    }
    return true;
  }

  private List<Selection> uncovered(List<Selection> ways, List<Selection> others) {
    return ways.stream()
        .filter(way -> !way.events().isEmpty())
        .filter(
            way ->
                others.stream()
                    .noneMatch(
                        other ->
                            !other.events().isEmpty() && other.covers(way) && readsTheSame(other)))
        .toList();
  }

  private boolean readsTheSame(Selection way) {
    return Literals.atoms(way.conditions()).stream()
        .allMatch(atom -> tables.leavesAlone(atom.relation(), old, next));
  }

  private static boolean hasFacts(Selection way, Analysis version) {
    return way.events().stream()
        .anyMatch(
            atom -> !(version.program().relation(atom.relation()).kind() instanceof Relation.Tick));
  }
}
