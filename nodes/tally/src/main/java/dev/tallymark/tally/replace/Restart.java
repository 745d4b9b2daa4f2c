package dev.tallymark.tally.replace;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * Makes the text that is in force a new version, since one of the program's runs {@linkplain
 * Deployment#canBePlannedAgain cannot be planned again}, or needs facts that are gone.
 *
 * @param asked the program as it was found, with the quotas that it is to have if it stays in its
 *     lane
 * @param priority present if the new version is to be in another lane: that of this priority, on
 *     the current shards. The old runs then go on in their lane up to its time. Otherwise they all
 *     stop, and it catches up from their progress.
 * @param schemaRevision present if the new version is to read by that revision. The old runs stop
 *     then too, since a depot that is behind may yet take facts that they would count as one.
 */
record Restart(
    Deployment asked, Optional<Priority> priority, OptionalInt schemaRevision, long madeAt)
    implements Revision {
  Restart(Deployment asked, Optional<Priority> priority, long madeAt) {
    this(asked, priority, OptionalInt.empty(), madeAt);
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
    if (!(fleet.programs().get(asked.name()) instanceof Deployment program)
        || program.origin() != asked.origin()) {
      return Optional.of(new ReplaceOutcome.Gone());
    }
    return priority
            .map(wanted -> !fleet.generation().lane(wanted).equals(program.lane()))
            .orElse(program.tenure().version() == asked.tenure().version())
        ? Optional.empty()
        : Optional.of(new ReplaceOutcome.Done(Time.NEVER, List.of(asked.name())));
  }

  @Override
  public List<Deployment> candidates(Fleet fleet) {
    return List.of(requireNonNull(fleet.programs().get(asked.name())));
  }

  @Override
  public boolean concerns(Deployment program, RunPlanner planner) {
    return true;
  }

  @Override
  public long earliest(long highWater, long seen, List<Deployment> programs, Fleet fleet) {
    return Math.max(highWater, asked.requestedStart().start());
  }

  @Override
  public Optional<StaticTable> table(long at, Fleet fleet) {
    return Optional.empty();
  }

  /**
   * The versions that are scheduled for later are made again too, since this one overrides them.
   */
  @Override
  public RunPlanner.Verdict plan(Subject subject, long at, Fleet fleet, RunPlanner planner) {
    boolean goesOn = priority.isPresent() && !subject.isSuspendedBefore(at);
    return goesOn && plan(subject, at, fleet, planner, true) instanceof RunPlanner.Draft draft
        ? draft
        : plan(subject, at, fleet, planner, false);
  }

  private RunPlanner.Verdict plan(
      Subject subject, long at, Fleet fleet, RunPlanner planner, boolean goesOn) {
    Deployment held =
        priority.isPresent() ? subject.program() : subject.program().withQuotas(asked.quotas());
    Deployment program = held.with(held.options().withPriority(priority.orElse(held.priority())));
    long stop = goesOn ? Time.FOR_EVER : subject.progress();
    var timeline = new Timeline(program.history());
    var made = new ArrayList<ProgramVersion>();
    for (Timeline.Period period : timeline.periods()) {
      ProgramVersion old = period.version();
      if (at < period.replacedAt()) {
        boolean isFirst = made.isEmpty();
        boolean catchesUp = old.from() < at || old.handover().catchesUp();
        made.add(
            new ProgramVersion(
                program.tenure().version() + 1 + made.size(),
                isFirst ? at : old.from(),
                isFirst ? ProgramVersion.Cause.REPLACED : old.cause(),
                old.source(),
                Math.max(old.schemaRevision(), schemaRevision.orElse(0)),
                old.localWork(),
                old.tables(),
                old.author(),
                madeAt,
                Handover.asked(isFirst ? timeline.stopFor(at, stop) : old.from(), catchesUp)));
      }
    }
    return planner.plan(
        program,
        timeline.with(made),
        goesOn ? subject.healthy() : List.of(),
        Math.min(goesOn ? subject.covered() : stop, at),
        fleet);
  }
}
