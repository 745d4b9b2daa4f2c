package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Rewrites a new version so that its outputs have just the rows that catch up. Each test reads one
 * row or one fact, and public tables. So nothing leaves a depot to be compared.
 */
public final class CatchUpRules {
  /**
   * An earlier version.
   *
   * @param ranToTheChange false if an earlier change stopped it. Only the tests on times and facts
   *     count then, or each new table would give again all that an old edit gave.
   * @param outputs those for which it could have been waiting on other rows than the new version
   * @param edited those whose rules differ from the new version's
   * @param shared the relations that have the same rules and tables in the new version
   */
  public record Earlier(
      Analysis analysis,
      boolean ranToTheChange,
      Set<String> outputs,
      Set<String> edited,
      Set<String> shared) {}

  /**
   * @param stoppedAt the old versions have given all that is final by then
   * @param until the new version's own run gives all that is final later
   * @param requestedStart nobody asked for the answers that are final by then
   */
  public record Times(long stoppedAt, long until, long requestedStart) {}

  /** The rules have too many ways to derive a row to be tested one by one. */
  private static final class TooManyWays extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Analysis analysis;
  private final Derivations next;
  private final Times times;
  private final TableReader tables;
  private final ProgramDraft draft;
  private final StampTests names = new StampTests("catch-up");

  private CatchUpRules(Analysis next, Times times, TableReader tables) {
    analysis = next;
    this.next = new Derivations(next);
    this.times = times;
    this.tables = tables;
    draft = new ProgramDraft(next.program());
  }

  /** It may also give rows that are final after the change. Empty if the rules are too tangled. */
  public static Optional<Program> of(
      Analysis next, List<Earlier> earlier, Times times, TableReader tables) {
    try {
      return Optional.of(new CatchUpRules(next, times, tables).write(earlier));
    } catch (TooManyWays _) {
      return Optional.empty();
    }
  }

  private Program write(List<Earlier> earlier) {
    List<Derivations> olds = earlier.stream().map(one -> new Derivations(one.analysis)).toList();
    // One tangled output spoils all, so that is found out before the others' tests are written.
    for (int i = 0; i < earlier.size(); i++) {
      for (String output : earlier.get(i).outputs) {
        if (!next.needs().timeless(output)
            && !StateOutput.is(next.program().relation(output))
            && downToSharedWaits(earlier.get(i), olds.get(i), output).hasTooManyWays(output)) {
          throw new TooManyWays();
        }
      }
    }
    for (String output : next.program().outputs()) {
      if (next.needs().timeless(output)) {
        continue;
      }
      if (StateOutput.is(next.program().relation(output))) {
        StateCatchUp.rulesOf(output, next, earlier, times)
            .forEach(rule -> draft.addToOutput(output, rule));
        continue;
      }
      var tests = new ArrayList<OldOutput>();
      for (int i = 0; i < earlier.size(); i++) {
        if (earlier.get(i).outputs.contains(output)) {
          String prefix = "earlier %d/".formatted(i);
          tests.add(new OldOutput(earlier.get(i), olds.get(i), output, prefix));
        }
      }
      long givesAllAfter = times.stoppedAt < times.until ? times.stoppedAt : Time.FOR_EVER;
      for (OldOutput old : tests) {
        givesAllAfter = Math.min(givesAllAfter, old.givesAllAfter());
      }
      var rules = new ArrayList<>(finalAfter(output, givesAllAfter, "/later for "));
      if (givesAllAfter != Time.NEVER) {
        tests.forEach(old -> rules.addAll(old.openRows()));
      }
      rules.forEach(rule -> draft.addToOutput(output, rule));
    }
    return draft.finish();
  }

  private Derivations downToSharedWaits(Earlier version, Derivations old, String output) {
    Optional<String> shared = SharedWaits.beneath(output, old, next, version.shared);
    return shared.isEmpty() ? old : new Derivations(version.analysis, shared);
  }

  private List<Rule> finalAfter(String output, long time, String suffix) {
    if (time >= times.until) {
      return List.of();
    }
    Function<Literal, List<List<Literal>>> isLater =
        literal ->
            next.waitsOf(literal).stream()
                .map(wait -> new RowTest(List.of(), wait).after(time))
                .toList();
    return new RowParts(next, draft, suffix + output, _ -> time == Time.NEVER, isLater).of(output);
  }

  private static List<Way> all(Optional<List<Way>> ways) {
    return ways.orElseThrow(TooManyWays::new);
  }

  private static Rule with(Rule rule, List<Literal> more) {
    return new Rule(rule.head(), Literals.concat(rule.body(), more), rule.span());
  }

  /** The tests of one output against one earlier version. */
  private final class OldOutput {
    private final Earlier version;
    private final Optional<String> shared;
    private final Derivations old;
    private final String output;
    private final String prefix;
    private final List<Term> row;
    private final List<Way> ways;
    private final OpenWaits waits;
    private final EarlierTables oldTables;
    private final OpenDeadlines deadlines;
    private final boolean isReport;
    private final List<RowTest> ofRow;
    private final Set<Integer> shownTimes = new TreeSet<>();
    private final Set<Integer> shownNames = new TreeSet<>();
    private final Set<Integer> shownAggregates = new TreeSet<>();
    private final Map<String, List<List<Literal>>> ofFacts = new HashMap<>();

    OldOutput(Earlier version, Derivations whole, String output, String prefix) {
      this.version = version;
      shared = SharedWaits.beneath(output, whole, next, version.shared);
      old = downToSharedWaits(version, whole, output);
      this.output = output;
      this.prefix = prefix;
      row = RowTest.rowOf(next.program().relation(output));
      ways = all(old.waysOf(output));
      waits = new OpenWaits(old, ways);
      oldTables = new EarlierTables(version.analysis, prefix, draft, next.program().schema());
      deadlines =
          new OpenDeadlines(
              old, ways, draft, oldTables, tables, prefix + output + "/", times.stoppedAt);
      Optional<List<Integer>> own = new ReportKeys(whole, tables, times.stoppedAt).of(output);
      isReport = own.isPresent();
      List<Integer> key = own.orElseGet(() -> IntStream.range(0, row.size()).boxed().toList());
      ofRow = waits.boundedByRow(new TreeSet<>(key));
      Set<Variable> bounding =
          Variables.ofTerms(ofRow.stream().flatMap(test -> test.ends().stream()).toList());
      for (int column : key) {
        boolean isTime = waits.showsATime(column) || bounding.contains(row.get(column));
        if (isTime) {
          shownTimes.add(column);
        } else {
          (waits.showsAnAggregate(column) ? shownAggregates : shownNames).add(column);
        }
      }
    }

    /** Every row that is final after this time catches up, since no test can tell. */
    long givesAllAfter() {
      if (!version.ranToTheChange || !shownTimes.isEmpty()) {
        return Time.FOR_EVER;
      }
      // It shows its window by a label. The log withholds each total that has come.
      if (isReport
          && shownNames.stream().noneMatch(this::isLabelOfTicks)
          && firstFact() != Time.NEVER) {
        return Math.max(times.requestedStart, firstFact() - 1);
      }
      // A total with no key would come a second time, with another value.
      return isEdited()
              && shownNames.stream().noneMatch(this::isLabelOfTicks)
              && shownAggregates.stream().noneMatch(this::nextShowsAnAggregate)
          ? times.requestedStart
          : Time.FOR_EVER;
    }

    private boolean isEdited() {
      return version.ranToTheChange && version.edited.contains(output);
    }

    /** Whether it shows when a row is, and no row of either version rests on a fact. */
    private boolean isLabelOfTicks(int column) {
      return deadlines.isLabel(column)
          && ways.stream().allMatch(way -> old.mayLackFacts(way.body()))
          && next.waysOf(output)
              .map(List::size)
              .equals(next.factlessWaysOf(output).map(List::size));
    }

    /** No wait that was open at the change reads or rests on an earlier fact or tick. */
    private long firstFact() {
      Analysis whole = version.analysis;
      Program program = whole.program();
      var alone =
          new Analysis(
              new Program(program.schema(), program.relations(), program.rules(), List.of(output)),
              whole.needs(),
              whole.strata(),
              whole.points(),
              Optional.empty());
      RunScope scope = RunScope.WHOLE.with(ColumnRange.after(times.stoppedAt, alone, tables));
      long first =
          FirstFact.neededFor(alone, new StartPoint(times.stoppedAt, OptionalLong.empty(), scope));
      return first < -LookBack.LAST_CLOCK / 2 ? Time.NEVER : first;
    }

    private boolean nextShowsAnAggregate(int column) {
      return next.waysOf(output)
          .map(own -> new OpenWaits(next, own).showsAnAggregate(column))
          .orElse(true);
    }

    List<Rule> openRows() {
      if (shared.isPresent()) {
        return onRowsOf(shared.get());
      }
      List<List<Literal>> rowTests = ready(ofRow);
      var rules = new ArrayList<>(byTheirRows(rowTests));
      rules.addAll(onFactsAwaitedForEver());
      rules.addAll(
          new RowParts(next, draft, "/open for " + prefix + output, _ -> false, this::ofFact)
              .of(output));
      rules.addAll(factless(rowTests));
      var open = new ArrayList<>(rules.isEmpty() ? rules : unlessFinished(rules));
      if (isEdited()) {
        open.addAll(onOtherFacts());
      } else if (version.ranToTheChange) {
        open.addAll(newlyListed());
      }
      return open;
    }

    /** The row is tested too, if the new rules may pick a row that the old ones passed over. */
    private List<Rule> onRowsOf(String relation) {
      var own = new Derivations(analysis, shared);
      List<List<Literal>> tests = ready(waits.onRowsOf(relation));
      Function<Literal, List<List<Literal>>> isAwaited =
          literal ->
              tests.stream()
                  .filter(_ -> own.isGiven(literal))
                  .map(test -> applied(test, ((Literal.Atom) literal).arguments()))
                  .toList();
      var rules =
          new ArrayList<>(
              new RowParts(own, draft, "/open for " + prefix + output, _ -> false, isAwaited)
                  .of(output));
      List<Way> picking = all(own.waysOf(output));
      List<Set<Literal>> before = filters(waits, ways, relation);
      if (!filters(new OpenWaits(own, picking), picking, relation).stream()
          .allMatch(filter -> before.stream().anyMatch(filter::containsAll))) {
        rules.addAll(byTheirRows(ready(ofRow)));
      }
      return rules;
    }

    private static List<Set<Literal>> filters(OpenWaits waits, List<Way> ways, String relation) {
      return ways.stream()
          .flatMap(way -> way.atomsOf(relation).map(atom -> waits.filterOf(way, atom)))
          .toList();
    }

    private List<Rule> onOtherFacts() {
      List<Way> own = next.waysOf(output).orElse(List.of());
      if (isReport || !shownAggregates.isEmpty()) {
        return List.of();
      }
      var rules = new ArrayList<Rule>();
      for (StandIns.Pair pair : new StandIns(old, waits, next, new OpenWaits(next, own)).pairs()) {
        Way way = pair.fact().way();
        String awaited = "%sawaited %d of %s".formatted(prefix, rules.size(), output);
        List<Term> subject = pair.subject().stream().map(way.row()::get).toList();
        draft.declare(ProgramDraft.derived(awaited, subject));
        for (List<Literal> test : ready(waits.waitsAfter(pair.awaited()))) {
          draft.add(awaited, pair.awaitedSubjects(awaited, next, test, times.stoppedAt));
        }
        List<Literal> test =
            List.of(
                new Literal.Atom(awaited, subject, Span.NOWHERE),
                StampTests.none(pair.laterFact(names, times.until), Variables.of(way.body())));
        for (List<Term> wait : latestWaits(way)) {
          rules.add(ruleOf(way, Literals.concat(test, after(wait, times.requestedStart))));
        }
      }
      return rules;
    }

    /** Nobody was waiting on a name that the old table lacked, but its deadline may be past. */
    private List<Rule> newlyListed() {
      var listings = new NewListings(old, ways, next, oldTables, names);
      var rules = new ArrayList<Rule>();
      for (Way way : next.waysOf(output).orElse(List.of())) {
        for (Literal isNew : listings.testsOf(way, shownNames)) {
          for (List<Term> wait : latestWaits(way)) {
            narrowed(way, Literals.concat(List.of(isNew), after(wait, times.requestedStart)))
                .ifPresent(rules::add);
          }
        }
      }
      return rules;
    }

    private Rule ruleOf(Way way, List<Literal> test) {
      return new Rule(
          new Literal.Atom(output, way.row(), Span.NOWHERE),
          Literals.concat(way.body(), test),
          Span.NOWHERE);
    }

    private List<Rule> byTheirRows(List<List<Literal>> rowTests) {
      var rules = new ArrayList<Rule>();
      for (Rule rule : rowTests.isEmpty() ? List.<Rule>of() : onFacts()) {
        rowTests.forEach(test -> rules.add(with(rule, applied(test, rule.head().arguments()))));
      }
      return rules;
    }

    /** A row that shows its day can have been final before a start that came in that day. */
    private List<Rule> onFacts() {
      if (times.requestedStart != Time.NEVER
          && all(next.factlessWaysOf(output)).isEmpty()
          && !new ExactStamps(version.analysis).isExact(output)) {
        return finalAfter(output, times.requestedStart, "/after the start for " + prefix);
      }
      return new RowParts(
              next,
              draft,
              "/on facts for " + prefix + output,
              b -> !next.mayLackFacts(b),
              _ -> List.of())
          .of(output);
    }

    /**
     * After an edit, the rows of each fact whose clock the old rules show and join with no bound.
     */
    private List<Rule> onFactsAwaitedForEver() {
      if (!isEdited() || shownAggregates.stream().anyMatch(this::nextShowsAnAggregate)) {
        return List.of();
      }
      var tests = new HashMap<String, List<List<Literal>>>();
      waits.forEverOnAShownFact().forEach((stream, own) -> tests.put(stream, ready(own)));
      if (tests.isEmpty()) {
        return List.of();
      }
      Function<Literal, List<List<Literal>>> isAwaited =
          literal ->
              next.streamOf(literal).stream()
                  .flatMap(stream -> tests.getOrDefault(stream.name(), List.of()).stream())
                  .map(test -> applied(test, ((Literal.Atom) literal).arguments()))
                  .toList();
      List<Rule> rules =
          new RowParts(next, draft, "/for ever for " + prefix + output, _ -> false, isAwaited)
              .of(output);
      if (times.requestedStart == Time.NEVER) {
        return rules;
      }
      String started = prefix + "after the start of " + output;
      draft.declareLike(started, output);
      finalAfter(output, times.requestedStart, "/since the start for " + prefix)
          .forEach(rule -> draft.add(started, rule));
      String awaited = prefix + "awaited for ever of " + output;
      draft.declareLike(awaited, output);
      rules.forEach(rule -> draft.add(awaited, rule));
      return List.of(
          new Rule(
              new Literal.Atom(output, row, Span.NOWHERE),
              List.of(
                  new Literal.Atom(awaited, row, Span.NOWHERE),
                  new Literal.Atom(started, row, Span.NOWHERE)),
              Span.NOWHERE));
    }

    /** A fact that came late is tested as the fact that it would have been. */
    private List<List<Literal>> ofFact(Literal literal) {
      if (!(next.streamOf(literal).orElse(null) instanceof Relation stream)) {
        return List.of();
      }
      List<Term> fact = ((Literal.Atom) literal).arguments();
      if (!ofFacts.containsKey(stream.name())) {
        ofFacts.put(stream.name(), ready(waits.boundedByFact(stream)));
      }
      return ofFacts.get(stream.name()).stream().map(test -> applied(test, fact)).toList();
    }

    private List<Rule> factless(List<List<Literal>> rowTests) {
      List<Way> own = all(next.factlessWaysOf(output));
      var names = new TreeSet<>(shownNames);
      names.removeIf(deadlines::isLabel);
      boolean hadDeadlines = !own.isEmpty() && version.ranToTheChange && !ways.isEmpty();
      List<List<Literal>> isOpen = hadDeadlines ? ready(waits.unfinished(names)) : List.of();
      String last = hadDeadlines ? deadlines.declareLast(names) : "";
      var rules = new ArrayList<Rule>();
      for (Way way : own.stream().filter(one -> !one.waits().isEmpty()).toList()) {
        var deadline = new Variable("last past deadline", Type.TIME);
        var arguments = new ArrayList<>(names.stream().map(way.row()::get).toList());
        arguments.add(deadline);
        var lastPast = new Literal.Atom(last, arguments, Span.NOWHERE);
        var tests = new ArrayList<List<Literal>>();
        boolean ticks = !OpenDeadlines.freeTicks(way, next).isEmpty();
        List<Literal> undecided = hadDeadlines && ticks ? undecided(way) : List.of();
        for (List<Term> wait : latestWaits(way)) {
          List<Literal> started = after(wait, times.requestedStart);
          rowTests.forEach(test -> tests.add(Literals.concat(applied(test, way.row()), started)));
          if (!isOpen.isEmpty()) {
            List<Literal> later = afterLast(lastPast, way, wait);
            tests.add(Literals.concat(Literals.concat(anyOf(isOpen, way.row()), later), undecided));
          }
          if (hadDeadlines && ticks) {
            recent(lastPast, way, wait).ifPresent(it -> tests.add(Literals.concat(it, undecided)));
          }
        }
        new LinkedHashSet<>(tests).forEach(test -> narrowed(way, test).ifPresent(rules::add));
      }
      return rules;
    }

    /**
     * A row on a tick may show its time in any form, or not at all. So it catches up if it became
     * final within the time for which the old version could wait after a tick.
     */
    private Optional<List<Literal>> recent(Literal.Atom lastPast, Way way, List<Term> wait) {
      long delay = deadlines.longestDelay().orElse(Time.FOR_EVER);
      long first = delay < Time.FOR_EVER ? times.stoppedAt + 1 - delay : firstFact();
      if (first > times.stoppedAt || (first == Time.NEVER && deadlines.longestDelay().isEmpty())) {
        return Optional.empty();
      }
      List<Literal> test =
          after(wait, Math.max(times.requestedStart, first == Time.NEVER ? first : first - 1));
      // If a table moves a time that the row shows, the rows before the last past deadline have
      // all come with their old times.
      return Optional.of(
          isEdited() || deadlines.datedIn(way, shownTimes).equals(shownTimes)
              ? test
              : Literals.concat(
                  test, List.of(StampTests.none(List.of(lastPast), Variables.of(way.body())))));
    }

    /** Unless the old version's ticks had decided the row. */
    private List<Literal> undecided(Way way) {
      var shown = new TreeSet<>(shownTimes);
      shown.addAll(shownNames);
      if (!Variables.bound(
              way.body().stream()
                  .filter(one -> !(one instanceof Literal.Point) || next.needs().timeless(one))
                  .toList(),
              Set.of())
          .containsAll(Variables.ofTerms(shown.stream().map(way.row()::get).toList()))) {
        return List.of();
      }
      return deadlines.undecided(way, shown).stream().toList();
    }

    private static List<Literal> after(List<Term> wait, long time) {
      return time == Time.NEVER ? List.of() : new RowTest(List.of(), wait).after(time);
    }

    private List<List<Term>> latestWaits(Way way) {
      List<RowTest> each = way.waits().stream().map(w -> new RowTest(way.body(), w)).toList();
      return RowTest.widest(each, next.needs()).stream().map(RowTest::ends).toList();
    }

    /** Ticks have no beginning, so a row on one needs a past deadline to be later than. */
    private List<Literal> afterLast(Literal.Atom lastPast, Way way, List<Term> wait) {
      Term deadline = lastPast.arguments().getLast();
      var body = new ArrayList<Literal>(List.of(lastPast));
      if (OpenDeadlines.freeTicks(way, next).isEmpty()) {
        body.add(
            Literals.compare(Literal.Operator.LESS_OR_EQUAL, StampTests.least(wait), deadline));
        return List.of(StampTests.none(body, Variables.of(way.body())));
      }
      wait.forEach(time -> body.add(Literals.compare(Literal.Operator.GREATER, time, deadline)));
      return body;
    }

    /**
     * The rule with the least times of its candidates spelled out, which bounds its look-back.
     * Empty if the tables leave it no candidate that is final by the change.
     */
    private Optional<Rule> narrowed(Way way, List<Literal> test) {
      var body = new ArrayList<>(Literals.concat(way.body(), test));
      var fixed = new ArrayList<>(body.stream().filter(next.needs()::timeless).toList());
      way.waits().forEach(wait -> fixed.add(StampTests.noLater(wait, times.until)));
      Set<Variable> known = Variables.bound(fixed, Set.of());
      fixed.removeIf(literal -> !known.containsAll(Variables.of(literal)));
      Set<Variable> placing = Variables.of(body.stream().filter(l -> !fixed.contains(l)).toList());
      List<Variable> numbers =
          placing.stream().filter(v -> known.contains(v) && Linear.isInteger(v.type())).toList();
      if (new TableQuestions(draft.current(), tables).ranges(numbers, fixed).orElse(null)
          instanceof List<LongSummaryStatistics> ranges) {
        if (ranges.isEmpty()) {
          return Optional.empty();
        }
        for (int i = 0; i < numbers.size(); i++) {
          body.add(ImpliedBounds.atLeast(numbers.get(i), ranges.get(i).getMin()));
        }
      }
      return Optional.of(
          new Rule(new Literal.Atom(output, way.row(), Span.NOWHERE), body, Span.NOWHERE));
    }

    /** Leaves out each row that shows the time of a fact that the old version had finished with. */
    private List<Rule> unlessFinished(List<Rule> rules) {
      Set<Integer> copied = OpenWaits.copiedColumns(old, ways);
      copied.retainAll(
          next.waysOf(output).map(own -> OpenWaits.copiedColumns(next, own)).orElse(Set.of()));
      if (Collections.disjoint(copied, shownTimes)) {
        return rules;
      }
      List<List<Literal>> unfinished = ready(waits.unfinished(copied));
      return unfinished.isEmpty()
          ? List.of()
          : rules.stream()
              .map(rule -> with(rule, anyOf(unfinished, rule.head().arguments())))
              .toList();
    }

    /** Bodies over {@link RowTest#column}, with what no row has a say in decided now. */
    private List<List<Literal>> ready(List<RowTest> tests) {
      var bodies = new LinkedHashSet<List<Literal>>();
      for (RowTest test : tests) {
        List<Literal> body = oldTables.imported(test.after(times.stoppedAt));
        new UnkeyedTables(new TableQuestions(draft.current(), tables), old.needs())
            .without(body)
            .ifPresent(bodies::add);
      }
      return bodies.contains(List.of()) ? List.of(List.of()) : List.copyOf(bodies);
    }
  }

  private List<Literal> applied(List<Literal> test, List<Term> values) {
    Set<Variable> used = Variables.of(test);
    var columns = new ArrayList<Term>();
    var given = new ArrayList<Term>();
    for (int i = 0; i < values.size(); i++) {
      for (Variable column : used) {
        if (column.name().equals(RowTest.column(i, column.type()).name())) {
          columns.add(column);
          given.add(values.get(i));
        }
      }
    }
    return names.instance(columns, test, given);
  }

  private List<Literal> anyOf(List<List<Literal>> tests, List<Term> values) {
    if (tests.size() == 1) {
      return applied(tests.getFirst(), values);
    }
    Set<Variable> outer = Variables.ofTerms(values);
    List<Literal> noneHolds =
        tests.stream().map(test -> StampTests.none(applied(test, values), outer)).toList();
    return List.of(StampTests.none(noneHolds, outer));
  }
}
