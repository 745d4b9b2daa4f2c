package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The deadlines that an old version's tables and ticks had set around the time of a change, and the
 * tests that a row with no fact makes against them.
 */
final class OpenDeadlines {
  /** So many ticks are looked at on each side of those whose waits can be open. */
  private static final int FEWEST_TICKS = 32;

  /** If rules pick few of their ticks, the search for a past deadline goes on up to so many. */
  private static final int MOST_TICKS = 16_384;

  private static final long FURTHEST = Duration.ofDays(400).toMillis();

  /** A row's values for some columns, and its deadline, as tables and recent ticks give them. */
  private record Listed(List<Term> values, List<Literal> body, Term deadline) {}

  private final Derivations old;
  private final List<Way> ways;
  private final ProgramDraft draft;
  private final EarlierTables oldTables;
  private final TableReader tables;
  private final String prefix;
  private final long at;
  private final Map<Way, Long> delays = new HashMap<>();
  private final Map<Way, Long> foundDelays = new HashMap<>();

  OpenDeadlines(
      Derivations old,
      List<Way> ways,
      ProgramDraft draft,
      EarlierTables oldTables,
      TableReader tables,
      String prefix,
      long at) {
    this.old = old;
    this.ways = ways;
    this.draft = draft;
    this.oldTables = oldTables;
    this.tables = tables;
    this.prefix = prefix;
    this.at = at;
  }

  /** The ticks of a way that no table picks. */
  static List<Literal> freeTicks(Way way, Derivations version) {
    Set<Variable> listed = listedBy(way, version);
    return way.body().stream()
        .filter(one -> version.tickOf(one).isPresent() && !listed.containsAll(Variables.of(one)))
        .toList();
  }

  private static Set<Variable> listedBy(Way way, Derivations version) {
    return Variables.bound(
        way.body().stream().filter(version.needs()::timeless).toList(), Set.of());
  }

  /** Whether the column is made from a tick, as a date is. It then says when, and not who. */
  boolean isLabel(int column) {
    return onTicks().stream()
        .anyMatch(way -> !listedBy(way, old).containsAll(Variables.of(way.row().get(column))));
  }

  /** How long after its tick a row can be final. Empty if no row rests on ticks alone. */
  OptionalLong longestDelay() {
    return onTicks().stream()
        .mapToLong(way -> foundDelays.computeIfAbsent(way, this::foundDelayOf))
        .max();
  }

  /** The tables know better than the rules, which must allow for the longest day of any zone. */
  private long foundDelayOf(Way way) {
    Term tick = Variables.of(freeTicks(way, old).getFirst()).iterator().next();
    if (delayOf(way) == 0
        || !isListedInFull(way)
        || !(listed(way, List.of(), FEWEST_TICKS).orElse(null) instanceof Listed one)) {
      return delayOf(way);
    }
    Term delay = Linear.of(one.deadline).minus(Linear.of(tick)).toTerm();
    return new TableQuestions(old.program(), tables)
        .ranges(List.of(delay), one.body)
        .map(found -> found.isEmpty() ? 0 : Math.max(0, found.getFirst().getMax()))
        .orElse(delayOf(way));
  }

  private List<Way> onTicks() {
    return ways.stream()
        .filter(way -> old.mayLackFacts(way.body()) && !freeTicks(way, old).isEmpty())
        .toList();
  }

  /**
   * Declares the relation that has the last past deadline for each of the names, and gives its
   * name. Where ticks set none that can be found, it has the time at which the search ended.
   */
  String declareLast(Set<Integer> names) {
    for (int ticks = FEWEST_TICKS; ; ticks *= 8) {
      String last = declareLast(names, ticks);
      long end = at - reachOf(ticks);
      List<Term> row = RowTest.rowOf(draft.relation(last));
      if (onTicks().isEmpty() || ticks >= MOST_TICKS || reachOf(ticks) >= FURTHEST) {
        return last;
      }
      Optional<List<LongSummaryStatistics>> found =
          new TableQuestions(draft.current(), tables)
              .ranges(List.of(row.getLast()), List.of(new Literal.Atom(last, row, Span.NOWHERE)));
      if (found.isEmpty()) {
        return declareLast(names, Math.max(FEWEST_TICKS, ticks / 8));
      }
      if (found.get().stream().allMatch(deadlines -> deadlines.getMin() > end)) {
        return last;
      }
    }
  }

  private String declareLast(Set<Integer> names, int ticks) {
    String past = "%spast deadlines within %d ticks".formatted(prefix, ticks);
    String last = "%slast deadline within %d ticks".formatted(prefix, ticks);
    var columns = new ArrayList<>(valuesOf(ways.getFirst(), names));
    columns.add(new Term.Numeric(0, Type.TIME));
    draft.declare(ProgramDraft.derived(past, columns));
    draft.declareLike(last, past);
    for (Way way : ways) {
      listed(way, valuesOf(way, names), ticks)
          .ifPresent(
              it ->
                  add(
                      past,
                      with(it.values, it.deadline),
                      it.body,
                      ImpliedBounds.atMost(it.deadline, at)));
    }
    for (Way way : onTicks()) {
      List<Literal> body =
          OpenWaits.evaluate(way.body(), List.of(), Set.of(), old.needs()).conditions();
      add(past, with(valuesOf(way, names), new Term.Numeric(at - reachOf(ticks), Type.TIME)), body);
    }
    draft.add(last, greatest(last, draft.relation(past)));
    return last;
  }

  /** How far before the change a search of so many ticks finds every deadline. */
  private long reachOf(int ticks) {
    return onTicks().stream()
        .flatMap(way -> freeTicks(way, old).stream())
        .mapToLong(atom -> span(ticks, old.tickOf(atom).orElseThrow().period()))
        .min()
        .orElse(0);
  }

  private static long span(int ticks, long period) {
    return Math.min(ticks, Math.max(FEWEST_TICKS, FURTHEST / period + 1))
        * Math.min(period, FURTHEST);
  }

  /**
   * Tests of a new row by the old version's own ticks.
   *
   * @param undecided holds unless they had decided that very row
   * @param open holds if they were waiting for it
   */
  record OnTicks(Literal undecided, List<Literal> open) {}

  /**
   * For the row that these columns of a new way show. A local day is the same day in any zone, so
   * its start or end counts as its date. Empty if the ticks are too many to list.
   */
  Optional<OnTicks> testsOf(Way own, Set<Integer> columns) {
    Set<Integer> dated = datedIn(own, columns);
    String decided = "%sdecided by date %s".formatted(prefix, dated);
    String open = "%sopen by date %s".formatted(prefix, dated);
    List<Term> row = identityOf(own, columns, dated);
    var all = new ArrayList<Listed>();
    for (Way way : onTicks()) {
      if (!(listed(way, identityOf(way, columns, dated), FEWEST_TICKS).orElse(null)
              instanceof Listed one)
          || !isListedInFull(way)) {
        return Optional.empty();
      }
      all.add(one);
    }
    if (all.isEmpty() || row.isEmpty()) {
      return Optional.empty();
    }
    draft.declare(ProgramDraft.derived(open, row));
    draft.declareLike(decided, open);
    for (Listed one : all) {
      add(open, one.values, one.body, ImpliedBounds.atLeast(one.deadline, at + 1));
      add(decided, one.values, one.body, ImpliedBounds.atMost(one.deadline, at));
    }
    List<Term> given =
        IntStream.range(0, row.size())
            .<Term>mapToObj(i -> new Variable(prefix + "shown " + i, row.get(i).type()))
            .toList();
    var body = new ArrayList<Literal>();
    IntStream.range(0, row.size()).forEach(i -> body.add(Literals.equal(given.get(i), row.get(i))));
    List<Literal> isOpen = List.of(new Literal.Atom(open, given, Span.NOWHERE));
    List<Literal> waiting = Literals.concat(body, isOpen);
    body.add(new Literal.Atom(decided, given, Span.NOWHERE));
    body.add(StampTests.none(isOpen, Variables.ofTerms(given)));
    Set<Variable> outer = Variables.of(own.body());
    return Optional.of(
        new OnTicks(
            StampTests.none(body, outer),
            List.of(StampTests.none(List.of(StampTests.none(waiting, outer)), outer))));
  }

  /** Those of the columns in which this way and all old ones show the edge of a local period. */
  Set<Integer> datedIn(Way own, Set<Integer> columns) {
    var dated = new TreeSet<>(columns);
    Stream.concat(Stream.of(own), onTicks().stream())
        .forEach(way -> dated.removeIf(column -> edgeOf(way, column).isEmpty()));
    return dated;
  }

  private static Optional<CalendarCall> edgeOf(Way way, int column) {
    var equal = new ArrayList<>(List.of(way.row().get(column)));
    for (Literal literal : way.body()) {
      if (literal instanceof Literal.Comparison(var operator, var left, var right, _)
          && operator == Literal.Operator.EQUAL
          && (left.equals(equal.getFirst()) || right.equals(equal.getFirst()))) {
        equal.addAll(List.of(left, right));
      }
    }
    return equal.stream()
        .flatMap(term -> CalendarCall.of(term).stream())
        .filter(CalendarCall::isAnEdge)
        .findFirst();
  }

  private static List<Term> identityOf(Way way, Set<Integer> columns, Set<Integer> dated) {
    return columns.stream()
        .map(
            column ->
                dated.contains(column)
                    ? edgeOf(way, column).orElseThrow().format(way.row().get(column), "%F")
                    : way.row().get(column))
        .toList();
  }

  /** Empty unless tables and ticks alone give the values, and bound every wait. */
  private Optional<Listed> listed(Way way, List<Term> values, int ticks) {
    OpenWaits.Evaluated found =
        OpenWaits.evaluate(withRecentTicks(way, ticks), way.waits(), Set.of(), old.needs());
    if (found.ends().isEmpty()
        || found.ends().stream().anyMatch(List::isEmpty)
        || !found.known().containsAll(Variables.ofTerms(values))) {
      return Optional.empty();
    }
    var deadline = new Variable("the deadline", Type.TIME);
    Literal defined = Literals.equal(deadline, StampTests.greatest(found.ends()));
    return Optional.of(
        new Listed(values, Literals.concat(found.conditions(), List.of(defined)), deadline));
  }

  private List<Literal> withRecentTicks(Way way, int ticks) {
    var body = new ArrayList<>(way.body());
    for (Literal atom : freeTicks(way, old)) {
      long period = old.tickOf(atom).orElseThrow().period();
      Variable tick = Variables.of(atom).iterator().next();
      long delay = delayOf(way) == Time.FOR_EVER ? 0 : delayOf(way);
      // A row that catches up is final within one delay of the change, and its tick is one more
      // before that.
      long first = at - (isListedInFull(way) ? 2 : 1) * delay - span(ticks, period);
      long last = (isListedInFull(way) ? at : at - delay) + span(ticks, period);
      body.add(ticks(tick, period, first, last));
    }
    return body;
  }

  /** The ticks from the last that is not after one time, and before another. */
  static Literal ticks(Variable tick, long period, long first, long end) {
    return new Literal.Range(
        tick,
        new Term.Numeric(Math.floorDiv(first, period) * period, tick.type()),
        new Term.Numeric(end, tick.type()),
        Optional.of(new Term.Numeric(period, tick.type())),
        Span.NOWHERE);
  }

  private boolean isListedInFull(Way way) {
    List<Literal> ticks = freeTicks(way, old);
    return ticks.size() == 1
        && delayOf(way) / old.tickOf(ticks.getFirst()).orElseThrow().period() < MOST_TICKS / 8;
  }

  /** {@link Time#FOR_EVER} if not even the tables' ranges bound it. */
  private long delayOf(Way way) {
    return delays.computeIfAbsent(
        way,
        _ -> {
          long delay = delayBy(new ImpliedBounds(old.needs(), way.body()), way);
          return delay < Time.FOR_EVER || !old.mayLackFacts(way.body())
              ? delay
              : delayBy(
                  ImpliedBounds.given(ColumnRange.allIn(old.program(), tables), old.program())
                      .and(way.body()),
                  way);
        });
  }

  private long delayBy(ImpliedBounds bounds, Way way) {
    return freeTicks(way, old).stream()
        .mapToLong(atom -> bounds.delayOf(way.waits(), Variables.of(atom).iterator().next()))
        .reduce(0, Math::max);
  }

  private void add(String relation, List<Term> row, List<Literal> body, Literal... tests) {
    draft.add(
        relation,
        new Rule(
            new Literal.Atom(relation, row, Span.NOWHERE),
            oldTables.imported(Literals.concat(body, List.of(tests))),
            Span.NOWHERE));
  }

  private static List<Term> valuesOf(Way way, Set<Integer> columns) {
    return columns.stream().map(way.row()::get).toList();
  }

  private static List<Term> with(List<Term> names, Term time) {
    return Stream.concat(names.stream(), Stream.of(time)).toList();
  }

  /** The rule that keeps, of the deadlines in {@code past}, only the last for each of the names. */
  private static Rule greatest(String relation, Relation past) {
    List<Term> row = RowTest.rowOf(past);
    List<Term> names = row.subList(0, row.size() - 1);
    var each = new Variable("each deadline", Type.TIME);
    var last = new Variable("last deadline", Type.TIME);
    return new Rule(
        new Literal.Atom(relation, with(names, last), Span.NOWHERE),
        List.of(
            new Literal.Atom(past.name(), row, Span.NOWHERE),
            new Literal.Aggregate(
                last,
                Literal.Fold.MAX,
                Optional.of(each),
                List.of(each),
                List.copyOf(Variables.ofTerms(names)),
                List.of(new Literal.Atom(past.name(), with(names, each), Span.NOWHERE)),
                Span.NOWHERE)),
        Span.NOWHERE);
  }
}
