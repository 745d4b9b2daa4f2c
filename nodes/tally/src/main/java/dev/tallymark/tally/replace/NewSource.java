package dev.tallymark.tally.replace;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.EditedReports;
import dev.tallymark.analyzer.lookback.LongerWindow;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A request to replace one program.
 *
 * @param origin of the program, so that a later one of the same name is left alone
 * @param schemaRevision gives way to the newest, if the text counts rows that have gained a column
 * @param at empty if the fleet is to choose
 * @param handover false if nothing is to catch up
 */
public record NewSource(
    String name,
    long origin,
    String source,
    int schemaRevision,
    LocalWork localWork,
    OptionalLong at,
    String author,
    long madeAt,
    boolean handover)
    implements Revision {

  public NewSource(
      String name,
      long origin,
      String source,
      int schemaRevision,
      LocalWork localWork,
      OptionalLong at,
      String author,
      long madeAt) {
    this(name, origin, source, schemaRevision, localWork, at, author, madeAt, true);
  }

  @Override
  public String relation() {
    return "";
  }

  @Override
  public Optional<ReplaceOutcome> settledBy(Fleet fleet) {
    if (!(fleet.programs().get(name) instanceof Deployment program) || program.origin() != origin) {
      return Optional.of(new ReplaceOutcome.Gone());
    }
    long since = program.sourceInForceFrom();
    boolean same =
        new LinkedText(program.source()).rewordedAs(source).equals(program.source())
            && program.schemaRevision() == schemaRevision
            && program.options().localWork() == localWork
            && at.orElse(since) == since
            && !program.isStranded()
            && (handover || hasNothingToGiveUp(program));
    return same ? Optional.of(new ReplaceOutcome.Done(since, List.of(name))) : Optional.empty();
  }

  /**
   * A replacement makes a version for each table that is scheduled after it, and those give nothing
   * up.
   */
  private static boolean hasNothingToGiveUp(Deployment program) {
    long lastMade = program.history().getLast().madeAt();
    return (program.earlierRuns().isEmpty() && !program.hasOverlaps())
        || program.history().reversed().stream()
            .filter(version -> version.cause().isReplacement())
            .limit(1)
            .anyMatch(
                version ->
                    version.cause() == ProgramVersion.Cause.REPLACED_WITHOUT_HANDOVER
                        && version.madeAt() == lastMade);
  }

  @Override
  public List<Deployment> candidates(Fleet fleet) {
    return List.of(requireNonNull(fleet.programs().get(name)));
  }

  @Override
  public boolean concerns(Deployment program, RunPlanner planner) {
    return true;
  }

  @Override
  public Optional<String> objection(Deployment program, RunPlanner planner) {
    ProgramVersion last = program.history().getLast();
    return objection(planner.outputs(last), planner.outputs(version(last, 0, last.tables())));
  }

  /** Why a version with these outputs cannot follow one with those before. */
  public static Optional<String> objection(List<Relation> before, List<Relation> outputs) {
    SortedSet<String> had = headings(before);
    SortedSet<String> has = headings(outputs);
    return has.containsAll(had)
        ? Optional.empty()
        : Optional.of(
            "its subscribers expect the outputs %s, but the new version has %s. It may add outputs, but not drop or change one. Give that another name"
                .formatted(String.join(" and ", had), String.join(" and ", has)));
  }

  @Override
  public long earliest(long highWater, long seen, List<Deployment> programs, Fleet fleet) {
    return Math.max(highWater, programs.getFirst().requestedStart().start());
  }

  @Override
  public Optional<StaticTable> table(long time, Fleet fleet) {
    return Optional.empty();
  }

  @Override
  public RunPlanner.Verdict plan(Subject subject, long time, Fleet fleet, RunPlanner planner) {
    Deployment program = subject.program();
    ProgramVersion next = versionAt(time, program, fleet, planner);
    if (next.schemaRevision() != schemaRevision
        && objection(planner.outputs(program.history().getLast()), planner.outputs(next))
                .orElse(null)
            instanceof String reason) {
      return new RunPlanner.Failure(reason);
    }
    if (makesNoVersion(subject, next, fleet, planner)) {
      long scheduled = program.sourceInForceFrom();
      long now = Math.max(subject.furthest(), program.requestedStart().start());
      return at.isPresent() && now < scheduled && scheduled < time
          ? new RunPlanner.Failure(
              "these rules are to begin at %d already. To put them off, restore the version in force, and then make this call again"
                  .formatted(scheduled))
          : withNewText(program, fleet);
    }
    if (planner.repeatsExpiredAnswers(program, next, subject.expiredThrough()).orElse(null)
        instanceof RunPlanner.Failure failure) {
      return failure;
    }
    if (handover
        && planner.meetsForgottenAnswers(subject, time, "start", fleet).orElse(null)
            instanceof RunPlanner.Failure failure) {
      return failure;
    }
    boolean mayStop = subject.isProgressKnown() || !handover;
    boolean isSuspended = mayStop && subject.isSuspendedBefore(time);
    RunPlanner.Verdict verdict = planWith(next, isSuspended, subject, fleet, planner);
    if (verdict instanceof RunPlanner.Failure
        && mayStop
        && !isSuspended
        && (at.isEmpty() || !handover || time <= subject.furthest())) {
      // The old rules may lack the facts to be evaluated again, for the moment that is left to
      // them.
      verdict =
          planWith(next, true, subject, fleet, planner) instanceof RunPlanner.Draft draft
              ? draft
              : verdict;
    }
    if (handover
        && verdict instanceof RunPlanner.Draft(Deployment draft, _)
        && planner
                .reports(program, next, time, fleet)
                .flatMap(it -> harmTo(it, draft, time))
                .orElse(null)
            instanceof String harm) {
      return new RunPlanner.Failure(harm, harm.contains("where both begin"));
    }
    if (handover
        && verdict instanceof RunPlanner.Draft draft
        && NewRuns.lackOfGuards(draft, "start").orElse(null)
            instanceof RunPlanner.Failure failure) {
      return failure;
    }
    if (!handover && verdict instanceof RunPlanner.Draft draft) {
      long stop = new Timeline(draft.program().history()).inForceAfter(time).stoppedAt();
      return stop == time
          ? draft
          : draft.warning(
              "`%s` was stopped, and has given up the answers that it still owed %sup to %d"
                  .formatted(name, stop == Time.NEVER ? "" : "after " + stop + " and ", time));
    }
    return !mayStop && subject.isSuspendedBefore(time) && verdict instanceof RunPlanner.Draft draft
        ? draft.warning(
            ("`%s` was suspended, and its old rules must give again the answers that lost disks held."
                    + " Resume it with larger `quotas`, or give them up with `handover=false`")
                .formatted(name))
        : verdict;
  }

  private static Optional<String> harmTo(EditedReports reports, Deployment draft, long time) {
    List<String> again = RunPlanner.unguarded(reports.countedAgain(), draft, time);
    return again.isEmpty()
        ? LongerWindow.objection(reports.longerWindows(), time, "start")
        : Optional.of(
            ("the totals of `%s` would wait for longer or catch up, and its rows do not show all that groups them, so a"
                    + " group that has had its total could get a second. Add an output that shows the whole"
                    + " group, or accept that with `handover=false`")
                .formatted(String.join("` and `", again)));
  }

  @Override
  public List<LongerWindow> longerWindows(
      Deployment program, long time, Fleet fleet, RunPlanner planner) {
    return handover && at.isEmpty()
        ? planner
            .reports(program, versionAt(time, program, fleet, planner), time, fleet)
            .map(EditedReports::longerWindows)
            .orElse(List.of())
        : List.of();
  }

  @Override
  public Optional<ProgramVersion> edit(Deployment program, Fleet fleet, RunPlanner planner) {
    return Optional.of(versionAt(Time.FOR_EVER, program, fleet, planner));
  }

  private ProgramVersion versionAt(long time, Deployment program, Fleet fleet, RunPlanner planner) {
    ProgramVersion last = program.history().getLast();
    Set<String> reads = planner.reads(version(last, time, Collections.emptySortedMap()));
    ProgramVersion asked = version(last, time, fleet.revisions().tablesAfter(time, reads));
    int newest = fleet.schema().revision();
    return planner.isOutgrown(asked, newest) ? asked.under(newest) : asked;
  }

  /** An addition that has overtaken it has not seen its text. */
  @Override
  public Optional<SchemaChanges> schema(Fleet fleet) {
    return Optional.of(fleet.schema());
  }

  /** An edit of comments or layout changes no answer. */
  private boolean makesNoVersion(
      Subject subject, ProgramVersion next, Fleet fleet, RunPlanner planner) {
    Deployment program = subject.program();
    return (handover || hasNothingToGiveUp(program))
        && subject.healthy().size() == program.versionRuns().size()
        && !program.isStranded()
        && !program.resumesAsANewVersion()
        && Math.max(program.sourceInForceFrom(), program.requestedStart().start()) <= next.from()
        && planner.isSame(next, program, fleet);
  }

  private RunPlanner.Draft withNewText(Deployment program, Fleet fleet) {
    UnaryOperator<String> edited =
        text -> text.equals(program.source()) ? new LinkedText(text).rewordedAs(source) : text;
    return new RunPlanner.Draft(
        Deployment.of(
            program.versionRuns().stream()
                .map(run -> run.forDepots().withSource(edited.apply(run.source())))
                .toList(),
            program.history().stream()
                .map(one -> one.withSource(edited.apply(one.source())))
                .toList(),
            fleet.revisions().tables().size()),
        List.of());
  }

  /** {@code stopsAtProgress} has the earlier versions go no further than they have come. */
  private RunPlanner.Verdict planWith(
      ProgramVersion next,
      boolean stopsAtProgress,
      Subject subject,
      Fleet fleet,
      RunPlanner planner) {
    Deployment program = subject.program();
    StartPoint asked = program.requestedStart();
    var widened = new StartPoint(Math.min(asked.start(), next.from()), asked.since());
    var timeline = new Timeline(program.history());
    List<Overrun> overruns = Overrun.allOf(program);
    if (!handover
        && program.earlierRuns().stream().anyMatch(run -> Overrun.of(run, overruns).isPresent())) {
      timeline = timeline.map(one -> one.with(one.handover().withReached(Optional.empty())));
    }
    long stop = timeline.stopFor(next.from(), stopsAtProgress ? subject.progress() : Time.FOR_EVER);
    return planner.plan(
        program.with(program.options().withRequested(widened)),
        timeline.with(
            next.with(Handover.asked(stop, handover)),
            planner.reads(next),
            fleet.revisions(),
            next.from()),
        subject.healthy(),
        Math.min(stopsAtProgress ? subject.progress() : subject.covered(), next.from()),
        fleet);
  }

  private ProgramVersion version(ProgramVersion last, long from, SortedMap<String, String> tables) {
    return new ProgramVersion(
        last.number() + 1,
        from,
        handover ? ProgramVersion.Cause.REPLACED : ProgramVersion.Cause.REPLACED_WITHOUT_HANDOVER,
        source,
        schemaRevision,
        localWork,
        tables,
        author,
        madeAt);
  }

  private static SortedSet<String> headings(List<Relation> outputs) {
    var headings = new TreeSet<String>();
    for (Relation output : outputs) {
      headings.add(
          output.columns().stream()
              .map(one -> one.name() + ": " + one.type().name().toLowerCase(Locale.ROOT))
              .collect(
                  Collectors.joining(
                      ", ",
                      (StateOutput.is(output) ? "the state `" : "`") + output.name() + "(",
                      ")`")));
    }
    return headings;
  }
}
