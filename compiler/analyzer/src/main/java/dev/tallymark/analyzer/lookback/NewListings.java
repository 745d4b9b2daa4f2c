package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the rows whose names and times a new table lists, and whose names the old one did not. */
record NewListings(
    Derivations old, List<Way> ways, Derivations next, EarlierTables oldTables, StampTests names) {

  /** A test for each such table that the way reads. The columns are those of the row's names. */
  List<Literal> testsOf(Way way, Set<Integer> columns) {
    Set<Variable> shown = Variables.ofTerms(columns.stream().map(way.row()::get).toList());
    var tests = new ArrayList<Literal>();
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Atom atom
          && !Collections.disjoint(Variables.of(atom), shown)
          && givesATime(atom, way, next)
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

  /**
   * The names that pass a test, whose rows are final by the change and may need a fact that is
   * gone.
   */
  List<String> tooOld(Way way, Set<Integer> columns, Literal isNew, CatchUpDraft catchUp) {
    var fixed = new ArrayList<>(way.body().stream().filter(next.needs()::timeless).toList());
    Set<Variable> known = Variables.bound(fixed, Set.of());
    fixed.add(isNew);
    way.waits().forEach(wait -> fixed.add(StampTests.noLater(wait, catchUp.times().until())));
    fixed.add(StampTests.anyLater(way.waits(), catchUp.times().requestedStart()));
    fixed.removeIf(literal -> !known.containsAll(Variables.of(literal)));
    List<Term> shown =
        columns.stream()
            .map(way.row()::get)
            .filter(one -> known.containsAll(Variables.of(one)))
            .toList();
    var questions = new TableQuestions(catchUp.draft().current(), catchUp.tables());
    return readsBefore(way.body(), way.body(), known, catchUp.times().keptFrom())
        .distinct()
        .flatMap(
            test -> questions.rows(shown, Literals.concat(fixed, test)).orElse(List.of()).stream())
        .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(", ")))
        .toList();
  }

  /** For each fact that the literals read, the test that it may be from before a clock. */
  private Stream<List<Literal>> readsBefore(
      List<Literal> literals, List<Literal> holding, Set<Variable> known, long clock) {
    return literals.stream()
        .filter(literal -> !next.needs().timeless(literal))
        .flatMap(
            literal -> {
              if (literal instanceof Literal.Point point) {
                return readsBefore(
                    point.body(), Literals.concat(holding, point.body()), known, clock);
              }
              Stream<Linear> earliest =
                  next.expiringClockOf(literal).stream()
                      .flatMap(
                          own ->
                              next
                                  .needs()
                                  .upperBounds(holding, known)
                                  .apply(Linear.of(own).times(-1))
                                  .stream());
              return Stream.of(
                  earliest
                      .map(bound -> ImpliedBounds.atMost(bound.times(-1).toTerm(), clock - 1))
                      .toList());
            });
  }

  /** Whether it reads a table, and a wait is computed from one of its times. */
  static boolean givesATime(Literal read, Way way, Derivations next) {
    if (!(read instanceof Literal.Atom atom) || !next.needs().timeless(atom)) {
      return false;
    }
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
