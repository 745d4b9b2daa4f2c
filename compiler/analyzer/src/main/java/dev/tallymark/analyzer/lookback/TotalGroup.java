package dev.tallymark.analyzer.lookback;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which group a way's total is, in terms that are the same under two sets of tables. Those are
 * the row's columns, and what its aggregates take from outside, without all that the changed tables
 * have moved. A local day counts as its date.
 */
public final class TotalGroup {
  /** What tells groups apart beside the row, from the least to the most. */
  public enum Form {
    DATE,
    HIDDEN,
    /** As the last, and no two ways have a group in common. */
    HIDDEN_BY_WAY,
    /** As the last, and windows that begin at other times are other groups. */
    BY_START;

    boolean isByWay() {
      return this == HIDDEN_BY_WAY || this == BY_START;
    }
  }

  /** The times of one date are at most {@code spread} apart, in any zones. */
  record Dated(Term date, Term time, long spread) {}

  private static final long SPREAD_OF_ZONES = Duration.ofHours(26).toMillis();
  private static final long LONGEST_DAY = Duration.ofHours(25).toMillis();
  private static final int MOST_TICKS = 2_048;
  private static final Set<String> WITHIN_A_DAY = Set.of("hour", "minute", "second");

  private final Way way;
  private final Derivations version;

  /** The literals that read a changed table, and give a value to a wait. */
  private final List<Literal> movers = new ArrayList<>();

  private final Set<Variable> moved = new LinkedHashSet<>();

  /** {@code changed} are the relations that differ between the two versions. */
  TotalGroup(Way way, Derivations version, Set<String> changed) {
    this.way = way;
    this.version = version;
    Set<Variable> awaited =
        withSources(Variables.ofTerms(way.waits().stream().flatMap(List::stream).toList()));
    awaited.removeAll(Variables.of(way.body().stream().filter(this::isTimedAtom).toList()));
    addMovers(awaited, changed);
    addMoversBefore(awaited, changed);
    for (int known = -1; known < moved.size(); ) {
      known = moved.size();
      for (Literal literal : way.body()) {
        if (!(literal instanceof Literal.Atom)
            && !Collections.disjoint(Variables.of(literal), moved)
            && version.needs().timeless(literal)) {
          moved.addAll(valuesOf(literal));
        }
      }
    }
  }

  private void addMovers(Set<Variable> awaited, Set<String> changed) {
    for (Literal literal : way.body()) {
      Set<Variable> given = valuesOf(literal);
      given.retainAll(awaited);
      if (!given.isEmpty() && reads(literal, changed) && version.needs().timeless(literal)) {
        movers.add(literal);
        moved.addAll(given);
      }
    }
  }

  /** A changed table may pick the row of another, as a depot's region picks its zone. */
  private void addMoversBefore(Set<Variable> awaited, Set<String> changed) {
    Set<Variable> ofFacts =
        Variables.of(way.body().stream().filter(not(version.needs()::timeless)).toList());
    var links = new LinkedHashSet<>(awaited);
    var lookups = new LinkedHashSet<Literal>();
    for (int known = -1; known < lookups.size(); ) {
      known = lookups.size();
      for (Literal literal : way.body()) {
        if (literal instanceof Literal.Atom
            && version.needs().timeless(literal)
            && !Collections.disjoint(Variables.of(literal), links)
            && lookups.add(literal)) {
          Variables.of(literal).stream()
              .filter(one -> !ofFacts.contains(one) && !way.row().contains(one))
              .filter(one -> isUsedBeside(literal, one))
              .forEach(links::add);
        }
      }
    }
    lookups.removeAll(movers);
    if (lookups.stream().anyMatch(one -> reads(one, changed))) {
      movers.addAll(lookups);
      links.retainAll(Variables.of(movers));
      moved.addAll(links);
    }
  }

  private boolean isUsedBeside(Literal literal, Variable variable) {
    return Variables.ofTerms(way.row()).contains(variable)
        || way.body().stream()
            .anyMatch(other -> !other.equals(literal) && Variables.of(other).contains(variable));
  }

  List<Literal> movers() {
    return List.copyOf(movers);
  }

  boolean isMoved(Variable variable) {
    return moved.contains(variable);
  }

  /** Whether the row shows the edge of a day whose zone the tables may have changed. */
  boolean showsAMovedDay() {
    return way.row().stream().anyMatch(column -> movedEdgeOf(column).isPresent());
  }

  /** Whether the row shows a time that the tables have moved, and so is of another window. */
  boolean showsAMovedValue() {
    return way.row().stream()
        .anyMatch(
            column ->
                !Collections.disjoint(Variables.of(column), moved)
                    && column.type() == Type.TIME
                    && movedEdgeOf(column).isEmpty());
  }

  /** Whether it has a top or a bottom, whose winners are totals even if no key shows that. */
  boolean picksWinners() {
    return folds().stream().anyMatch(fold -> fold.fold().isCutoff());
  }

  /** The least of some times stays what it is if only the end of its window moves. */
  boolean mayAlterATotal() {
    return folds().stream()
        .anyMatch(
            fold ->
                !Collections.disjoint(
                    ReportKeys.isEarliest(fold) ? Variables.ofTerms(startsOf(fold)) : fold.outer(),
                    moved));
  }

  /**
   * The values that the tables give to the windows of each group, as far as they tell groups apart.
   * Empty if that takes too much work.
   *
   * @param end leaves out the windows that the tables alone show to end later
   */
  Optional<Map<List<Object>, Set<List<Object>>>> windows(
      List<Term> group, long end, TableReader tables) {
    var body = new ArrayList<>(movers);
    way.body().stream().filter(Literal.Comparison.class::isInstance).forEach(body::add);
    way.waits().stream()
        .filter(_ -> folds().stream().noneMatch(ReportKeys::isEarliest))
        .forEach(wait -> body.add(StampTests.noLater(wait, end)));
    Set<Variable> known = Variables.bound(body, Set.of());
    body.removeIf(literal -> !known.containsAll(Variables.of(literal)));
    List<Term> names = group.stream().filter(one -> known.containsAll(Variables.of(one))).toList();
    var terms = new ArrayList<>(names);
    moved.stream().filter(known::contains).forEach(terms::add);
    return new TableQuestions(version.program(), tables)
        .rows(terms, body)
        .filter(_ -> body.containsAll(movers))
        .map(
            rows ->
                rows.stream().collect(groupingBy(row -> row.subList(0, names.size()), toSet())));
  }

  /** The way, with a row that has its group too. */
  Way extended(Form form) {
    var row = new ArrayList<Term>();
    way.row().forEach(column -> row.add(movedEdgeOf(column).map(Dated::date).orElse(column)));
    dated(form).map(Dated::date).filter(date -> !row.contains(date)).ifPresent(row::add);
    if (form != Form.DATE) {
      row.addAll(hidden());
      datesOfTotals().filter(date -> !row.contains(date)).forEach(row::add);
    }
    if (form == Form.BY_START && dated(form).isEmpty()) {
      folds().forEach(fold -> row.addAll(startsOf(fold)));
    }
    return new Way(List.copyOf(row), way.body(), way.waits());
  }

  List<Term> terms(Forerunner.Report report) {
    List<Term> row = extended(report.form()).row();
    return IntStream.range(0, row.size())
        .filter(column -> !report.totals().contains(column))
        .mapToObj(row::get)
        .toList();
  }

  /**
   * The way as far as it can be told with no wait, from the punctual facts and the ticks up to a
   * time. Empty unless that gives the group and its deadlines.
   */
  Optional<Way> candidates(Forerunner.Report report, long at) {
    var atOnce = new ArrayList<Literal>();
    for (Literal literal : way.body()) {
      if (version.needs().timeless(literal)) {
        atOnce.add(literal);
      } else if (version.tickOf(literal).orElse(null) instanceof Relation.Tick(long period, _)) {
        Variable tick = Variables.of(literal).iterator().next();
        long delay = new ImpliedBounds(version.needs(), way.body()).delayOf(way.waits(), tick);
        if (delay / period > MOST_TICKS) {
          return Optional.empty();
        }
        atOnce.add(OpenDeadlines.ticks(tick, period, at - delay, at + 1));
      } else if (version.clockOf(literal).orElse(null) instanceof Term clock) {
        atOnce.add(LateUnions.withoutLateFacts((Literal.Atom) literal));
        atOnce.add(ImpliedBounds.atMost(clock, at));
      }
    }
    Set<Variable> known = Variables.bound(atOnce, Set.of());
    atOnce.removeIf(one -> !known.containsAll(Variables.of(one)));
    var needed = new ArrayList<>(terms(report));
    way.waits().forEach(needed::addAll);
    return Optional.of(new Way(way.row(), List.copyOf(atOnce), way.waits()))
        .filter(_ -> known.containsAll(Variables.ofTerms(needed)));
  }

  Optional<Dated> dated(Form form) {
    return Stream.concat(way.row().stream(), moved.stream())
        .flatMap(term -> movedEdgeOf(term).stream())
        .findFirst()
        .or(() -> form == Form.DATE ? label() : Optional.empty());
  }

  /** A row may join the totals of several days. */
  private Stream<Term> datesOfTotals() {
    return folds().stream()
        .flatMap(fold -> fold.outer().stream())
        .flatMap(time -> movedEdgeOf(time).stream())
        .filter(day -> !dated(Form.HIDDEN).equals(Optional.of(day)))
        .map(Dated::date);
  }

  /** Whether these relations do nothing in the way but give its windows. */
  boolean readsOnlyAsMovers(Set<String> changed) {
    return way.body().stream().allMatch(one -> movers.contains(one) || !reads(one, changed));
  }

  /** Whether one of its aggregates may count other members. */
  boolean foldsAnyOf(Set<String> changed) {
    return folds().stream().anyMatch(fold -> reads(fold, changed));
  }

  private Set<Variable> hidden() {
    var hidden = new LinkedHashSet<Variable>();
    folds().forEach(fold -> hidden.addAll(fold.outer()));
    hidden.addAll(termsOfTotals());
    for (int known = -1; known < hidden.size(); ) {
      known = hidden.size();
      for (Literal literal : way.body()) {
        for (Variable value : valuesOf(literal)) {
          if (hidden.contains(value) && moved.contains(value) && !isTimedAtom(literal)) {
            edgeIn(literal)
                .map(edge -> Variables.of(edge.zone()))
                .orElse(Variables.of(literal))
                .stream()
                .filter(one -> isUsedBeside(literal, one))
                .forEach(hidden::add);
          }
        }
      }
    }
    hidden.removeAll(moved);
    hidden.removeAll(way.row());
    return hidden;
  }

  /** What the row's totals are computed from, beside the aggregates. */
  private Set<Variable> termsOfTotals() {
    var plain = new ArrayList<>(way.body());
    plain.removeAll(folds());
    Set<Variable> given = Variables.bound(plain, Set.of());
    var totals = new LinkedHashSet<Variable>();
    way.row().stream()
        .map(Variables::of)
        .filter(column -> !given.containsAll(column))
        .forEach(totals::addAll);
    for (int known = -1; known < totals.size(); ) {
      known = totals.size();
      for (Literal literal : plain) {
        if (valuesOf(literal).stream().anyMatch(one -> totals.contains(one) && !given.contains(one))
            && literal instanceof Literal.Comparison) {
          totals.addAll(Variables.of(literal));
        }
      }
    }
    totals.retainAll(given);
    return totals;
  }

  private List<Literal.Aggregate> folds() {
    return way.body().stream()
        .filter(one -> one instanceof Literal.Aggregate && !version.needs().timeless(one))
        .map(Literal.Aggregate.class::cast)
        .toList();
  }

  /** The lower bounds that its outer variables set to the times of its members. */
  private List<Term> startsOf(Literal.Aggregate fold) {
    Function<Linear, List<Linear>> above =
        version.needs().upperBounds(fold.body(), new LinkedHashSet<>(fold.outer()));
    return Variables.of(fold.body().stream().filter(this::isTimedAtom).toList()).stream()
        .filter(one -> one.type() == Type.TIME && !fold.outer().contains(one))
        .flatMap(time -> above.apply(Linear.of(time).times(-1)).stream())
        .filter(bound -> !bound.isConstant())
        .map(bound -> bound.times(-1).toTerm())
        .distinct()
        .toList();
  }

  private Optional<Dated> movedEdgeOf(Term term) {
    return way.body().stream()
        .filter(literal -> moved.contains(term) && valuesOf(literal).contains(term))
        .flatMap(literal -> edgeIn(literal).stream())
        .filter(edge -> !Collections.disjoint(Variables.of(edge.zone()), moved))
        .findFirst()
        .map(edge -> new Dated(edge.format(term, "%F"), term, SPREAD_OF_ZONES));
  }

  private static Optional<CalendarCall> edgeIn(Literal literal) {
    return sidesOf(literal)
        .flatMap(side -> CalendarCall.of(side).stream())
        .filter(call -> call.isAnEdge() && !WITHIN_A_DAY.contains(call.what()))
        .findFirst();
  }

  /** The date of a time that the row shows by a label, such as its weekday. */
  private Optional<Dated> label() {
    return way.body().stream()
        .filter(literal -> !Collections.disjoint(valuesOf(literal), way.row()))
        .flatMap(TotalGroup::sidesOf)
        .flatMap(TotalGroup::labelsIn)
        .findFirst()
        .map(
            call ->
                new Dated(
                    call.format(call.time(), "%F"), call.time(), SPREAD_OF_ZONES + LONGEST_DAY));
  }

  private static Stream<CalendarCall> labelsIn(Term term) {
    if (CalendarCall.of(term).orElse(null) instanceof CalendarCall call) {
      return Stream.of(call)
          .filter(it -> it.functor() == Functor.FORMAT_TIME || it.functor() == Functor.PART_OF);
    }
    return term instanceof Term.Call call
        ? call.arguments().stream().flatMap(TotalGroup::labelsIn)
        : Stream.empty();
  }

  /** With all that equations and aggregates of tables compute them from. */
  private Set<Variable> withSources(Set<Variable> variables) {
    for (int known = -1; known < variables.size(); ) {
      known = variables.size();
      for (Literal literal : way.body()) {
        if (!(literal instanceof Literal.Atom)
            && version.needs().timeless(literal)
            && !Collections.disjoint(valuesOf(literal), variables)) {
          variables.addAll(Variables.of(literal));
        }
      }
    }
    return variables;
  }

  /** The variables to which the literal can give a value. */
  private static Set<Variable> valuesOf(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> Variables.of(atom);
      case Literal.Aggregate fold -> Variables.of(fold.result());
      case Literal.Range range -> Variables.of(range.value());
      case Literal.Comparison _, Literal.Negation _ ->
          Variables.ofTerms(sidesOf(literal).filter(Variable.class::isInstance).toList());
    };
  }

  /** Of an equation. */
  private static Stream<Term> sidesOf(Literal literal) {
    return literal instanceof Literal.Comparison(var operator, var left, var right, _)
            && operator == Literal.Operator.EQUAL
        ? Stream.of(left, right)
        : Stream.empty();
  }

  private boolean isTimedAtom(Literal literal) {
    return literal instanceof Literal.Atom && !version.needs().timeless(literal);
  }

  private static boolean reads(Literal literal, Set<String> relations) {
    return Literals.atoms(List.of(literal)).stream()
        .anyMatch(atom -> relations.contains(atom.relation()));
  }
}
