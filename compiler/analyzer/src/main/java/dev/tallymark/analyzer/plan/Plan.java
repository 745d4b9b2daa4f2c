package dev.tallymark.analyzer.plan;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * A program laid out to run. The catalog stores it, by {@link PlanCodec}, for all nodes to run.
 *
 * @param stages in a fleet, the first runs at every depot and the others on every shard, and each
 *     sends only to later ones, but for a {@link #linkStage}. In one process there is just one.
 * @param streams the names of the streams that it reads or waits for
 * @param ticks whether it reads a tick
 * @param emptyGroups whether its stages must agree on what follows from a wait that names no depot.
 *     Earlier builds take that otherwise. They do not know this field, so they do not run the plan.
 * @param awaitsBounds as its {@link Layout} says. The later runs of its program must do the same.
 */
@RetiredFlags({"lastValues", "earlyMinima", "moreEarlyMinima", "earlyMinimaOfAnySpan"})
public record Plan(
    Schema schema,
    List<Stage> stages,
    List<Relation> outputs,
    List<String> streams,
    boolean ticks,
    boolean emptyGroups,
    boolean awaitsBounds) {

  public Plan(
      Schema schema,
      List<Stage> stages,
      List<Relation> outputs,
      List<String> streams,
      boolean ticks) {
    this(schema, stages, outputs, streams, ticks, false, false);
  }

  /** Whether it waits for the office. */
  public boolean readsAReference() {
    return streams.stream().map(schema::streamNumber).anyMatch(schema::isReference);
  }

  /** The same plan with other stages. */
  public Plan with(List<Stage> otherStages) {
    return new Plan(schema, otherStages, outputs, streams, ticks, emptyGroups, awaitsBounds);
  }

  /**
   * The last stage, if it finds links in the store for earlier ones, which request them by key.
   * Such a stage may be given a cut only when it has worked through its tuples, and every shard has
   * answered all its requests with all the rows under that cut.
   */
  public OptionalInt linkStage() {
    return fetchingStages().isEmpty() ? OptionalInt.empty() : OptionalInt.of(stages.size() - 1);
  }

  /** Those to which the {@link #linkStage} sends, in rising order. */
  public List<Integer> fetchingStages() {
    return stages.getLast().sends().stream()
        .flatMap(send -> send instanceof Send.ByKey back ? Stream.of(back.stage()) : Stream.empty())
        .distinct()
        .sorted()
        .toList();
  }

  public Plan awaitingBounds() {
    return new Plan(schema, stages, outputs, streams, ticks, emptyGroups, true);
  }

  /**
   * The columns in which the shards' answers for an output hold tokens, in ascending order. A plan
   * for one process has none.
   */
  public int[] tokenColumns(int output) {
    return outputs.get(output).columnsWith(Column.Role.BLINDED);
  }
}
