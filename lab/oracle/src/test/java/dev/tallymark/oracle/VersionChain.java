package dev.tallymark.oracle;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.ColumnRange;
import dev.tallymark.analyzer.lookback.FactDeadlines;
import dev.tallymark.analyzer.lookback.Forerunner;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.ReportKeys;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.ScopedProgram;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.lookback.VersionRules;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.analyzer.waits.OpenRows;
import dev.tallymark.analyzer.waits.PlanWaits;
import dev.tallymark.analyzer.waits.TakeOver;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.ChangeChain.Step;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plays a fleet's part in a chain of changes: the compiler plans each version and its catch-up,
 * engines run them on the facts that are kept, and a row or a key that has come does not come
 * again.
 */
final class VersionChain {
  /**
   * @param steps those that made a version, each with what it said of expired facts
   * @param given the rows that came from each of them
   */
  record Outcome(
      List<Step> steps,
      List<Set<Row>> given,
      List<Refusal> refused,
      int caughtUp,
      int handedOver,
      int precededScans) {}

  private record Version(
      Step step,
      VersionRules rules,
      StartPoint start,
      Optional<Compiler.Compiled> catchUp,
      List<OpenRows> open) {
    Version(Step step, VersionRules rules, StartPoint start, Optional<Compiler.Compiled> catchUp) {
      this(step, rules, start, catchUp, List.of());
    }
  }

  /** {@code old} is the version that stays. */
  record Refusal(Step step, Step old, String reason, boolean passesWithNoHandover) {}

  private static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    Refused(String reason) {
      super(reason);
    }
  }

  private static final long LONG_AGO = -LookBack.LAST_CLOCK / 2;

  private final ChangeChain chain;
  private final Layout.Fleet layout;
  private final SplittableRandom random;
  private final Case first;
  private final Schema schema;
  private final List<Version> versions = new ArrayList<>();
  private final Map<List<Object>, Compiler.Compiled> plans = new HashMap<>();
  private final Map<List<Integer>, Map<String, ReportKeys.Key>> reportKeys = new HashMap<>();
  private final List<Refusal> refused = new ArrayList<>();

  private int handedOver;
  private int precededScans;

  /** By the names that plans have for them. */
  private final Map<String, List<List<Object>>> tables;

  private VersionChain(ChangeChain chain, Layout.Fleet layout, SplittableRandom random) {
    this.chain = chain;
    this.layout = layout;
    this.random = random;
    first = chain.steps().getFirst().version();
    schema = Language.schema(new Source("schema.dl", first.schema())).orElseThrow();
    tables = new TreeMap<>(first.statics());
  }

  static VersionChain plan(ChangeChain chain, Layout.Fleet layout, SplittableRandom random) {
    var fleet = new VersionChain(chain, layout, random);
    chain.steps().forEach(fleet::put);
    return fleet;
  }

  private void put(Step step) {
    Program program = Language.check(schema, sourceOf(step)).orElseThrow();
    var rules = new VersionRules(program, laterTables(step.version()));
    Beginning beginning = step.beginning();
    OptionalLong since = first.since() == 0 ? OptionalLong.empty() : OptionalLong.of(first.since());
    var scope = new RunScope(Time.FOR_EVER, rules.tables(), List.of());
    var start = new StartPoint(beginning.from(), since, scope);
    if (versions.isEmpty()) {
      versions.add(new Version(step, rules, start, Optional.empty()));
      return;
    }
    VersionRules old = versions.getLast().rules;
    if (Changes.sameRules(old.rules(), program) && old.tables().equals(rules.tables())) {
      return;
    }
    start =
        new StartPoint(beginning.from(), since, scope.after(forerunners(rules, beginning.from())));
    long firstKept = beginning.from() - chain.retention().orElse(beginning.from());
    if (firstKept <= 0) {
      versions.add(plan(step, rules, start));
    } else {
      try {
        versions.add(withinKeptFacts(step, rules, start, firstKept));
      } catch (Refused refusal) {
        refused.add(
            new Refusal(
                step,
                versions.getLast().step,
                String.valueOf(refusal.getMessage()),
                passesWithNoHandover(step, rules, start, firstKept)));
      }
    }
  }

  private boolean passesWithNoHandover(
      Step step, VersionRules rules, StartPoint start, long firstKept) {
    Beginning asked = step.beginning();
    var givingUp = new Beginning(asked.from(), asked.orderedAt(), false, Event.NEVER);
    var unguarded = new StartPoint(start.start(), start.since(), start.scope().after(List.of()));
    try {
      var _ = withinKeptFacts(new Step(step.version(), givingUp), rules, unguarded, firstKept);
      return true;
    } catch (Refused _) {
      return false;
    }
  }

  private List<Forerunner> forerunners(VersionRules next, long at) {
    var earlier = new ArrayList<VersionRules.Ended>();
    for (int place = versions.size() - 1; place >= 0; place--) {
      Version old = versions.get(place);
      long until = earlier.isEmpty() ? at : earlier.getLast().from();
      Optional<VersionRules> predecessor =
          place > 0 && old.step.beginning().catchesUp()
              ? Optional.of(versions.get(place - 1).rules)
              : Optional.empty();
      earlier.add(
          new VersionRules.Ended(
              old.rules, old.step.version().program(), old.start.start(), until, predecessor));
    }
    return Changes.forerunners(next, at, earlier, Set.of(), this::answers, layout).planned();
  }

  /**
   * A version that would read all facts leaves out the rows of those that are gone. So does a
   * catch-up, which may look further back than its version.
   */
  private Version withinKeptFacts(Step step, VersionRules rules, StartPoint start, long firstKept) {
    Analysis scoped = Analyzer.analyze(ScopedProgram.of(rules.rules(), start)).orElseThrow();
    RunScope ranged = start.scope().with(ColumnRange.after(start.start(), scoped, this::answers));
    Version version = plan(step, rules, new StartPoint(start.start(), start.since(), ranged));
    long ownFirst = compile(version, start.start(), Time.FOR_EVER).lookBack().earliest();
    if (firstFactOf(version) < firstKept && (ownFirst < LONG_AGO || ownFirst >= firstKept)) {
      RunScope scope = ranged.keepingFrom(firstKept);
      Optional<TakenWaits> first =
          step.beginning().catchesUp()
              ? guardsOfLongWaits(rules, start.start(), firstKept)
              : Optional.empty();
      scope = first.map(scope::taking).orElse(scope);
      var narrow = new StartPoint(start.start(), start.since(), scope);
      version =
          plan(new Step(step.version(), step.beginning().keepingFrom(firstKept)), rules, narrow);
      if (first.isPresent() && firstFactOf(version) >= firstKept) {
        version = withOpenWaits(version, first.orElseThrow(), firstKept);
      }
    }
    if (firstFactOf(version) < firstKept) {
      throw new Refused("its facts have expired");
    }
    return version;
  }

  /** Empty if neither the last version nor the next can wait for longer than facts are kept. */
  private Optional<TakenWaits> guardsOfLongWaits(VersionRules next, long at, long firstKept) {
    return Stream.of(versions.getLast().rules, next)
        .filter(rules -> waitsLong(rules, at, firstKept))
        .map(
            rules ->
                Changes.forTakingOver(rules, at, firstKept, this::answers)
                    .orElseThrow(() -> new Refused("later rows need them")))
        .reduce(TakenWaits::and);
  }

  private boolean waitsLong(VersionRules rules, long at, long firstKept) {
    return Changes.lastWaitOnFactsBefore(rules, firstKept, this::answers) > at;
  }

  /** Runs the last version up to the change, and has the next take what that has open. */
  private Version withOpenWaits(Version next, TakenWaits guards, long firstKept) {
    long first = guards.first();
    Version old = versions.getLast();
    long at = next.start.start();
    Compiler.Compiled running = compile(old, old.start.start(), Time.FOR_EVER);
    long since = old.open.isEmpty() ? running.lookBack().earliest() : Time.NEVER;
    FactDeadlines deadlines = (stream, column, through) -> latest(stream, column, since, through);
    if (Changes.endsOfWaitsBefore(old.rules, first, deadlines, this::answers)
        .orElseThrow()
        .values()
        .stream()
        .allMatch(end -> end <= at)) {
      return next;
    }
    if (next.step.beginning().orderedAt() > at) {
      throw new Refused("it is suspended");
    }
    PlanWaits waits = PlanWaits.of(running.plan(), guards, at);
    if (at - Changes.lateness(old.rules) < first - 1 || waits.hidesSome()) {
      throw new Refused("its waits are hidden");
    }
    // A fleet makes any other change after the scans that its shards have.
    boolean mayPrecedeScans =
        Stream.concat(Stream.of(compile(next, at, Time.FOR_EVER)), next.catchUp.stream())
            .allMatch(
                run ->
                    TakeOver.refutesAlike(
                        run.plan(),
                        List.of(running.plan()),
                        Set.copyOf(old.rules.rules().outputs()),
                        timesOf(run, at, Changes.lateness(old.rules))));
    precededScans += mayPrecedeScans ? 1 : 0;
    Fleet soFar = runThrough(running, mayPrecedeScans ? Event.FOR_EVER : at, at, _ -> {});
    if (waits.joined().stream().anyMatch(table -> soFar.holdsRowsBefore(first, table))) {
      throw new Refused("a later fact can join an old one");
    }
    List<OpenRows> open = openAfter(at, soFar, first);
    boolean ownWaitsLong = waitsLong(next.rules, at, firstKept);
    var taking =
        new Version(
            next.step,
            next.rules,
            next.start,
            next.catchUp.map(
                run -> takeOver(run, open, at, Changes.lateness(old.rules), !ownWaitsLong)),
            ownWaitsLong ? open : List.of());
    var _ = compile(taking, at, Time.FOR_EVER);
    handedOver += open.stream().mapToInt(rows -> rows.rows().size()).sum();
    return taking;
  }

  /** What the depots would have told. */
  private long latest(int stream, int column, long since, long through) {
    return first.facts().stream()
        .filter(fact -> fact.stream().equals(schema.streams().get(stream).name()))
        .filter(fact -> since <= fact.clock() && fact.clock() <= through)
        .mapToLong(fact -> (Long) fact.values().get(column))
        .max()
        .orElse(Time.NEVER);
  }

  private static Compiler.Compiled takeOver(
      Compiler.Compiled run,
      List<OpenRows> open,
      long progress,
      long lateness,
      boolean isLastResort) {
    if (open.isEmpty()) {
      return run;
    }
    try {
      TakeOver.Outcome outcome = TakeOver.of(run.plan(), open, timesOf(run, progress, lateness));
      if (isLastResort && !outcome.untaken().isEmpty()) {
        throw new Refused("an open wait has no taker");
      }
      return new Compiler.Compiled(
          run.analysis(), outcome.plan(), run.lookBack(), run.mayWaitLonger());
    } catch (TakeOver.Impossible impossible) {
      throw new Refused("an open wait: " + impossible.getMessage());
    }
  }

  private static TakeOver.Times timesOf(Compiler.Compiled run, long progress, long lateness) {
    RunScope scope = run.lookBack().startPoint().scope();
    return new TakeOver.Times(
        scope.taken().orElseThrow().first(),
        run.lookBack().earliest(),
        progress - lateness,
        progress,
        scope.catchUp().isPresent() ? Time.NEVER : progress);
  }

  /** Only those that the text names, since no other makes a version. */
  private TreeMap<String, String> laterTables(Case version) {
    var names = new TreeMap<String, String>();
    version
        .statics()
        .forEach(
            (relation, rows) -> {
              if (!rows.equals(first.statics().get(relation))
                  && version.program().contains(relation)) {
                names.put(relation, RunScope.tableName(relation, rows.toString().hashCode()));
                tables.put(requireNonNull(names.get(relation)), rows);
              }
            });
    return names;
  }

  private Version plan(Step step, VersionRules rules, StartPoint start) {
    var earlier = new ArrayList<VersionRules.Stopped>();
    long stoppedAt = start.start();
    boolean handsOver = step.beginning().catchesUp();
    for (int place = versions.size() - 1; place >= 0 && handsOver; place--) {
      Version old = versions.get(place);
      earlier.addFirst(new VersionRules.Stopped(old.rules, stoppedAt));
      stoppedAt = old.start.start();
      handsOver = old.step.beginning().catchesUp();
    }
    long requestedStart = versions.getFirst().start.start();
    if (earlier.isEmpty()) {
      return new Version(step, rules, start, Optional.empty());
    }
    var planned =
        Changes.catchUp(rules.rules(), start, earlier, requestedStart, this::answers, layout);
    boolean isWide =
        planned.diagnostics().stream().anyMatch(one -> one.code().equals("wide-catch-up"));
    Step told = isWide ? new Step(step.version(), step.beginning().widely()) : step;
    return new Version(told, rules, start, planned.orElseThrow());
  }

  private long firstFactOf(Version version) {
    return Stream.concat(
            Stream.of(compile(version, version.start.start(), Time.FOR_EVER)),
            version.catchUp.stream())
        .mapToLong(run -> run.lookBack().earliest())
        .min()
        .orElseThrow();
  }

  /** Each call draws other twins and another order of messages. */
  Outcome run() {
    var given = new ArrayList<Set<Row>>();
    int caughtUp = 0;
    for (int place = 0; place < versions.size(); place++) {
      Version version = versions.get(place);
      Map<String, ReportKeys.Key> own = keysOf(place, place);
      UnaryOperator<Row> keyOf =
          row ->
              own.get(row.relation()) instanceof ReportKeys.Key key
                  ? new Row(row.relation(), key.columns().stream().map(row.values()::get).toList())
                  : row;
      var keys = new HashSet<Row>();
      // Only the versions since the last that had another key keep their totals.
      var kept = new HashSet<>(own.keySet());
      for (int old = place - 1; old >= 0; old--) {
        Map<String, ReportKeys.Key> theirs = keysOf(old, place);
        kept.removeIf(output -> !Objects.equals(own.get(output), theirs.get(output)));
        given
            .get(old)
            .forEach(row -> keys.add(kept.contains(row.relation()) ? keyOf.apply(row) : row));
      }
      Set<Row> rows = inForce(place);
      Predicate<Row> hasCome = row -> keys.contains(row) || keys.contains(keyOf.apply(row));
      rows.removeIf(hasCome);
      if (version.catchUp.isPresent()) {
        for (Row row : rowsOf(version.catchUp.get())) {
          caughtUp += !hasCome.test(row) && rows.add(row) ? 1 : 0;
        }
      }
      given.add(rows);
    }
    return new Outcome(
        versions.stream().map(Version::step).toList(),
        given,
        refused,
        caughtUp,
        handedOver,
        precededScans);
  }

  private Map<String, ReportKeys.Key> keysOf(int place, int change) {
    return change == 0
        ? Map.of()
        : reportKeys.computeIfAbsent(
            List.of(place, change),
            _ ->
                Changes.keys(
                        versions.get(place).rules,
                        versions.get(change).start.start(),
                        this::answers)
                    .all());
  }

  /**
   * Some runs are planned again midway, as a resume does. A suspended one has streamed a few rows
   * beyond its progress.
   */
  private Set<Row> inForce(int place) {
    Version version = versions.get(place);
    Beginning next =
        place + 1 < versions.size()
            ? versions.get(place + 1).step.beginning()
            : Beginning.at(Time.FOR_EVER);
    long from = version.start.start();
    long midway = Math.min(next.from(), Math.max(from, 0) + random.nextLong(1, 20));
    var rows = new LinkedHashSet<Row>();
    Compiler.Compiled rest = compile(version, from, next.from());
    if (midway < next.from() && random.nextInt(6) == 0) {
      rows.addAll(rowsOf(compile(version, from, midway)));
      rest =
          version.open.isEmpty()
              ? compile(version, midway, next.from())
              : restarted(version, midway, next.from());
    }
    rows.addAll(rowsOf(rest));
    if (next.from() < next.orderedAt()) {
      rowsOf(compile(version, next.from(), next.orderedAt())).stream()
          .filter(row -> row.values().hashCode() % 3 == 0)
          .forEach(rows::add);
    }
    return rows;
  }

  /** Its source cannot give the waits that it has taken over, so it hands them on to itself. */
  private Compiler.Compiled restarted(Version version, long at, long until) {
    long first = version.start.scope().taken().orElseThrow().first();
    Fleet soFar =
        runThrough(compile(version, version.start.start(), Time.FOR_EVER), at, at, _ -> {});
    var start = new StartPoint(at, version.start.since(), version.start.scope());
    var again =
        new Version(
            version.step, version.rules, start, Optional.empty(), openAfter(at, soFar, first));
    return compile(again, at, until);
  }

  private static List<OpenRows> openAfter(long at, Fleet soFar, long first) {
    return soFar.openRows(first).stream()
        .map(rows -> rows.dueAfter(at))
        .filter(rows -> !rows.rows().isEmpty())
        .toList();
  }

  private Compiler.Compiled compile(Version version, long after, long until) {
    var start = new StartPoint(after, version.start.since(), version.start.scope().endingAt(until));
    Source source = sourceOf(version.step);
    Compiler.Compiled run =
        plans.computeIfAbsent(
            List.of(source, start),
            _ -> Compiler.compile(schema, source, layout, start).orElseThrow());
    return takeOver(
        run,
        version.open,
        version.start.start(),
        Changes.lateness(version.rules),
        after == version.start.start() && until == Time.FOR_EVER);
  }

  private Set<Row> rowsOf(Compiler.Compiled run) {
    StartPoint start = run.lookBack().startPoint();
    var rows = new LinkedHashSet<Row>();
    Consumer<Answer> keep =
        answer -> {
          long stamp = answer.stamp();
          if (stamp == Time.NEVER || (start.start() < stamp && stamp <= start.scope().until())) {
            rows.add(answer.row());
          }
        };
    var _ = runThrough(run, Event.FOR_EVER, Event.FOR_EVER, keep);
    return rows;
  }

  /** With the facts up to one time, and the closes up to another. */
  private Fleet runThrough(Compiler.Compiled run, long lastFact, long last, Consumer<Answer> keep) {
    Plan plan = PlanCodec.decode(PlanCodec.encode(run.plan()), schema);
    var subject =
        new Case(
            first.schema(), tables, first.depots(), "", run.lookBack().earliest(), first.history());
    var runner = new Fleet(subject, plan, layout.shards(), random, keep);
    runner.announce();
    ChangeChain.through(last, subject.history(), schema).forEach(runner::take);
    subject.facts().stream()
        .filter(fact -> last < fact.clock() && fact.clock() <= lastFact)
        .forEach(runner::take);
    for (Relation stream : schema.streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, last)));
    }
    runner.settle();
    return runner;
  }

  private Optional<List<List<Object>>> answers(Program probe) {
    return answers(probe, new Case(first.schema(), tables, first.depots(), "", 0, List.of()));
  }

  static Optional<List<List<Object>>> answers(Program probe, Case withTables) {
    Plan plan =
        QuestionPlan.ofProbe(probe, new Layout.OneProcess(), StartPoint.BEGINNING, Time.NEVER)
            .orElseThrow()
            .compiled()
            .plan();
    var rows = new ArrayList<List<Object>>();
    Runner runner =
        new OneProcess(
            withTables,
            plan,
            new SplittableRandom(0),
            answer -> rows.add(answer.row().values().stream().map(VersionChain::bitsOf).toList()));
    runner.settle();
    return Optional.of(rows);
  }

  private static Object bitsOf(Object value) {
    return value instanceof Double real ? (Object) Double.doubleToLongBits(real) : value;
  }

  private static Source sourceOf(Step step) {
    return new Source("program.dl", step.version().program());
  }
}
