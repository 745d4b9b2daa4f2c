package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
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
 * @param handover false if readers that cannot be shown to lose no row are to take it all the same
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

  /**
   * No reader may bar a table. One that needs all facts, of which some are gone, is suspended. One
   * that is suspended and cannot take the table stays so until it is replaced. One whose old
   * versions cannot go on gives their rows up, if the caller accepts that.
   */
  @Override
  public RunPlanner.Verdict plan(Subject subject, long time, Fleet fleet, RunPlanner planner) {
    RunPlanner.Verdict whole = plan(subject, time, fleet, planner, Division.NONE);
    if (whole instanceof RunPlanner.Draft) {
      return whole;
    }
    if (!handover
        && plan(
                subject,
                time,
                fleet,
                planner.with(RunPlanner.Stranding.ROWS_OF_MISSING_FACTS),
                Division.NONE)
            instanceof RunPlanner.Draft draft
        && draft.doubts().isEmpty()) {
      return warned(draft, "has given up the open rows of facts that are gone", whole);
    }
    Division givingUp = Division.givingUp(Math.min(subject.covered(), time));
    if (!handover
        && plan(subject, time, fleet, planner, givingUp) instanceof RunPlanner.Draft draft) {
      return warned(
          draft, "has given up the rows that its earlier versions were waiting on", whole);
    }
    if (subject.healthy().size() < subject.program().versionRuns().size()) {
      var stopped =
          new Subject(subject.program(), List.of(), subject.covered(), subject.expiredThrough());
      if (plan(stopped, time, fleet, planner.with(RunPlanner.Stranding.ALL), Division.NONE)
          instanceof RunPlanner.Draft draft) {
        return warned(draft, "is suspended, and can no longer be resumed", whole);
      }
    }
    if (plan(
                subject,
                time,
                fleet,
                planner.with(RunPlanner.Stranding.WHERE_FACTS_ARE_GONE),
                Division.NONE)
            instanceof RunPlanner.Draft draft
        && draft.program().isStranded()
        && (!handover || maySuspendUnasked(draft.program()))) {
      return warned(draft, "is suspended", whole);
    }
    return whole;
  }

  /** A bounded look-back leaves the missing facts behind in time, so a later table would do. */
  private static boolean maySuspendUnasked(Deployment run) {
    return run.priority() != Lane.CRITICAL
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
      Subject subject, long time, Fleet fleet, RunPlanner planner, Division division) {
    StaticTable table = table(time, fleet).orElseThrow();
    Deployment program = subject.program();
    Fleet with = fleet.with(fleet.version(), fleet.programs(), fleet.revisions().with(table));
    var timeline = new Timeline(program.history());
    List<ProgramVersion> made =
        timeline.versionsFor(table, version -> planner.reads(version).contains(relation())).stream()
            .map(version -> version.from() == time ? version.withDivision(division) : version)
            .toList();
    return planner.plan(
        program,
        divider ->
            timeline.with(fromStart(made, program.requestedStart().start(), divider, planner)),
        subject.healthy(),
        Math.min(subject.covered(), time),
        with);
  }

  /** If the table begins by the program's start, the program begins as if it were deployed now. */
  private static List<ProgramVersion> fromStart(
      List<ProgramVersion> made, long start, VersionDivider divider, RunPlanner planner) {
    List<ProgramVersion> early = made.stream().filter(one -> one.from() <= start).toList();
    if (early.isEmpty()) {
      return made;
    }
    ProgramVersion text = renumbered(early.getLast(), made.getFirst().number());
    var versions = new ArrayList<>(divider.beginning(text, planner.reads(text), start));
    for (ProgramVersion later : made.subList(early.size(), made.size())) {
      versions.add(renumbered(later, versions.getLast().number() + 1));
    }
    return versions;
  }

  private static ProgramVersion renumbered(ProgramVersion one, int number) {
    return one.withTables(number, one.from(), one.tables(), one.author(), one.madeAt());
  }

  private boolean isReadBy(Deployment run) {
    return run.startPoint().scope().tables().containsValue(rows.name());
  }

  private Optional<StaticTable> newest(Fleet fleet) {
    return fleet.revisions().tablesOf(relation()).reversed().stream().findFirst();
  }
}
