package dev.tallymark.simulator;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.twin.Lacks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds one program's answers against the promises. What can be judged when an answer comes is
 * judged then. The rest is noted, and judged once the last fact and the last depot are known.
 */
final class Judge {
  private record Model(List<Fact> facts, long horizon, Set<Row> rows) {}

  record Row(String relation, List<Object> values) {}

  private record Overtaken(Row row, long progress, long expiredThrough) {}

  private final Cluster cluster;

  private final Deployment program;
  private final Oracle oracle;
  private final Seals seals;

  /** With the time at which each first came. */
  private final Map<Row, Long> answers = new LinkedHashMap<>();

  private final Set<Overtaken> overtaken = new LinkedHashSet<>();
  private @Nullable Set<Row> model;
  private @Nullable Set<Row> beforeItsStart;
  private @Nullable Plan inOneProcess;

  private OptionalLong idleSince = OptionalLong.empty();

  /** A later close makes new ticks, even for a depot that had closed for ever. */
  private long idleHorizon;

  private long maySuspendFrom = Long.MAX_VALUE;
  private long suspensions;
  private boolean hasForeignPlan;

  private long expiries;
  private final Map<Long, Set<Row>> earlyModels = new HashMap<>();
  private @Nullable Model lastModel;

  Judge(Cluster cluster, Workload workload, Deployment program) {
    this.cluster = cluster;

    this.program = program;
    oracle = workload.oracle(program);
    seals = new Seals(cluster);
  }

  Deployment program() {
    return program;
  }

  /** Its quotas are taken no sooner than that, and are back before the fleet is idle. */
  void expectSuspensionIn(long millis) {
    maySuspendFrom = Math.min(maySuspendFrom, cluster.world().now() + millis);
  }

  /** It may have a plan that this build's planner cannot make again. */
  void expectForeignPlan() {
    hasForeignPlan = true;
  }

  void suspended(String reason) {
    if (Lacks.isLoss(reason)) {
      cluster.copies().checkLoss(reason, program);
      return;
    }
    if (reason.startsWith(Planned.Unusable.OTHER_VERSION)
        && hasForeignPlan
        && cluster.copies().mayHaveLostPlans()
        && idleSince.isEmpty()) {
      return;
    }
    boolean maySuspend = cluster.world().now() >= maySuspendFrom && idleSince.isEmpty();
    Violation.check(maySuspend, "no ordinary program is suspended", reason, program);
    suspensions++;
  }

  long suspensions() {
    return suspensions;
  }

  void expired(long through) {
    Violation.check(
        through < program.since() || seals.mayHaveExpired(through),
        "no answer expires before its time",
        through,
        program);
    expiries++;
  }

  long expiries() {
    return expiries;
  }

  /**
   * Whether it follows from the facts up to that time. Only when every depot has closed for ever.
   */
  boolean mayHaveExpired(Row row, long through) {
    return through != Time.NEVER
        && earlyModels
            .computeIfAbsent(through, _ -> modelOf(through, Math.min(horizon(), through)))
            .contains(row);
  }

  /** Whether its {@code start} lets it be left out. Only when every depot has closed for ever. */
  boolean isBeforeItsStart(Row row) {
    long start = program.startPoint().start();
    if (beforeItsStart == null) {
      beforeItsStart = start == Time.NEVER ? Set.of() : finalThrough(start);
    }
    return beforeItsStart.contains(row);
  }

  /** How many answers came from a look-back that left some facts unread. */
  long answersOnPart() {
    boolean cut =
        program.since() > program.startPoint().firstFact()
            && !factsThrough(program.since() - 1).isEmpty();
    return cut ? answers.size() : 0;
  }

  Seals seals() {
    return seals;
  }

  boolean isRemoved() {
    return !isIn(cluster.newestFleet());
  }

  /** It may have been resumed since, under another id. */
  boolean isIn(Fleet fleet) {
    return fleet.programs().get(program.name()) instanceof Deployment now
        && now.origin() == program.origin();
  }

  /** All facts were in by that step of the world, and there has been ample time since (I5). */
  void expectNoMoreFrom(long step) {
    idleSince = OptionalLong.of(step);
    idleHorizon = horizon();
  }

  Row answered(Tally.Answer answer, Tally at) {
    Row row = rowOf(answer.relation(), answer.values());
    if (answers.putIfAbsent(row, cluster.world().now()) == null && idleSince.isPresent()) {
      Violation.check(
          !wasDueWhenIdle(row, answer.need()),
          "an answer waits for its need and nothing else",
          row,
          answer.need(),
          program);
    }
    seals.answered(row, answer, at);
    return row;
  }

  /** A subscriber that had been told of this progress got this answer for the first time. */
  void cameAfter(long progress, long expiredThrough, Row row) {
    // Whatever need it came with: another derivation of it may have needed less.
    if (progress != Time.NEVER) {
      overtaken.add(new Overtaken(row, progress, expiredThrough));
    }
  }

  /** Only when every depot has closed for ever. */
  Set<Row> model() {
    if (model == null) {
      model = modelOf(Time.FOR_EVER, horizon());
    }
    return model;
  }

  /** Only when every depot has closed for ever. */
  void checkWhatCame() {
    answers.forEach(
        (row, at) ->
            Violation.check(
                model().contains(row),
                "every answer is in the final model",
                row,
                "at " + at,
                program));
    seals.checkNewcomers();
    for (Overtaken one : overtaken) {
      Violation.check(
          mayHaveExpired(one.row, one.expiredThrough)
              || isBeforeItsStart(one.row)
              || !isFinalThrough(one.row, one.progress),
          "progress is honest",
          one,
          program);
    }
  }

  /**
   * Whether it follows from the facts up to a time, and needs no later close. A row may have
   * several derivations, and only an engine knows what each needs, so one engine must agree with
   * the oracle.
   */
  private boolean isFinalThrough(Row row, long through) {
    return modelOf(through, Math.min(horizon(), through)).contains(row)
        && finalThrough(through).contains(row);
  }

  /** What one engine gives for the whole program, on the facts and closes up to a time. */
  private Set<Row> finalThrough(long through) {
    Genesis genesis = cluster.genesis().atRevision(program.schemaRevision());
    Plan plan = planInOneProcess();
    Stage stage = plan.stages().getFirst();
    var rows = new HashSet<Row>();
    Engine engine =
        Engines.create(
            new Engine.Setup(
                genesis.schema(), stage, genesis.statics(), program.startPoint().since().orElse(0)),
            (send, tuple) ->
                rows.add(
                    rowOf(
                        plan.outputs().get(((Send.Answer) stage.sends().get(send)).output()),
                        tuple.values())));
    factsThrough(through)
        .forEach(
            fact ->
                engine.fact(
                    genesis.schema().streamNumber(fact.stream()),
                    Values.encode(
                        Revisions.seenIn(genesis.schema(), fact.stream(), fact.values()))));
    engine.advance(
        new Cut(
            new Roster(cluster.depots().keySet()),
            genesis.schema().streams().size(),
            Math.min(horizon(), through),
            (_, _) -> through));
    return engine.run(Long.MAX_VALUE) ? rows : Set.of();
  }

  private Plan planInOneProcess() {
    if (inOneProcess == null) {
      var source = new Source(program.name(), program.source());
      inOneProcess =
          Compiler.compile(
                  Revisions.schema(program.schemaRevision()), source, new Layout.OneProcess())
              .orElseThrow();
    }
    return inOneProcess;
  }

  private boolean wasDueWhenIdle(Row row, Need need) {
    boolean ticksWereThere =
        !program.source().contains("tick(")
            || (need.parts().stream().allMatch(part -> part.through() <= idleHorizon)
                && modelOf(Time.FOR_EVER, idleHorizon).contains(row));
    return ticksWereThere && seals.wasMet(need, idleSince.orElseThrow());
  }

  private long horizon() {
    return cluster.depots().values().stream().mapToLong(DepotRecord::horizon).max().orElseThrow();
  }

  private List<Fact> factsThrough(long through) {
    return cluster.depots().values().stream()
        .flatMap(depot -> depot.facts().stream())
        .filter(fact -> fact.clock() <= through)
        .filter(fact -> Revisions.schema(program.schemaRevision()).streamNumber(fact.stream()) >= 0)
        .toList();
  }

  /** Answers come by the thousand with no fact between them, so the last model is kept. */
  private Set<Row> modelOf(long through, long horizon) {
    List<Fact> facts = factsThrough(through);
    if (lastModel == null || lastModel.horizon != horizon || !lastModel.facts.equals(facts)) {
      var rows = new LinkedHashSet<Row>();
      oracle
          .model(Revisions.forOracle(program.schemaRevision(), facts), horizon)
          .forEach(
              (relation, tuples) -> tuples.forEach(values -> rows.add(new Row(relation, values))));
      lastModel = new Model(facts, horizon, Collections.unmodifiableSet(rows));
    }
    return lastModel.rows;
  }

  private static Row rowOf(Relation relation, byte[] encoded) {
    List<Object> values = new ArrayList<>(Values.decode(encoded));
    for (int i = 0; i < values.size(); i++) {
      if (relation.columns().get(i).type() == Type.FLOAT) {
        values.set(i, Double.longBitsToDouble((Long) values.get(i)));
      }
    }
    return new Row(relation.name(), values);
  }
}
