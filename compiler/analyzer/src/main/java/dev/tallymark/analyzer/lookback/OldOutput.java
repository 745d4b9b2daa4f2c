package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.lookback.CatchUpRules.Earlier;
import dev.tallymark.analyzer.lookback.CatchUpRules.Times;
import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tests of one output against one earlier version. */
final class OldOutput {
  private final CatchUpDraft catchUp;
  private final Derivations next;
  private final Times times;
  private final TableReader tables;
  private final ProgramDraft draft;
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

  OldOutput(
      CatchUpDraft catchUp, Earlier version, Derivations whole, String output, String prefix) {
    this.catchUp = catchUp;
    next = catchUp.next();
    times = catchUp.times();
    tables = catchUp.tables();
    draft = catchUp.draft();
    this.version = version;
    shared = SharedWaits.beneath(output, version, whole, catchUp);
    old = shared.isEmpty() ? whole : new Derivations(version.analysis(), shared);
    this.output = output;
    this.prefix = prefix;
    row = RowTest.rowOf(next.program().relation(output));
    ways = CatchUpDraft.all(old.waysOf(output));
    waits = new OpenWaits(old, ways);
    oldTables = new EarlierTables(version.analysis(), prefix, draft, next.program().schema());
    deadlines =
        new OpenDeadlines(
            old, ways, draft, oldTables, tables, prefix + output + "/", times.stoppedAt());
    Optional<List<Integer>> own = new ReportKeys(whole, tables, times.stoppedAt()).of(output);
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
    if (!version.ranToTheChange() || !shownTimes.isEmpty()) {
      return Time.FOR_EVER;
    }
    // It shows its window by a label. The log withholds each total that has come.
    if (isReport
        && shownAggregates.isEmpty()
        && shownNames.stream().noneMatch(this::isLabelOfTicks)
        && firstFact() != Time.NEVER) {
      return Math.max(times.requestedStart(), firstFact() - 1);
    }
    // A total with no key would come a second time, with another value.
    return isEdited() && shownNames.stream().noneMatch(this::isLabelOfTicks) && !bothShowATotal()
        ? times.requestedStart()
        : Time.FOR_EVER;
  }

  /** Whether the way gives a report longer windows, so that the change begins between two. */
  boolean hadShorterWindowsThan(Way way) {
    return isReport
        && !shownTimes.isEmpty()
        && deadlines.datedIn(way, shownTimes).isEmpty()
        && ways.stream()
            .allMatch(own -> 0 < periodOf(own, old) && periodOf(own, old) < periodOf(way, next));
  }

  private static long periodOf(Way way, Derivations version) {
    return way.body().stream()
        .flatMap(one -> version.tickOf(one).stream())
        .mapToLong(Relation.Tick::period)
        .reduce(0, Math::max);
  }

  boolean isEdited() {
    return version.ranToTheChange() && version.edited().contains(output);
  }

  /** Whether it shows when a row is, and no row of either version rests on a fact. */
  private boolean isLabelOfTicks(int column) {
    return deadlines.isLabel(column)
        && ways.stream().allMatch(way -> old.mayLackFacts(way.body()))
        && next.waysOf(output).map(List::size).equals(next.factlessWaysOf(output).map(List::size));
  }

  /** No wait that was open at the change reads or rests on an earlier fact or tick. */
  long firstFact() {
    Analysis whole = version.analysis();
    Program program = whole.program();
    var alone =
        new Analysis(
            new Program(program.schema(), program.relations(), program.rules(), List.of(output)),
            whole.needs(),
            whole.strata(),
            whole.points(),
            Optional.empty());
    RunScope scope = RunScope.WHOLE.with(ColumnRange.after(times.stoppedAt(), alone, tables));
    long first =
        FirstFact.neededFor(alone, new StartPoint(times.stoppedAt(), OptionalLong.empty(), scope));
    return first < -LookBack.LAST_CLOCK / 2 ? Time.NEVER : first;
  }

  /** Whether its tables and ticks may have had deadlines open at the change. */
  boolean hadDeadlines() {
    return version.ranToTheChange() && !ways.isEmpty();
  }

  /** Tests of a row. Where none holds, it had finished with all rows with these of its values. */
  List<List<Literal>> unfinished(Set<Integer> columns) {
    return ready(waits.unfinished(columns));
  }

  /** Then a row that the old version had finished with could come again with another value. */
  private boolean bothShowATotal() {
    OpenWaits own = next.waysOf(output).map(all -> new OpenWaits(next, all)).orElse(null);
    if (shownAggregates.stream().anyMatch(column -> own == null || own.showsAnAggregate(column))) {
      return true;
    }
    return Stream.concat(shownAggregates.stream(), shownNames.stream())
            .filter(waits::showsAnAggregateOrItsPick)
            .anyMatch(column -> own == null || own.showsAnAggregateOrItsPick(column))
        && (own == null || !own.picksAs(waits, version.shared()));
  }

  List<Rule> openRows() {
    if (shared.isPresent()) {
      return onRowsOf(shared.get());
    }
    List<List<Literal>> rowTests = ready(ofRow);
    var rules = new ArrayList<>(byTheirRows(rowTests));
    rules.addAll(onFactsAwaitedForEver());
    rules.addAll(onAwaitedFacts());
    rules.addAll(
        new RowsWithNoFact(catchUp, this, output, deadlines, shownNames, shownTimes)
            .rules(rowTests));
    var open = new ArrayList<>(rules.isEmpty() ? rules : unlessFinished(rules));
    if (isEdited()) {
      open.addAll(onOtherFacts());
    } else if (version.ranToTheChange()) {
      open.addAll(newlyListed());
    }
    return open;
  }

  private List<Rule> onAwaitedFacts() {
    boolean mayPrecedeTheStart = times.requestedStart() != Time.NEVER && ways.size() > 1;
    return Optional.of(
            new RowsBeforeTheStart(
                catchUp,
                old,
                ways,
                version.edited().contains(output),
                this::firstFact,
                this::ready))
        .filter(_ -> mayPrecedeTheStart)
        .flatMap(rows -> rows.leftOut(output, this::ofFact))
        .orElseGet(
            () ->
                new RowParts(next, draft, "/open for " + prefix + output, _ -> false, this::ofFact)
                    .of(output));
  }

  /** See {@link SharedWaits}. */
  private List<Rule> onRowsOf(String relation) {
    var own = new Derivations(catchUp.analysis(), shared);
    List<List<Literal>> tests = ready(waits.onRowsOf(relation));
    Function<Literal, List<List<Literal>>> isAwaited =
        literal ->
            tests.stream()
                .filter(_ -> own.isGiven(literal))
                .map(test -> catchUp.applied(test, ((Literal.Atom) literal).arguments()))
                .toList();
    return new RowParts(own, draft, "/open for " + prefix + output, _ -> false, isAwaited)
        .of(output);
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
      List<Term> subject = pair.subjectTerms();
      draft.declare(ProgramDraft.derived(awaited, subject));
      for (List<Literal> test : ready(waits.waitsAfter(pair.awaited()))) {
        draft.add(awaited, pair.awaitedSubjects(awaited, next, test, times.stoppedAt()));
      }
      var test = new ArrayList<Literal>(List.of(new Literal.Atom(awaited, subject, Span.NOWHERE)));
      Set<Variable> outer = Variables.of(way.body());
      test.add(StampTests.none(pair.laterFact(catchUp.names(), times.until()), outer));
      for (List<Literal> finished : finishedInThePast(pair.fact().stream())) {
        test.add(StampTests.none(catchUp.applied(finished, pair.fact().atom().arguments()), outer));
      }
      for (List<Term> wait : catchUp.latestWaits(way)) {
        rules.add(
            ruleOf(way, Literals.concat(test, CatchUpDraft.after(wait, times.requestedStart()))));
      }
    }
    return rules;
  }

  /**
   * Tests of a fact whose wait ended while an earlier text was in force. It has had its row, which
   * the log may have forgotten, or was to have none.
   */
  private List<List<Literal>> finishedInThePast(Relation stream) {
    var tests = new ArrayList<List<Literal>>();
    for (CatchUpRules.Past text : catchUp.past().get()) {
      var rules = new Derivations(text.analysis());
      if (!rules.program().outputs().contains(output)) {
        continue;
      }
      String own = "%sended at %d/".formatted(prefix, text.until());
      var itsTables = new EarlierTables(text.analysis(), own, draft, next.program().schema());
      for (RowTest test :
          new OpenWaits(rules, rules.waysOf(output).orElse(List.of())).boundedByFact(stream)) {
        List<Literal> inForce =
            List.of(
                StampTests.later(test.ends(), text.from()),
                StampTests.noLater(test.ends(), text.until()));
        tests.add(itsTables.imported(Literals.concat(test.conditions(), inForce)));
      }
    }
    return tests;
  }

  /** Nobody was waiting on a name that the old table lacked, but its deadline may be past. */
  private List<Rule> newlyListed() {
    var listings = new NewListings(old, ways, next, oldTables, catchUp.names());
    var rules = new ArrayList<Rule>();
    for (Way way : next.waysOf(output).orElse(List.of())) {
      for (Literal isNew : listings.testsOf(way, shownNames)) {
        if (times.keptFrom() != Time.NEVER) {
          catchUp.tooOld().addAll(listings.tooOld(way, shownNames, isNew, catchUp));
        }
        for (List<Term> wait : catchUp.latestWaits(way)) {
          catchUp
              .narrowed(
                  output,
                  way,
                  Literals.concat(List.of(isNew), CatchUpDraft.after(wait, times.requestedStart())))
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
      rowTests.forEach(
          test -> rules.add(with(rule, catchUp.applied(test, rule.head().arguments()))));
    }
    return rules;
  }

  /** A row that shows its day can have been final before a start that came in that day. */
  private List<Rule> onFacts() {
    if (times.requestedStart() != Time.NEVER
        && CatchUpDraft.all(next.factlessWaysOf(output)).isEmpty()
        && !new ExactStamps(version.analysis()).isExact(output)) {
      return catchUp.finalAfter(output, times.requestedStart(), "/after the start for " + prefix);
    }
    return new RowParts(
            next,
            draft,
            "/on facts for " + prefix + output,
            b -> !next.mayLackFacts(b),
            _ -> List.of())
        .of(output);
  }

  /** After an edit, the rows of each fact whose clock the old rules show and join with no bound. */
  private List<Rule> onFactsAwaitedForEver() {
    if (!isEdited() || bothShowATotal()) {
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
                .map(test -> catchUp.applied(test, ((Literal.Atom) literal).arguments()))
                .toList();
    List<Rule> rules =
        new RowParts(next, draft, "/for ever for " + prefix + output, _ -> false, isAwaited)
            .of(output);
    if (times.requestedStart() == Time.NEVER) {
      return rules;
    }
    String started = prefix + "after the start of " + output;
    draft.declareLike(started, output);
    catchUp
        .finalAfter(output, times.requestedStart(), "/since the start for " + prefix)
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
    return ofFacts.get(stream.name()).stream().map(test -> catchUp.applied(test, fact)).toList();
  }

  /** Leaves out each row that shows the time of a fact that the old version had finished with. */
  private List<Rule> unlessFinished(List<Rule> rules) {
    Set<Integer> copied = OpenWaits.copiedColumns(old, ways);
    copied.retainAll(
        next.waysOf(output).map(own -> OpenWaits.copiedColumns(next, own)).orElse(Set.of()));
    if (Collections.disjoint(copied, shownTimes)) {
      return rules;
    }
    var open = new ArrayList<>(passing(rules, unfinished(copied)));
    // It had not finished with two times that it would not join, while it waited on one of them.
    List<Integer> times = shownTimes.stream().filter(copied::contains).toList();
    if (times.size() > 1) {
      var awaited = new ArrayList<RowTest>();
      for (int time : times) {
        var alone = new TreeSet<>(copied);
        alone.removeIf(column -> column != time && times.contains(column));
        awaited.addAll(waits.boundedByRow(alone));
      }
      open.addAll(passing(passing(rules, ready(awaited)), ready(waits.unjoined(copied))));
    }
    return open;
  }

  private List<Rule> passing(List<Rule> rules, List<List<Literal>> tests) {
    return tests.isEmpty()
        ? List.of()
        : rules.stream()
            .map(rule -> with(rule, catchUp.anyOf(tests, rule.head().arguments())))
            .toList();
  }

  /** Bodies over {@link RowTest#column}, with what no row has a say in decided now. */
  private List<List<Literal>> ready(List<RowTest> tests) {
    var bodies = new LinkedHashSet<List<Literal>>();
    for (RowTest test : tests) {
      List<Literal> body = oldTables.imported(test.after(times.stoppedAt()));
      new UnkeyedTables(new TableQuestions(draft.current(), tables), old.needs())
          .without(body)
          .ifPresent(bodies::add);
    }
    return bodies.contains(List.of()) ? List.of(List.of()) : List.copyOf(bodies);
  }

  private static Rule with(Rule rule, List<Literal> more) {
    return new Rule(rule.head(), Literals.concat(rule.body(), more), rule.span());
  }
}
