package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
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

  /** A version that has finished counts too, if it gave answers after the table's time. */
  @Override
  public boolean concerns(Deployment program, RunPlanner planner) {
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
  public RunPlanner.Verdict plan(Subject subject, long time, Fleet fleet, RunPlanner planner) {
    StaticTable table = table(time, fleet).orElseThrow();
    Deployment program = subject.program();
    Fleet with = fleet.with(fleet.version(), fleet.programs(), fleet.revisions().with(table));
    var timeline = new Timeline(program.history());
    List<ProgramVersion> made =
        timeline.versionsFor(table, version -> planner.reads(version).contains(relation()));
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
