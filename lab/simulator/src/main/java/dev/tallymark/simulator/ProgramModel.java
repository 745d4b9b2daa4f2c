package dev.tallymark.simulator;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.Planner;
import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.oracle.Derivation;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.oracle.naive.WaitBounds;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.simulator.Judge.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one source means on one set of tables, by the naive oracle and by a single engine. */
final class ProgramModel {
  private record Model(List<Fact> facts, long horizon, Set<Row> rows) {}

  /** What only a negation, an aggregate, a state or a tick has. */
  private static final Pattern WAITS = Pattern.compile("![^=]|@|: *\\{| : \\w+[({]|tick");

  /** A longer window ends later for most facts, but not for each. */
  private static final int ENOUGH_FACTS = 12;

  private final Cluster cluster;
  private final ProgramVersion version;
  private final long since;
  private final Map<String, List<List<Object>>> statics;
  private final Oracle oracle;
  private final boolean mayWait;
  private final Map<Long, Set<Row>> earlyModels = new HashMap<>();
  private final Map<Long, Set<Row>> finals = new HashMap<>();
  private final Map<List<Long>, Set<Row>> between = new HashMap<>();
  private final Map<Long, Compiler.Compiled> plans = new HashMap<>();
  private final Map<String, Boolean> reports = new HashMap<>();
  private @Nullable Plan inOneProcess;
  private @Nullable Model lastModel;
  private @Nullable Derivations derivations;

  ProgramModel(
      Cluster cluster,
      ProgramVersion version,
      long since,
      Map<String, List<List<Object>>> statics) {
    this.cluster = cluster;
    this.version = version;
    this.since = since;
    this.statics = statics;
    mayWait = WAITS.matcher(version.source()).find();
    Schema schema = Revisions.schema(version.schemaRevision());
    var seen = new TreeMap<>(statics);
    seen.replaceAll(
        (name, rows) -> rows.stream().map(row -> Revisions.seenIn(schema, name, row)).toList());
    oracle =
        new Oracle(
            Revisions.textForOracle(version.schemaRevision()), seen, version.source(), since);
  }

  /** What follows from the facts up to a time. Only when every depot has closed for ever. */
  Set<Row> followingFrom(long through) {
    return earlyModels.computeIfAbsent(
        through, _ -> modelOf(through, Math.min(horizon(), through)));
  }

  /** The answers that a progress covers. Only when every depot has closed for ever. */
  Set<Row> coveredBy(long through) {
    return through == Time.FOR_EVER
        ? followingFrom(through)
        : finals.computeIfAbsent(
            through,
            _ -> checked(finalThrough(planInOneProcess(), since, Time.NEVER, through), through));
  }

  /**
   * A need that is too small would let a row pass for an earlier version's, or for one before a
   * start.
   */
  private Set<Row> checked(Set<Row> covered, long through) {
    for (Row row : covered) {
      Violation.check(
          followingFrom(through).contains(row) && followingFrom(Time.FOR_EVER).contains(row),
          "what one engine makes final follows by the oracle, then and in the end",
          row,
          through,
          version.source());
    }
    return covered;
  }

  /** How each row follows from all the facts. Only when every depot has closed for ever. */
  Derivations derivations() {
    if (derivations == null) {
      List<Fact> facts = Revisions.forOracle(version.schemaRevision(), factsThrough(Time.FOR_EVER));
      derivations = oracle.derivations(facts, horizon());
    }
    return derivations;
  }

  Derivations derivationsFrom(Heard heard) {
    return oracle.derivations(
        Revisions.forOracle(version.schemaRevision(), knownTo(heard)), heard.horizon());
  }

  /** The answers up to a time, by all that the depots have committed until now. */
  Set<Row> givenSoFar(long until) {
    Heard all = Heard.of(cluster, _ -> Time.FOR_EVER);
    return run(
        planInOneProcess(),
        since,
        knownTo(all),
        all.cut(Revisions.schema(version.schemaRevision()).streams().size()),
        stamp -> stamp <= until);
  }

  private List<Fact> knownTo(Heard heard) {
    Schema schema = Revisions.schema(version.schemaRevision());
    return heard.facts().stream().filter(fact -> schema.streamNumber(fact.stream()) >= 0).toList();
  }

  /** False if the oracle can tell, of enough facts, that none waits longer than it does there. */
  boolean mayWaitLongerThan(ProgramModel old, String output) {
    Derivations before = old.derivationsFrom(Heard.of(cluster, _ -> Time.FOR_EVER));
    WaitBounds own = oracle.derivations(List.of(), Time.NEVER).waitsOf(output);
    int compared = 0;
    for (Derivation.Ground fact : before.facts()) {
      OptionalLong was = before.waitsOf(output).endOfItsOnlyWait(fact);
      OptionalLong is = own.endOfItsOnlyWait(fact);
      if (was.isPresent() && is.isPresent()) {
        if (is.getAsLong() > was.getAsLong()) {
          return true;
        }
        compared++;
      }
    }
    return compared < ENOUGH_FACTS;
  }

  /** Whether the output may show an aggregate of facts. */
  boolean mayBeAReport(String output) {
    return reports.computeIfAbsent(
        output, _ -> !oracle.derivations(List.of(), Time.NEVER).waitsOf(output).totals().isEmpty());
  }

  boolean mayLookBack(long time, long clock) {
    Derivations bare = oracle.derivations(List.of(), Time.NEVER);
    return outputs().stream().anyMatch(output -> bare.waitsOf(output).mayLookBack(time, clock));
  }

  boolean showsItsGroups(String output) {
    return oracle.derivations(List.of(), Time.NEVER).waitsOf(output).showsItsGroups();
  }

  Map<String, List<List<Object>>> statics() {
    return statics;
  }

  List<String> outputs() {
    return oracle.outputs();
  }

  /**
   * The answers that a run from a start has given by a progress, with one engine and the facts in
   * one order. Only when every depot has closed for ever.
   */
  Set<Row> givenBetween(long start, long through) {
    if (start == Time.NEVER) {
      return coveredBy(through);
    }
    Compiler.Compiled compiled = planFrom(start);
    long firstFact = Math.max(since, compiled.lookBack().earliest());
    return between.computeIfAbsent(
        List.of(start, through), _ -> finalThrough(compiled.plan(), firstFact, start, through));
  }

  private Compiler.Compiled planFrom(long start) {
    var startPoint =
        new StartPoint(start, since == 0 ? OptionalLong.empty() : OptionalLong.of(since));
    return plans.computeIfAbsent(
        start,
        _ ->
            Compiler.compile(
                    Revisions.schema(version.schemaRevision()),
                    new Source("program", version.source()),
                    new Layout.OneProcess(),
                    startPoint)
                .orElseThrow());
  }

  private Map<String, List<byte[]>> tuples() {
    var tuples = new TreeMap<String, List<byte[]>>();
    statics.forEach((name, rows) -> tuples.put(name, rows.stream().map(Values::encode).toList()));
    return tuples;
  }

  /**
   * Whether it follows from the facts up to a time, and needs no later close. A row may have
   * several derivations, and only an engine knows what each needs, so one engine must agree with
   * the oracle. Rules that never wait are judged by the oracle alone.
   */
  boolean isFinalThrough(Row row, long through) {
    return followingFrom(through).contains(row) && (!mayWait || coveredBy(through).contains(row));
  }

  /** The answers that a run between two times can give from what has been heard of the depots. */
  Set<Row> givenFrom(Heard heard, long start, long until) {
    Schema schema = Revisions.schema(version.schemaRevision());
    Compiler.Compiled compiled = planFrom(start);
    return run(
        compiled.plan(),
        Math.max(since, compiled.lookBack().earliest()),
        knownTo(heard),
        heard.cut(schema.streams().size()),
        stamp -> stamp == Time.NEVER ? start == Time.NEVER : start < stamp && stamp <= until);
  }

  /** What one engine gives for the whole program, on the facts and closes up to a time. */
  private Set<Row> finalThrough(Plan plan, long firstFact, long start, long through) {
    var cut =
        new Cut(
            new Roster(cluster.depots().keySet()),
            Revisions.schema(version.schemaRevision()).streams().size(),
            Math.min(horizon(), through),
            (_, _) -> through);
    return run(
        plan, firstFact, factsThrough(through), cut, stamp -> stamp == Time.NEVER || stamp > start);
  }

  private Set<Row> run(Plan plan, long firstFact, List<Fact> facts, Cut cut, LongPredicate stamps) {
    Genesis genesis = cluster.genesis().atRevision(version.schemaRevision());
    Stage stage = plan.stages().getFirst();
    var rows = new HashSet<Row>();
    Engine engine =
        Engines.create(
            new Engine.Setup(genesis.schema(), stage, tuples(), firstFact),
            (send, tuple) -> {
              if (stamps.test(tuple.stamp())) {
                int output = ((Send.Answer) stage.sends().get(send)).output();
                rows.add(rowOf(plan.outputs().get(output), tuple.values()));
              }
            });
    facts.forEach(
        fact ->
            engine.fact(
                genesis.schema().streamNumber(fact.stream()),
                Values.encode(Revisions.seenIn(genesis.schema(), fact.stream(), fact.values()))));
    engine.advance(cut);
    Violation.check(engine.run(Long.MAX_VALUE), "one engine comes to an end", version.source());
    return rows;
  }

  Plan planInOneProcess() {
    if (inOneProcess == null) {
      var source = new Source("program", version.source());
      Schema schema = Revisions.schema(version.schemaRevision());
      Program rules = LateUnions.since(Language.check(schema, source).orElseThrow(), since);
      inOneProcess =
          Analyzer.analyze(rules)
              .then(analysis -> Planner.plan(analysis, new Layout.OneProcess()))
              .value()
              .orElseGet(() -> planOfUsedRules(rules));
    }
    return inOneProcess;
  }

  /** A start leaves out the rules that no output uses, so one of those may be past planning. */
  private static Plan planOfUsedRules(Program whole) {
    Set<String> used = Dependencies.of(whole).beneath(whole.outputs(), _ -> false);
    var program =
        new Program(
            whole.schema(),
            whole.relations(),
            whole.rules().stream().filter(rule -> used.contains(rule.head().relation())).toList(),
            whole.outputs(),
            whole.directives());
    return Compiler.compileAndExplain(Result.of(program, List.of()), new Layout.OneProcess())
        .orElseThrow()
        .plan();
  }

  long horizon() {
    return cluster.depots().values().stream().mapToLong(DepotRecord::horizon).max().orElseThrow();
  }

  List<Fact> factsThrough(long through) {
    return cluster.depots().values().stream()
        .flatMap(depot -> depot.facts().stream())
        .filter(fact -> fact.clock() <= through)
        .filter(fact -> Revisions.schema(version.schemaRevision()).streamNumber(fact.stream()) >= 0)
        .toList();
  }

  /** Answers come by the thousand with no fact between them, so the last model is kept. */
  Set<Row> modelOf(long through, long horizon) {
    List<Fact> facts = factsThrough(through);
    if (lastModel == null || lastModel.horizon != horizon || !lastModel.facts.equals(facts)) {
      var rows = new LinkedHashSet<Row>();
      oracle
          .model(Revisions.forOracle(version.schemaRevision(), facts), horizon)
          .forEach(
              (relation, tuples) -> tuples.forEach(values -> rows.add(new Row(relation, values))));
      lastModel = new Model(facts, horizon, Collections.unmodifiableSet(rows));
    }
    return lastModel.rows;
  }

  static Row rowOf(Relation relation, byte[] encoded) {
    List<Object> values = new ArrayList<>(Values.decode(encoded));
    for (int i = 0; i < values.size(); i++) {
      if (relation.columns().get(i).type() == Type.FLOAT) {
        values.set(i, Double.longBitsToDouble((Long) values.get(i)));
      }
    }
    return new Row(relation.name(), values);
  }
}
