package dev.tallymark.node.estimate;

import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.arrange.RetentionLag;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows that the deployed programs of a lane have the shards keep. For any thread. */
public final class StoredRows {
  /** Some program keeps the rows from {@code since} on, each for at least so long. */
  public record Kept(ArrangementSpec spec, long since, long windowMillis) {
    boolean reachesBackTo(long time, long present) {
      return since <= time
          && (windowMillis == RetentionLag.UNBOUNDED
              || Saturating.subtract(present, windowMillis) <= time);
    }
  }

  private final Map<Long, List<Kept>> byProgram = new HashMap<>();

  /** Only those that have every row of a stream count: few programs share any others. */
  public List<Kept> in(FleetProfile fleet) {
    return fleet.room().map(this::in).orElse(List.of());
  }

  private synchronized List<Kept> in(TallyRoom room) {
    byProgram.keySet().removeIf(room.fleet().removed()::test);
    var kept = new ArrayList<Kept>();
    for (Deployment program : room.fleet().programs().values()) {
      if (program.priority() == room.lane() && !room.suspended().contains(program.id())) {
        kept.addAll(
            byProgram.computeIfAbsent(
                program.id(),
                _ ->
                    of(room.plans().apply(program).plan(), program.since()).stream()
                        .filter(one -> one.spec.guards().isEmpty())
                        .toList()));
      }
    }
    return kept;
  }

  static List<Kept> of(Plan plan, long since) {
    return plan.stages().stream()
        .flatMap(stage -> ArrangedReads.of(plan.schema(), stage).stream())
        .map(read -> new Kept(read.spec(), read.since(since), read.windowMillis()))
        .toList();
  }
}
