package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tests that say whether an old version could still have been waiting on a row of one output,
 * or on a fact. They go by its rules and tables, and never by what its runs hold.
 */
final class OpenWaits {
  /** A bound as large as this follows only from the range of all clocks. */
  private static final long NO_BOUND = LookBack.LAST_CLOCK / 8;

  /**
   * What tables and known values say of one way.
   *
   * @param known all the variables that the conditions give values to
   * @param ends for each wait, terms over those that are at least its time
   */
  record Evaluated(List<Literal> conditions, Set<Variable> known, List<List<Term>> ends) {}

  /** An atom of a way that is a fact of the stream, on time or late. */
  record Ground(Way way, Literal.Atom atom, Relation stream) {}

  private final Derivations old;
  private final List<Way> ways;

  OpenWaits(Derivations old, List<Way> ways) {
    this.old = old;
    this.ways = ways;
  }

  /** A wait that these columns of the row bound ends after the change. */
  List<RowTest> boundedByRow(Set<Integer> columns) {
    return widest(ofRow(columns).filter(test -> !test.ends().isEmpty()));
  }

  /** The same, or they do not bound some wait. Where none of these holds, it had finished. */
  List<RowTest> unfinished(Set<Integer> columns) {
    return widest(ofRow(columns));
  }

  /** Some way would not join the times in these columns, under some row of its tables. */
  List<RowTest> unjoined(Set<Integer> columns) {
    var tests = new ArrayList<RowTest>();
    for (Way way : ways) {
      var forEver = new Way(way.row(), way.body(), List.of(List.of()));
      List<Literal> all = testsOf(forEver, way.row(), columns::contains).getFirst().conditions();
      List<Literal> limits = all.stream().filter(OpenWaits::ordersTimes).toList();
      List<Literal> rest = all.stream().filter(one -> !limits.contains(one)).toList();
      if (!limits.isEmpty()) {
        Literal fails = StampTests.none(limits, Variables.of(limits));
        tests.add(new RowTest(Literals.concat(rest, List.of(fails)), List.of()));
      }
    }
    return tests;
  }

  private static boolean ordersTimes(Literal literal) {
    return literal instanceof Literal.Comparison test
        && test.operator() != Literal.Operator.EQUAL
        && Variables.of(test).stream().anyMatch(one -> one.type() == Type.TIME);
  }

  /** A wait that a fact of this stream bounds ends after the change. */
  List<RowTest> boundedByFact(Relation stream) {
    return widest(
        facts().stream()
            .filter(one -> one.stream.name().equals(stream.name()))
            .flatMap(one -> waitsAfter(one).stream()));
  }

  /** Some way rests on such a fact, as far as its tables can tell. */
  List<RowTest> takingFactsOf(Relation stream) {
    return facts().stream()
        .filter(one -> one.stream.name().equals(stream.name()))
        .map(one -> conditionsOn(one.way, one.atom))
        .toList();
  }

  /** Each fact that each way rests on. */
  List<Ground> facts() {
    var found = new ArrayList<Ground>();
    for (Way way : ways) {
      for (Literal literal : way.body()) {
        old.streamOf(literal)
            .ifPresent(stream -> found.add(new Ground(way, (Literal.Atom) literal, stream)));
      }
    }
    return found;
  }

  /** The tests for the waits that the fact bounds, and that can outlast it. */
  List<RowTest> waitsAfter(Ground fact) {
    Linear clock = Linear.of(RowTest.rowOf(fact.stream).get(LookBackAnalysis.clockOf(fact.stream)));
    // No row that is final by the change rests on a fact after it.
    return otherWaits(fact.way, fact.atom).stream()
        .filter(test -> !test.ends().isEmpty())
        .filter(test -> test.ends().stream().noneMatch(end -> Order.atMost(Linear.of(end), clock)))
        .toList();
  }

  /** What the way asks of the atom's own columns, with no table. */
  Set<Literal> filterOf(Way way, Literal.Atom atom) {
    return conditionsOn(way, atom).conditions().stream()
        .filter(one -> one instanceof Literal.Comparison)
        .filter(one -> Variables.of(one).stream().allMatch(RowTest::isColumn))
        .map(RuleTexts::plain)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** What the ways ask of each row of this relation that they rest on, with their tables. */
  List<Set<Literal>> conditionsOnRowsOf(String relation) {
    return ways.stream()
        .flatMap(way -> way.atomsOf(relation).map(atom -> conditionsOn(way, atom)))
        .map(test -> test.conditions().stream().map(RuleTexts::plain).collect(Collectors.toSet()))
        .toList();
  }

  private RowTest conditionsOn(Way way, Literal.Atom atom) {
    var forEver = new Way(way.row(), way.body(), List.of(List.of()));
    return testsOf(forEver, atom.arguments(), _ -> true).getFirst();
  }

  /**
   * A wait on a row of this relation, which the ways have not written out, ends after the change.
   */
  List<RowTest> onRowsOf(String relation) {
    return widest(
        ways.stream()
            .flatMap(way -> way.atomsOf(relation).flatMap(atom -> otherWaits(way, atom).stream())));
  }

  /** Nobody waits for what has come. */
  List<RowTest> otherWaits(Way way, Literal.Atom atom) {
    var others = new ArrayList<>(way.waits());
    old.waitsOf(atom).forEach(others::remove);
    return testsOf(new Way(way.row(), way.body(), others), atom.arguments(), _ -> true);
  }

  /** The columns that every way copies from a fact. */
  static Set<Integer> copiedColumns(Derivations version, List<Way> ways) {
    var copied = new TreeSet<Integer>();
    ways.stream()
        .limit(1)
        .forEach(way -> IntStream.range(0, way.row().size()).forEach(copied::add));
    for (Way way : ways) {
      if (way.body().stream().noneMatch(version::isDerived)) {
        Set<Variable> ofFacts =
            Variables.of(
                way.body().stream().filter(one -> version.streamOf(one).isPresent()).toList());
        copied.removeIf(column -> !ofFacts.contains(way.row().get(column)));
      }
    }
    return copied;
  }

  /**
   * By stream, the tests for a fact whose clock some way shows, and after which it can wait for
   * ever, as a join with no bound does. That time then says nothing of when the row is final.
   */
  Map<String, List<RowTest>> forEverOnAShownFact() {
    var tests = new TreeMap<String, List<RowTest>>();
    for (Way way : ways) {
      for (Literal fact : way.body()) {
        if (old.streamOf(fact).orElse(null) instanceof Relation stream
            && old.clockOf(fact).filter(way.row()::contains).isPresent()
            && way.body().stream().noneMatch(old::isDerived)) {
          Set<Variable> given = Variables.of(fact);
          given.addAll(Variables.ofTerms(way.row()));
          if (evaluate(way.body(), way.waits(), given, old.needs()).ends.contains(List.of())) {
            tests
                .computeIfAbsent(stream.name(), _ -> new ArrayList<>())
                .add(conditionsOn(way, (Literal.Atom) fact));
          }
        }
      }
    }
    tests.replaceAll((_, own) -> widest(own.stream()));
    return tests;
  }

  /** Whether the column has the type of a time, and some way gives it more than a constant. */
  boolean showsATime(int column) {
    return ways.stream()
        .anyMatch(
            way -> {
              Term value = way.row().get(column);
              List<Literal> equations =
                  way.body().stream().filter(Literal.Comparison.class::isInstance).toList();
              return value.type() == Type.TIME
                  && !Variables.bound(equations, Set.of()).containsAll(Variables.of(value));
            });
  }

  /** Whether the column shows a count or the like, which more facts could have changed. */
  boolean showsAnAggregate(int column) {
    return ways.stream().anyMatch(way -> !hasAValue(way, column, withoutPoints(way), Set.of()));
  }

  /** The same, or a value of the rows that a {@code top} or a {@code max} picks. */
  boolean showsAnAggregateOrItsPick(int column) {
    return ways.stream()
        .anyMatch(
            way -> {
              List<Literal> others = withoutPoints(way);
              Set<Variable> plain = Variables.bound(others, Set.of());
              var group = new LinkedHashSet<Variable>();
              for (Literal one : way.body()) {
                if (one instanceof Literal.Aggregate fold
                    && !old.needs().timeless(fold)
                    && others.removeAll(winnersOf(fold, way))) {
                  fold.outer().stream().filter(plain::contains).forEach(group::add);
                }
              }
              return !hasAValue(way, column, others, group);
            });
  }

  /**
   * Whether both have the same aggregates, over the same windows, and so pick the same rows.
   *
   * @param shared the derived relations that are the same in both
   */
  boolean picksAs(OpenWaits other, Set<String> shared) {
    Set<Rule> contests = contests();
    return contests.equals(other.contests())
        && contests.stream()
            .flatMap(contest -> Literals.atoms(contest.body()).stream())
            .allMatch(atom -> old.streamOf(atom).isPresent() || shared.contains(atom.relation()));
  }

  /** Each aggregate with all that gives its times, or makes columns of what it picks. */
  private Set<Rule> contests() {
    var contests = new LinkedHashSet<Rule>();
    for (Way way : ways) {
      List<Term> shown =
          IntStream.range(0, way.row().size())
              .filter(this::showsAnAggregateOrItsPick)
              .mapToObj(way.row()::get)
              .toList();
      for (Literal one : way.body()) {
        if (one instanceof Literal.Aggregate fold) {
          var used = new LinkedHashSet<>(Variables.ofTerms(shown));
          fold.outer().stream().filter(it -> it.type() == Type.TIME).forEach(used::add);
          var body = new ArrayList<>(withoutPoints(way));
          for (int known = -1; known < used.size(); ) {
            known = used.size();
            for (Literal literal : body) {
              if (isAnEquation(literal) && !Collections.disjoint(Variables.of(literal), used)) {
                used.addAll(Variables.of(literal));
              }
            }
          }
          body.removeIf(it -> Collections.disjoint(Variables.of(it), used));
          body.addAll(winnersOf(fold, way));
          body.add(fold);
          var head = new Literal.Atom("contest", shown, Span.NOWHERE);
          contests.add(RuleTexts.plain(new Rule(head, body, Span.NOWHERE)));
        }
      }
    }
    return contests;
  }

  private static boolean isAnEquation(Literal literal) {
    return literal instanceof Literal.Comparison test && test.operator() == Literal.Operator.EQUAL;
  }

  private List<Literal> withoutPoints(Way way) {
    var others = new ArrayList<>(way.body());
    others.removeIf(one -> one instanceof Literal.Point && !old.needs().timeless(one));
    return others;
  }

  private static boolean hasAValue(Way way, int column, List<Literal> body, Set<Variable> given) {
    return Variables.bound(body, given).containsAll(Variables.of(way.row().get(column)));
  }

  /** The atoms among whose rows the aggregate picks. */
  private static List<Literal> winnersOf(Literal.Aggregate fold, Way way) {
    if (!fold.fold().isCutoff() && !Points.isExtreme(fold)) {
      return List.of();
    }
    var values = new LinkedHashSet<>(Set.of(fold.result()));
    for (Literal one : way.body()) {
      if (one instanceof Literal.Comparison test
          && (fold.fold().isCutoff() || isAnEquation(test))
          && Variables.of(test).contains(fold.result())) {
        values.addAll(Variables.of(test));
      }
    }
    values.removeAll(fold.outer());
    return way.body().stream()
        .filter(
            one -> one instanceof Literal.Atom && !Collections.disjoint(Variables.of(one), values))
        .toList();
  }

  private Stream<RowTest> ofRow(Set<Integer> columns) {
    return ways.stream().flatMap(way -> testsOf(way, way.row(), columns::contains).stream());
  }

  private List<RowTest> widest(Stream<RowTest> tests) {
    return RowTest.widest(tests.toList(), old.needs());
  }

  /** One test for each wait of the way, given some of these values. */
  private List<RowTest> testsOf(Way way, List<Term> values, IntPredicate isGiven) {
    var columns = new HashMap<Variable, Term>();
    var given = new LinkedHashSet<Variable>();
    var matches = new ArrayList<Literal>();
    for (int i = 0; i < values.size(); i++) {
      Variable column = RowTest.column(i, values.get(i).type());
      if (isGiven.test(i)) {
        given.add(column);
        if (values.get(i) instanceof Variable variable && !columns.containsKey(variable)) {
          columns.put(variable, column);
        } else {
          matches.add(Literals.equal(column, values.get(i)));
        }
      }
    }
    Substitution named =
        Substitution.by(
            one -> columns.getOrDefault(one, new Variable("old " + one.name(), one.type())));
    matches.replaceAll(
        match ->
            Literals.equal(
                ((Literal.Comparison) match).left(),
                named.apply(((Literal.Comparison) match).right())));
    Evaluated found =
        evaluate(
            Literals.concat(matches, named.body(way.body())),
            way.waits().stream().distinct().map(named::terms).toList(),
            given,
            old.needs());
    return found.ends.stream().map(ends -> new RowTest(found.conditions, ends).tidied()).toList();
  }

  /** Evaluates as much of a body as needs no fact and no tick, and bounds its waits by that. */
  static Evaluated evaluate(
      List<Literal> body, List<List<Term>> waits, Set<Variable> given, Needs needs) {
    List<Literal> timeless = body.stream().filter(needs::timeless).toList();
    Set<Variable> known = Variables.bound(timeless, given);
    Function<Linear, List<Linear>> above =
        needs.upperBounds(body.stream().map(OpenWaits::withoutWrapping).toList(), known);
    return new Evaluated(
        timeless.stream().filter(one -> known.containsAll(Variables.of(one))).toList(),
        known,
        waits.stream().map(wait -> ceilings(wait, known, above)).toList());
  }

  /** A row that shows a window plus a table's number shows the window, unless that sum wraps. */
  private static Literal withoutWrapping(Literal literal) {
    UnaryOperator<Term> exact =
        term ->
            term instanceof Term.Call(Functor functor, List<Term> parts, Type type)
                    && type == Type.NUMBER
                    && (functor == Functor.ADD || functor == Functor.SUBTRACT)
                ? new Term.Call(functor, parts, Type.TIME)
                : term;
    return literal instanceof Literal.Comparison(var operator, var left, var right, var span)
            && operator == Literal.Operator.EQUAL
            && (left.type() == Type.TIME || right.type() == Type.TIME)
        ? new Literal.Comparison(operator, exact.apply(left), exact.apply(right), span)
        : literal;
  }

  private static List<Term> ceilings(
      List<Term> wait, Set<Variable> known, Function<Linear, List<Linear>> above) {
    if (known.containsAll(Variables.ofTerms(wait))) {
      return wait.stream().filter(time -> Linear.of(time).constant() < NO_BOUND).toList();
    }
    List<Linear> bounds =
        wait.stream()
            .flatMap(time -> above.apply(Linear.of(time)).stream())
            .filter(bound -> bound.constant() < NO_BOUND)
            .toList();
    return Order.least(bounds).stream().map(Linear::toTerm).toList();
  }
}
