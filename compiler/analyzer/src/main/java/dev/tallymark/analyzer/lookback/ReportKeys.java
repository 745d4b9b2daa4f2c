package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the columns that say which total a row of a report is. The totals are the columns into
 * which an aggregate flows, and the others are the key.
 *
 * <p>A later version's row is withheld for its key, so a wrong key loses rows. An output therefore
 * has one only if a version can be shown to give all rows of a key at once: they are one row, or
 * the winners of one contest, or come from rules with the same deadline.
 */
public final class ReportKeys {
  /**
   * @param columns in rising order. There may be none, as for a grand total.
   * @param recursYearly whether they tell rows apart only within a year, as a week's number does
   */
  public record Key(List<Integer> columns, boolean recursYearly) {}

  /** Relations are written out only so far, and what lies beneath is taken as facts are. */
  private static final int MOST_WAYS = 32;

  /**
   * What one way shows.
   *
   * @param question ways in which this is equal give the same rows for a key
   */
  private record Report(Way way, Set<Integer> totals, FixedTerms fixed, Object question) {}

  private final Derivations version;
  private final Needs needs;
  private final FixedTerms.Context context;
  private final Optional<ReportKeys> withinAYear;
  private final StampTests names = new StampTests("key");

  /**
   * @param program with the names that plans have for its tables
   * @param at the time of the change that the keys are for
   */
  public ReportKeys(Program program, TableReader tables, long at) {
    this(new Derivations(UnifyEqualVariables.apply(program)), tables, at);
  }

  ReportKeys(Derivations version, TableReader tables, long at) {
    this(
        new FixedTerms.Context(
            version,
            new FixedTables(version, tables, at),
            new HashMap<>(),
            false,
            Optional.empty()));
  }

  private ReportKeys(FixedTerms.Context context) {
    this.context = context;
    version = context.version();
    needs = version.needs();
    withinAYear =
        context.withinAYear()
            ? Optional.empty()
            : Optional.of(
                new ReportKeys(
                    new FixedTerms.Context(
                        version, context.tables(), new HashMap<>(), true, Optional.empty())));
  }

  /** Whether some output may show an aggregate of facts. */
  public static boolean mayHaveAny(Analysis analysis) {
    var version = new Derivations(analysis.withBoundsAwaited().orElse(analysis));
    return version.program().outputs().stream().anyMatch(one -> mayBeAReport(version, one));
  }

  /** For each output that is a report, its key. */
  public SortedMap<String, Key> all() {
    var keys = new TreeMap<String, Key>();
    version.program().outputs().forEach(one -> keyOf(one).ifPresent(key -> keys.put(one, key)));
    return keys;
  }

  public Optional<Key> keyOf(String output) {
    return columnsOfKey(output)
        .map(columns -> new Key(columns, false))
        .or(
            () ->
                withinAYear
                    .flatMap(near -> near.columnsOfKey(output))
                    .map(columns -> new Key(columns, true)));
  }

  Optional<List<Integer>> of(String output) {
    return keyOf(output).map(Key::columns);
  }

  private Optional<List<Integer>> columnsOfKey(String output) {
    return columnsOfKey(waysOf(output));
  }

  /** For ways that {@link TotalGroup} has extended: the columns that are no part of their key. */
  Optional<List<Integer>> totalsOfGroups(List<Way> ways, TotalGroup.Form form) {
    var ofGroups =
        new FixedTerms.Context(
            version, context.tables(), new HashMap<>(), false, Optional.of(form));
    return new ReportKeys(ofGroups)
        .columnsOfKey(ways)
        .filter(key -> !holdsATotal(ways, key))
        .map(key -> List.copyOf(without(columnsOf(ways.getFirst()), Set.copyOf(key))));
  }

  /** The columns that have no value without an aggregate of facts, or that one picks. */
  Set<Integer> anyTotalsOf(Way way) {
    Set<Integer> totals = aggregatesOf(way);
    totals.addAll(totalsOf(way));
    return totals;
  }

  /** Whether it has a key that a change can alter, since that has an aggregate in it. */
  boolean hasATotalInItsKey(String output) {
    return of(output).filter(key -> holdsATotal(waysOf(output), key)).isPresent();
  }

  private boolean holdsATotal(List<Way> ways, List<Integer> key) {
    return !Collections.disjoint(key, inAll(ways, this::aggregatesOf));
  }

  /** An aggregate is part of a key only if the rows that it tells apart can come apart. */
  private Optional<List<Integer>> columnsOfKey(List<Way> ways) {
    return columnsOfKey(ways, inAll(ways, this::totalsOf), false)
        .map(
            key ->
                holdsATotal(ways, key)
                    ? columnsOfKey(ways, inAll(ways, this::anyTotalsOf), true).orElse(key)
                    : key);
  }

  /** The columns that each way has as a total or as a constant, and some as a total. */
  private static Set<Integer> inAll(List<Way> ways, Function<Way, Set<Integer>> totalsOf) {
    List<Set<Integer>> ofEach = ways.stream().map(totalsOf).toList();
    var totals = new TreeSet<Integer>();
    ofEach.forEach(totals::addAll);
    for (int i = 0; i < ways.size(); i++) {
      Set<Integer> plain = without(columnsOf(ways.get(i)), ofEach.get(i));
      plain.removeAll(constantsOf(ways.get(i)));
      totals.removeAll(plain);
    }
    return totals;
  }

  private Optional<List<Integer>> columnsOfKey(
      List<Way> ways, Set<Integer> totals, boolean mayHaveManyRows) {
    if (totals.isEmpty()) {
      return Optional.empty();
    }
    var reports = new ArrayList<Report>();
    for (Way way : ways) {
      Optional<Report> found =
          reportOf(way, totals)
              .or(() -> mayHaveManyRows ? atOneDeadline(way, totals) : Optional.empty());
      if (!(found.orElse(null) instanceof Report report)
          || !reports.stream().allMatch(other -> canShareKeys(report, other))) {
        return Optional.empty();
      }
      reports.add(report);
    }
    return Optional.of(List.copyOf(without(columnsOf(ways.getFirst()), totals)));
  }

  Derivations version() {
    return version;
  }

  /**
   * The ways that show an aggregate of facts, key or no key, with only their aggregates' waits.
   *
   * @param withEarliest whether to count a minimum of times, which only a late fact can change
   */
  List<Way> waysWithTotals(String output, boolean withEarliest) {
    var found = new ArrayList<Way>();
    for (Way way : waysOf(output)) {
      List<List<Term>> waits =
          foldsIn(way.body()).stream()
              .filter(fold -> withEarliest || !isEarliest(fold))
              .flatMap(fold -> version.waitsOf(fold).stream())
              .toList();
      if (!aggregatesOf(way).isEmpty()) {
        found.add(new Way(way.row(), way.body(), waits));
      }
    }
    return found;
  }

  /** Where the windows of an output with this key begin, if its rules agree on their length. */
  Optional<LongerWindow.Starts> startsOf(String output, List<Integer> key) {
    List<Optional<LongerWindow.Starts>> ofEach =
        waysOf(output).stream().map(way -> startsOf(way, new TreeSet<>(key))).toList();
    return ofEach.stream().map(one -> one.map(LongerWindow.Starts::length)).distinct().count() == 1
        ? ofEach.getFirst()
        : Optional.empty();
  }

  /** The same for one way, whose whole row but for its aggregates tells its window. */
  Optional<LongerWindow.Starts> startsOf(Way way) {
    return startsOf(way, without(columnsOf(way), aggregatesOf(way)));
  }

  private Optional<LongerWindow.Starts> startsOf(Way way, Set<Integer> key) {
    return withinAYear.orElse(this).fixedBy(way, key).windows().startsIn(way, version);
  }

  private List<Way> waysOf(String output) {
    return waysOf(version, output);
  }

  /** There are none unless the output may be a report. */
  static List<Way> waysOf(Derivations version, String output) {
    return mayBeAReport(version, output) ? version.fewWaysOf(output, MOST_WAYS) : List.of();
  }

  private static boolean mayBeAReport(Derivations version, String output) {
    Needs needs = version.needs();
    return !needs.timeless(output)
        && !StateOutput.is(version.program().relation(output))
        && needs.dependencies().beneath(List.of(output), needs::timeless).stream()
            .flatMap(name -> needs.dependencies().rules(name).stream())
            .flatMap(rule -> rule.body().stream())
            .anyMatch(one -> one instanceof Literal.Aggregate && !needs.timeless(one));
  }

  private List<Literal.Aggregate> foldsIn(List<Literal> body) {
    return body.stream()
        .filter(one -> one instanceof Literal.Aggregate && !needs.timeless(one))
        .map(Literal.Aggregate.class::cast)
        .toList();
  }

  /** The columns that have no value without an aggregate of facts. */
  private Set<Integer> aggregatesOf(Way way) {
    var rest = new ArrayList<>(way.body());
    rest.removeAll(foldsIn(way.body()));
    Set<Variable> plain = Variables.bound(rest, Set.of());
    Set<Integer> found = columnsOf(way);
    found.removeIf(column -> plain.containsAll(Variables.of(way.row().get(column))));
    return found;
  }

  /** An aggregate that the other columns leave open groups the rest, as in a histogram. */
  private Set<Integer> totalsOf(Way way) {
    Set<Integer> totals = aggregatesOf(way);
    for (Literal.Aggregate fold : contestsIn(way)) {
      Set<Integer> group = without(columnsOf(way), totals);
      for (int column : List.copyOf(group).reversed()) {
        if (fixedBy(way, without(group, Set.of(column))).nameOf(fold).isPresent()) {
          group.remove(column);
        }
      }
      FixedTerms fixed = fixedBy(way, group);
      if (picksAtOnce(fold, way, fixed)) {
        Set<Integer> picked = columnsOf(way);
        picked.removeIf(
            one ->
                !totals.contains(one)
                    && fixed.has(way.row().get(one))
                    && !dependsOn(way, one, fold));
        return picked;
      }
    }
    for (int column : List.copyOf(totals)) {
      if (!fixedBy(way, without(columnsOf(way), totals)).has(way.row().get(column))) {
        totals.remove(column);
      }
    }
    return totals;
  }

  /** Whether the column is computed from the result of the aggregate. */
  private static boolean dependsOn(Way way, int column, Literal.Aggregate fold) {
    List<Literal> equations =
        way.body().stream().filter(Literal.Comparison.class::isInstance).toList();
    Set<Variable> computed = Variables.bound(equations, Set.of(fold.result()));
    computed.removeAll(Variables.bound(equations, Set.of()));
    return !Collections.disjoint(computed, Variables.of(way.row().get(column)));
  }

  /** The aggregates whose results pick among the values that the rest of the body has anyway. */
  private List<Literal.Aggregate> contestsIn(Way way) {
    return foldsIn(way.body()).stream()
        .filter(
            fold -> {
              List<Literal> others = way.body().stream().filter(one -> !one.equals(fold)).toList();
              return fold.fold().isCutoff()
                  || (Points.isExtreme(fold)
                      && Variables.bound(others, Set.of()).contains(fold.result()));
            })
        .toList();
  }

  /**
   * Whether the key fixes the contest, and nothing that tells its winners apart can come after it
   * is decided. A fact that is joined with a winner can, and each such fact gives a row of its own.
   */
  private boolean picksAtOnce(Literal.Aggregate fold, Way way, FixedTerms fixed) {
    if (fixed.nameOf(fold).isEmpty()) {
      return false;
    }
    // The least of some clocks is decided as soon as no earlier fact can come.
    List<List<Term>> decided =
        isEarliest(fold) ? List.of(List.of(fold.result())) : version.waitsOf(fold);
    Set<Variable> open =
        Variables.ofTerms(way.row().stream().filter(one -> !fixed.has(one)).toList());
    open.removeIf(fixed::has);
    var linked = new LinkedHashSet<Literal>();
    for (int known = -1; known < linked.size(); ) {
      known = linked.size();
      way.body().stream()
          .filter(one -> !Collections.disjoint(Variables.of(one), open))
          .forEach(linked::add);
      Variables.of(linked).stream().filter(one -> !fixed.has(one)).forEach(open::add);
    }
    return linked.stream()
        .flatMap(one -> waitsOf(one).stream())
        .allMatch(wait -> fixed.namesOf(wait).isPresent() || endsBy(wait, decided, way));
  }

  static boolean isEarliest(Literal.Aggregate fold) {
    return fold.fold() == Literal.Fold.MIN
        && Variables.ofTerms(fold.target().stream().toList()).stream()
            .anyMatch(one -> one.type() == Type.TIME);
  }

  private Optional<Report> reportOf(Way way, Set<Integer> totals) {
    FixedTerms fixed = fixedBy(way, without(columnsOf(way), totals));
    return fixed
        .namesOf(totals.stream().map(way.row()::get).toList())
        .<Object>map(shown -> shown)
        .or(
            () ->
                contestsIn(way).stream()
                    .filter(fold -> picksAtOnce(fold, way, fixed))
                    .findFirst()
                    .flatMap(fixed::nameOf))
        .map(question -> new Report(way, totals, fixed, question));
  }

  /** Empty unless all the way's rows of a key are final at one time, as a histogram's are. */
  private Optional<Report> atOneDeadline(Way way, Set<Integer> totals) {
    return Optional.of(new Report(way, totals, fixedBy(way, without(columnsOf(way), totals)), way))
        .filter(report -> deadlineOf(report).isPresent());
  }

  private boolean canShareKeys(Report one, Report other) {
    return one.question.equals(other.question)
        || shareNoKey(one, other)
        || deadlineOf(one).filter(own -> deadlineOf(other).equals(Optional.of(own))).isPresent();
  }

  private boolean shareNoKey(Report one, Report other) {
    Set<Integer> key = without(columnsOf(one.way), one.totals);
    List<Literal> both =
        Literals.concat(
            one.way.body(),
            names.instance(
                key.stream().map(other.way.row()::get).toList(),
                other.way.body(),
                key.stream().map(one.way.row()::get).toList()));
    return context.tables().neverHolds(both);
  }

  /** When every row of the way is final, in terms of its key. Empty if that cannot be told. */
  private Optional<Set<Set<Linear>>> deadlineOf(Report report) {
    Way way = report.way;
    var latest = new ArrayList<List<Term>>();
    for (Literal literal : way.body()) {
      for (List<Term> wait : waitsInFull(literal, way) ? waitsOf(literal) : List.<List<Term>>of()) {
        if (report.fixed.namesOf(wait).isPresent() && !endsBy(wait, latest, way)) {
          latest.removeIf(other -> endsBy(other, List.of(wait), way));
          latest.add(wait);
        }
      }
    }
    return way.waits().stream().allMatch(wait -> endsBy(wait, latest, way))
        ? Optional.of(
            latest.stream()
                .map(wait -> report.fixed.namesOf(wait).orElseThrow())
                .map(wait -> wait.stream().map(Linear::of).collect(Collectors.toSet()))
                .collect(Collectors.toSet()))
        : Optional.empty();
  }

  /** A fact, a minimum or a threshold may give its row sooner than its wait says. */
  private boolean waitsInFull(Literal literal, Way way) {
    if (!(literal instanceof Literal.Aggregate fold)) {
      return literal instanceof Literal.Negation || version.tickOf(literal).isPresent();
    }
    List<Literal> others = way.body().stream().filter(one -> !one.equals(fold)).toList();
    return fold.fold() != Literal.Fold.MIN
        && !Variables.bound(others, Set.of()).containsAll(Variables.ofTerms(way.row()));
  }

  private List<List<Term>> waitsOf(Literal literal) {
    return needs.timeless(literal) ? List.of() : version.waitsOf(literal);
  }

  private boolean endsBy(List<Term> wait, List<List<Term>> others, Way way) {
    List<Literal> body = withEndsOfPeriods(way.body());
    // A wait with no end is one that the analysis has yet to rewrite.
    return others.stream()
        .filter(other -> !other.isEmpty())
        .anyMatch(
            other ->
                other.stream()
                    .allMatch(
                        high ->
                            wait.stream()
                                .anyMatch(
                                    low -> low.equals(high) || needs.proves(body, low, high))));
  }

  /**
   * A time is not after the end of the period whose start it is rounded to. A period that starts no
   * later than another ends no later.
   */
  private List<Literal> withEndsOfPeriods(List<Literal> body) {
    var more = new ArrayList<>(body);
    var periods = new LinkedHashMap<Variable, CalendarCall>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, Variable start, var right, _)
          && operator == Literal.Operator.EQUAL
          && CalendarCall.of(right).orElse(null) instanceof CalendarCall edge
          && edge.functor() == Functor.START_OF) {
        more.add(Literals.compare(Literal.Operator.LESS_OR_EQUAL, edge.time(), edge.endOf(start)));
        periods.put(start, edge);
      }
    }
    periods.forEach(
        (start, edge) ->
            periods.forEach(
                (later, other) -> {
                  if (!start.equals(later)
                      && edge.endOf(later).equals(other.endOf(later))
                      && needs.proves(body, start, later)) {
                    more.add(
                        Literals.compare(
                            Literal.Operator.LESS_OR_EQUAL, edge.endOf(start), edge.endOf(later)));
                  }
                }));
    return more;
  }

  private FixedTerms fixedBy(Way way, Set<Integer> columns) {
    return new FixedTerms(context, way, columns);
  }

  private static Set<Integer> constantsOf(Way way) {
    Set<Variable> constant =
        Variables.bound(
            way.body().stream().filter(Literal.Comparison.class::isInstance).toList(), Set.of());
    Set<Integer> found = columnsOf(way);
    found.removeIf(column -> !constant.containsAll(Variables.of(way.row().get(column))));
    return found;
  }

  private static Set<Integer> columnsOf(Way way) {
    return IntStream.range(0, way.row().size())
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static Set<Integer> without(Set<Integer> columns, Set<Integer> others) {
    var rest = new TreeSet<>(columns);
    rest.removeAll(others);
    return rest;
  }
}
