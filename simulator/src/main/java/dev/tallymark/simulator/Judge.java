package dev.tallymark.simulator;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.oracle.Oracle;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds one program's answers against the promises. What can be judged when an answer comes is
 * judged then. The rest is noted, and judged once the last fact and the last depot are known.
 */
final class Judge {
  record Row(String relation, List<Object> values) {}

  private record Overtaken(Row row, long progress) {}

  private static final int CONTINUATIONS = 200;

  private final Cluster cluster;
  private final Workload workload;
  private final Deployment program;
  private final Oracle oracle;
  private final Seals seals;

  /** With the time at which each first came. */
  private final Map<Row, Long> answers = new LinkedHashMap<>();

  private final Set<Overtaken> overtaken = new LinkedHashSet<>();
  private final Map<Long, Set<Row>> modelsThrough = new HashMap<>();

  private OptionalLong idleSince = OptionalLong.empty();

  /** A later close makes new ticks, even for a depot that had closed for ever. */
  private long idleHorizon;

  Judge(Cluster cluster, Workload workload, Deployment program) {
    this.cluster = cluster;
    this.workload = workload;
    this.program = program;
    oracle = workload.oracle(program);
    seals = new Seals(cluster);
  }

  Deployment program() {
    return program;
  }

  Seals seals() {
    return seals;
  }

  boolean isRemoved() {
    return !cluster.newestFleet().programs().containsValue(program);
  }

  /** All facts were in by that step of the world, and there has been ample time since (I5). */
  void expectNoMoreFrom(long step) {
    idleSince = OptionalLong.of(step);
    idleHorizon = horizon();
  }

  Row answered(Tally.Answer answer, Tally at) {
    List<Object> values = new ArrayList<>(Values.decode(answer.values()));
    for (int i = 0; i < values.size(); i++) {
      if (answer.relation().columns().get(i).type() == Type.FLOAT) {
        values.set(i, Double.longBitsToDouble((Long) values.get(i)));
      }
    }
    var row = new Row(answer.relation().name(), values);
    boolean tickWasThere =
        !program.source().contains("tick(")
            || answer.need().parts().stream().allMatch(part -> part.through() <= idleHorizon);
    if (answers.putIfAbsent(row, cluster.world().now()) == null
        && idleSince.isPresent()
        && tickWasThere) {
      Violation.check(
          !seals.wasMet(answer.need(), idleSince.getAsLong()),
          "an answer waits for its need and nothing else",
          row,
          answer.need(),
          program);
    }
    seals.answered(row, answer, at);
    return row;
  }

  /** A subscriber that had been told of this progress got this answer for the first time. */
  void cameAfter(long progress, Row row, Need need) {
    if (progress != Time.NEVER
        && need.parts().stream().allMatch(part -> part.through() <= progress)) {
      overtaken.add(new Overtaken(row, progress));
    }
  }

  /** Only when every depot has closed for ever. */
  Set<Row> model() {
    return modelThrough(Time.FOR_EVER);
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
          !followsFromFactsThrough(one.row, one.progress), "progress is honest", one, program);
    }
  }

  /** Whether the answer holds with the facts up to a time, whatever later facts are tried. */
  private boolean followsFromFactsThrough(Row row, long through) {
    if (!modelThrough(through).contains(row)) {
      return false;
    }
    List<String> depots = cluster.depots().keySet().stream().limit(4).toList();
    return through == Time.FOR_EVER
        || IntStream.range(0, CONTINUATIONS)
            .allMatch(
                seed ->
                    modelOf(through, workload.continuation(depots, seed, through)).contains(row));
  }

  private long horizon() {
    return cluster.depots().values().stream().mapToLong(DepotRecord::horizon).max().orElseThrow();
  }

  private Set<Row> modelThrough(long through) {
    return modelsThrough.computeIfAbsent(through, _ -> modelOf(through, List.of()));
  }

  private Set<Row> modelOf(long through, List<Fact> more) {
    Collection<DepotRecord> depots = cluster.depots().values();
    List<Fact> facts =
        Stream.concat(
                depots.stream()
                    .flatMap(depot -> depot.facts().stream())
                    .filter(fact -> fact.clock() <= through),
                more.stream())
            .toList();

    var rows = new LinkedHashSet<Row>();
    oracle
        .model(facts, Math.min(horizon(), through))
        .forEach(
            (relation, tuples) -> tuples.forEach(values -> rows.add(new Row(relation, values))));
    return rows;
  }
}
