package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.LongerWindow;
import dev.tallymark.analyzer.lookback.RunScope;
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
import java.util.OptionalLong;

/**
 * A request to give a static relation a new table.
 *
 * @param at empty if the fleet is to choose
 * @param wallClock whether event time is the time of day
 * @param handover false if no reader is to catch up
 */
public record NewTable(
    StaticTable.Rows rows,
    OptionalLong at,
    String author,
    long madeAt,
    boolean wallClock,
    boolean handover)
    implements Revision {
  public NewTable(
      StaticTable.Rows rows, OptionalLong at, String author, long madeAt, boolean wallClock) {
    this(rows, at, author, madeAt, wallClock, true);
  }

  @Override
  public String relation() {
    return RunScope.relationOf(rows.name());
  }

  @Override
  public Optional<ReplaceOutcome> settledBy(Fleet fleet) {
    if (newest(fleet).orElse(null) instanceof StaticTable last
        && last.rows().equals(rows)
        && at.orElse(last.from()) == last.from()) {
      List<String> readers =
          fleet.programs().values().stream()
              .filter(one -> one.runs().anyMatch(this::isReadBy))
              .map(Deployment::name)
              .toList();
      return Optional.of(new ReplaceOutcome.Done(last.from(), readers));
    }
    return table(0, fleet).filter(fleet.revisions()::hasRoomFor).isPresent()
        ? Optional.empty()
        : Optional.of(new ReplaceOutcome.NoRoomForTable());
  }

  @Override
  public List<Deployment> candidates(Fleet fleet) {
    return fleet.programs().values().stream().filter(one -> one.mayRead(relation())).toList();
  }

  /**
   * A version that has finished counts too, if it gave answers after the table's time. A stranded
   * program can give none until it is replaced.
   */
  @Override
  public boolean concerns(Deployment program, RunPlanner planner) {
    if (program.isStranded()
        && program.tenure().from() <= at.orElse(Time.FOR_EVER)
        && program.earlierRuns().stream().allMatch(Deployment::isStranded)) {
      return false;
    }
    return new Timeline(program.history())
        .periods().stream()
            .filter(period -> period.replacedAt() > at.orElse(Time.NEVER))
            .anyMatch(period -> planner.reads(period.version()).contains(relation()));
  }

  /** With no answer to go by, it leaves the earlier tables in force for as long as it can tell. */
  @Override
  public long earliest(long highWater, long seen, List<Deployment> programs, Fleet fleet) {
    if (highWater != Time.NEVER) {
      return highWater;
    }
    if (wallClock) {
      return madeAt;
    }
    // The newest table may be one that is only scheduled.
    return seen != Time.NEVER ? seen : newest(fleet).map(StaticTable::from).orElse(Time.NEVER);
  }

  @Override
  public Optional<StaticTable> table(long time, Fleet fleet) {
    int version = newest(fleet).map(StaticTable::version).orElse(1) + 1;
    return Optional.of(new StaticTable(version, time, author, madeAt, rows));
  }

  @Override
  public List<LongerWindow> longerWindows(
      Deployment program, long time, Fleet fleet, RunPlanner planner) {
    return at.isEmpty() ? windowsAt(time, program, fleet, planner) : List.of();
  }

  private List<LongerWindow> windowsAt(
      long time, Deployment program, Fleet fleet, RunPlanner planner) {
    StaticTable table = table(time, fleet).orElseThrow();
    return handover ? planner.longerWindows(program, table, with(table, fleet)) : List.of();
  }

  private static Fleet with(StaticTable table, Fleet fleet) {
    return fleet.with(fleet.version(), fleet.programs(), fleet.revisions().with(table));
  }

  /**
   * No reader may bar a table, though one may put it off until its longer windows begin. One that
   * needs all facts, of which some are gone, is suspended. One that is suspended and cannot take
   * the table stays so until it is replaced.
   */
  @Override
  public RunPlanner.Verdict plan(Subject subject, long time, Fleet fleet, RunPlanner planner) {
    if (LongerWindow.objection(windowsAt(time, subject.program(), fleet, planner), time, "from")
            .orElse(null)
        instanceof String harm) {
      return new RunPlanner.Failure(harm, true);
    }
    if (handover
        && subject.healthy().size() == subject.program().versionRuns().size()
        && planner.meetsForgottenAnswers(subject, time, "from", fleet).orElse(null)
            instanceof RunPlanner.Failure failure) {
      return failure;
    }
    // A suspended reader may yet be resumed, and go on up to a table that is only scheduled.
    boolean mayStop =
        subject.isProgressKnown()
            && (at.isEmpty() || time <= Math.max(subject.closed(), subject.furthest()));
    boolean isSuspended = mayStop && subject.isSuspendedBefore(time);
    RunPlanner.Verdict whole = plan(subject, time, fleet, planner, isSuspended);
    if (whole instanceof RunPlanner.Draft) {
      return whole;
    }
    // The old tables may lack the facts to be evaluated again, for the moment that is left to them.
    if (mayStop
        && !isSuspended
        && handover
        && plan(subject, time, fleet, planner, true) instanceof RunPlanner.Draft draft) {
      return draft;
    }
    boolean hasStopped = subject.healthy().size() < subject.program().versionRuns().size();
    // To be suspended would cost it the very waits for whose sake it is refused.
    if (!hasStopped
        && plan(subject, time, fleet, planner.with(new ExpiredWaits.GivenUp()), false)
            instanceof RunPlanner.Draft) {
      return whole;
    }
    if (plan(
            subject,
            time,
            fleet,
            planner.with(RunPlanner.Stranding.WHERE_FACTS_ARE_GONE),
            isSuspended)
        instanceof RunPlanner.Draft draft) {
      if (hasStopped) {
        return warned(draft, "is suspended, and can no longer be resumed", whole);
      }
      if (!handover || (draft.program().isStranded() && maySuspendUnasked(draft.program()))) {
        return warned(draft, "is suspended", whole);
      }
    }
    return whole;
  }

  /** A bounded look-back leaves the missing facts behind in time, so a later table would do. */
  private static boolean maySuspendUnasked(Deployment run) {
    return run.priority() != Priority.CRITICAL
        && run.options().lookBack().orElseThrow().earliest()
            <= Math.max(0, run.requestedStart().firstFact());
  }

  private static RunPlanner.Draft warned(
      RunPlanner.Draft draft, String what, RunPlanner.Verdict why) {
    return new RunPlanner.Draft(
        draft.program(),
        List.of(
            "`%s` %s, because %s"
                .formatted(draft.program().name(), what, ((RunPlanner.Failure) why).reason())));
  }

  private RunPlanner.Verdict plan(
      Subject subject, long time, Fleet fleet, RunPlanner planner, boolean stopsAtProgress) {
    StaticTable table = table(time, fleet).orElseThrow();
    Deployment program = subject.program();
    var timeline = new Timeline(program.history());
    var made =
        new ArrayList<>(
            timeline.versionsFor(
                table,
                program.requestedStart().start(),
                version -> planner.reads(version).contains(relation())));
    long progress = stopsAtProgress ? subject.progress() : Time.FOR_EVER;
    if (!made.isEmpty()) {
      ProgramVersion first = made.getFirst();
      boolean catchesUp = first.handover().catchesUp() && (handover || first.from() > time);
      made.set(0, first.with(Handover.asked(timeline.stopFor(first.from(), progress), catchesUp)));
    }
    Fleet next = with(table, fleet);
    RunPlanner.Verdict verdict =
        planner.plan(
            program,
            timeline.with(made),
            subject.healthy(),
            Math.min(stopsAtProgress ? progress : subject.covered(), time),
            next);
    return handover && verdict instanceof RunPlanner.Draft draft
        ? unlessCountedAgain(draft, planner.secondTotals(draft.program(), time, next))
        : verdict;
  }

  private static RunPlanner.Verdict unlessCountedAgain(
      RunPlanner.Draft draft, List<String> outputs) {
    if (NewRuns.lackOfGuards(draft, "from").orElse(null) instanceof RunPlanner.Failure failure) {
      return failure;
    }
    if (outputs.isEmpty()) {
      return draft;
    }
    String cause =
        draft.warnings().contains(NewRuns.secondTotalIn(draft.program()))
            ? "the facts of its first are gone. Keep facts for its `retention_for_changes`"
            : "its rows do not tell which window each is for. Have them show the window's end";
    return new RunPlanner.Failure(
        "the table moves the windows of `%s`, so a group could get a second total, and %s, or accept that with `handover=false`"
            .formatted(String.join("` and `", outputs), cause));
  }

  private boolean isReadBy(Deployment run) {
    return run.startPoint().scope().tables().containsValue(rows.name());
  }

  private Optional<StaticTable> newest(Fleet fleet) {
    return fleet.revisions().tablesOf(relation()).reversed().stream().findFirst();
  }
}
