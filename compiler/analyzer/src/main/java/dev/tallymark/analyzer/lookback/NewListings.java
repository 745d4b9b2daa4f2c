package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Finds the rows whose names and times a new table lists, and whose names the old one did not. */
record NewListings(
    Derivations old, List<Way> ways, Derivations next, EarlierTables oldTables, StampTests names) {

  /** A test for each such table that the way reads. The columns are those of the row's names. */
  List<Literal> testsOf(Way way, Set<Integer> columns) {
    Set<Variable> shown = Variables.ofTerms(columns.stream().map(way.row()::get).toList());
    var tests = new ArrayList<Literal>();
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Atom atom
          && next.needs().timeless(atom)
          && !Collections.disjoint(Variables.of(atom), shown)
          && givesATime(atom, way)
          && onlyLists(atom.relation())
          && before(atom).orElse(null) instanceof Literal.Atom earlier) {
        List<Term> row = RowTest.rowOf(old.program().relation(earlier.relation()));
        var arguments = new ArrayList<Term>();
        for (int i = 0; i < row.size(); i++) {
          arguments.add(
              shown.contains(atom.arguments().get(i))
                  ? atom.arguments().get(i)
                  : unnamed(row.get(i)));
        }
        List<Literal> listed =
            List.of(new Literal.Atom(earlier.relation(), arguments, Span.NOWHERE));
        tests.add(StampTests.none(names.apart(oldTables.imported(listed), shown), shown));
      }
    }
    return tests;
  }

  private static Term unnamed(Term column) {
    return new Variable("any " + ((Variable) column).name(), column.type());
  }

  /** Whether a wait is computed from one of its times. */
  private boolean givesATime(Literal.Atom atom, Way way) {
    Set<Variable> used = Variables.ofTerms(way.waits().stream().flatMap(List::stream).toList());
    for (int known = -1; known < used.size(); ) {
      known = used.size();
      for (Literal literal : way.body()) {
        if (literal instanceof Literal.Comparison(var operator, Variable defined, var value, _)
            && operator == Literal.Operator.EQUAL
            && used.contains(defined)) {
          used.addAll(Variables.of(value));
        }
      }
    }
    List<Column> columns = next.program().relation(atom.relation()).columns();
    return IntStream.range(0, columns.size())
        .anyMatch(
            i -> columns.get(i).type() == Type.TIME && used.contains(atom.arguments().get(i)));
  }

  /** A name that comes back because an old cancellation is dropped is not new. */
  private boolean onlyLists(String relation) {
    Dependencies dependencies = next.needs().dependencies();
    return dependencies.beneath(List.of(relation), _ -> false).stream()
        .flatMap(name -> dependencies.rules(name).stream())
        .allMatch(rule -> Literals.points(rule.body()).isEmpty());
  }

  /** The old version's atom of that relation, if it reads other tables. */
  private Optional<Literal.Atom> before(Literal.Atom atom) {
    String written = RunScope.relationOf(atom.relation());
    return ways.stream()
        .flatMap(way -> Literals.atoms(way.body()).stream())
        .filter(one -> RunScope.relationOf(one.relation()).equals(written))
        .findFirst()
        .filter(one -> !beneath(one, old).equals(beneath(atom, next)));
  }

  private static Set<String> beneath(Literal.Atom atom, Derivations version) {
    return version.needs().dependencies().beneath(List.of(atom.relation()), _ -> false);
  }
}
