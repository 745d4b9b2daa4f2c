package dev.tallymark.tally.replace;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * A revision of the schema, which comes in one step with new versions of some programs under it.
 *
 * @param origins of those programs
 * @param survey answers {@link #findUnaffected}
 */
record NewColumns(
    SchemaChanges next,
    List<Long> origins,
    long madeAt,
    Consumer<Consumer<Optional<List<Long>>>> survey)
    implements Revision {
  @Override
  public void findUnaffected(List<Long> known, Consumer<Optional<List<Long>>> then) {
    survey.accept(then);
  }

  @Override
  public OptionalLong at() {
    return OptionalLong.empty();
  }

  @Override
  public String relation() {
    return "";
  }

  @Override
  public boolean handover() {
    return true;
  }

  @Override
  public Optional<ReplaceOutcome> settledBy(Fleet fleet) {
    if (!fleet.schema().equals(next)) {
      return fleet.schema().revision() < next.revision()
          ? Optional.empty()
          : Optional.of(new ReplaceOutcome.Refused());
    }
    return candidates(fleet).isEmpty()
        ? Optional.of(new ReplaceOutcome.Done(Time.NEVER, List.of()))
        : Optional.empty();
  }

  @Override
  public List<Deployment> candidates(Fleet fleet) {
    return fleet.programs().values().stream()
        .filter(one -> origins.contains(one.origin()))
        .filter(
            one ->
                one.schemaRevision() < next.revision()
                    || one.history().getLast().madeAt() != madeAt)
        .toList();
  }

  @Override
  public boolean concerns(Deployment program, RunPlanner planner) {
    return true;
  }

  @Override
  public long earliest(long highWater, long seen, List<Deployment> programs, Fleet fleet) {
    return highWater;
  }

  @Override
  public Optional<StaticTable> table(long at, Fleet fleet) {
    return Optional.empty();
  }

  @Override
  public Optional<SchemaChanges> schema(Fleet fleet) {
    return Optional.of(next);
  }

  @Override
  public RunPlanner.Verdict plan(Subject subject, long at, Fleet fleet, RunPlanner planner) {
    long from = Math.max(at, subject.program().requestedStart().start());
    return new Restart(subject.program(), Optional.empty(), OptionalInt.of(next.revision()), madeAt)
        .plan(subject, from, fleet, planner);
  }
}
