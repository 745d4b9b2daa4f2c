package dev.tallymark.tally.replace;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A request to replace one program.
 *
 * @param origin of the program, so that a later one of the same name is left alone
 * @param at empty if the fleet is to choose
 * @param handover false if the author gives up the candidates that earlier versions have yet to
 *     decide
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
        program.source().equals(source)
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
    return (program.earlierRuns().isEmpty()
            && program.runs().allMatch(run -> run.startPoint().scope().embedded().isEmpty()))
        || program.history().reversed().stream()
            .filter(version -> version.cause().isReplacement())
            .limit(1)
            .anyMatch(
                version ->
                    version.cause() == ProgramVersion.Cause.REPLACED_WITHOUT_HANDOVER
                        && version.madeAt() == lastMade);
  }

  /** The runs that go on after their versions have been replaced, by this time at the latest. */
  private static List<Deployment> outlasting(Deployment program, long replacedBy) {
    Set<Integer> versions =
        new Timeline(program.history())
            .periods().stream()
                .filter(
                    one ->
                        one.replacedAt() <= replacedBy && one.replacedAt() < one.tenure().until())
                .map(one -> one.version().number())
                .collect(Collectors.toSet());
    return program.earlierRuns().stream()
        .filter(run -> versions.contains(run.tenure().version()))
        .toList();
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
    return has.equals(had)
        ? Optional.empty()
        : Optional.of(
            "its subscribers expect the outputs %s, but the new version has %s. Give that another name"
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
    ProgramVersion last = program.history().getLast();
    Set<String> reads = planner.reads(version(last, time, Collections.emptySortedMap()));
    ProgramVersion next = version(last, time, fleet.revisions().tablesAfter(time, reads));

    if (planner.repeatsExpiredAnswers(program, next, subject.expiredThrough()).orElse(null)
        instanceof RunPlanner.Failure failure) {
      return failure;
    }
    long covered = Math.min(subject.covered(), time);
    RunPlanner.Verdict verdict = planWith(next, subject, fleet, planner);
    // Replaced versions go on up to the time if they can. One that cannot must not bar the way out.
    if (!handover
        && (verdict instanceof RunPlanner.Failure
            || !subject.healthy().containsAll(outlasting(program, time)))) {
      verdict = planWith(next.withDivision(Division.givingUp(covered)), subject, fleet, planner);
    }
    if (!handover && covered < time && !canReach(verdict, subject)) {
      return warnOfGap(
          planWith(next.withDivision(Division.skipping(covered, time)), subject, fleet, planner),
          covered,
          time);
    }
    return subject.healthy().size() < program.versionRuns().size()
            && verdict instanceof RunPlanner.Draft draft
        ? warnOfOldRules(draft)
        : verdict;
  }

  /** Whether the time of the change can be reached without rules that have been suspended. */
  private static boolean canReach(RunPlanner.Verdict verdict, Subject subject) {
    Set<Integer> stopped =
        subject.program().versionRuns().stream()
            .filter(run -> !subject.healthy().contains(run))
            .map(run -> run.tenure().version())
            .collect(Collectors.toSet());
    return verdict instanceof RunPlanner.Draft draft
        ? draft.program().earlierRuns().stream()
            .noneMatch(run -> stopped.contains(run.tenure().version()))
        : stopped.isEmpty();
  }

  private RunPlanner.Verdict warnOfGap(RunPlanner.Verdict verdict, long covered, long time) {
    if (!(verdict instanceof RunPlanner.Draft draft)) {
      return verdict;
    }
    var warnings = new ArrayList<>(draft.warnings());
    warnings.add(
        "`%s` was suspended, and has given up the answers that it still owed %sup to %d"
            .formatted(name, covered == Time.NEVER ? "" : "after " + covered + " and ", time));
    return new RunPlanner.Draft(draft.program(), List.copyOf(warnings), draft.doubts());
  }

  private RunPlanner.Verdict planWith(
      ProgramVersion next, Subject subject, Fleet fleet, RunPlanner planner) {
    Deployment program = subject.program();
    Set<String> reads = planner.reads(next);
    StartPoint asked = program.requestedStart();
    var widened = new StartPoint(Math.min(asked.start(), next.from()), asked.since());
    var timeline = new Timeline(program.history());
    return planner.plan(
        program.with(program.options().withRequested(widened)),
        divider -> {
          if (!handover || asked.start() < next.from()) {
            return timeline.with(next, reads, fleet.revisions());
          }
          // The old text was never in force, so the new one begins as if it were deployed now.
          var versions = new ArrayList<>(divider.beginning(next, reads, next.from()));
          ProgramVersion atStart = versions.removeLast().madeBy(next.cause(), next.from());
          return timeline.with(versions).with(atStart, reads, fleet.revisions());
        },
        subject.healthy(),
        Math.min(subject.covered(), next.from()),
        fleet);
  }

  private RunPlanner.Draft warnOfOldRules(RunPlanner.Draft draft) {
    Deployment program = draft.program();
    if (program.earlierRuns().isEmpty()) {
      return draft;
    }
    var warnings = new ArrayList<>(draft.warnings());
    warnings.add(
        ("`%s` was suspended, and its earlier rules must still be evaluated for the rows that they"
                + " owe. If they get it suspended again, resume it with larger `quotas`, or"
                + " give those rows up: make this call again with `handover=false`")
            .formatted(name));
    return new RunPlanner.Draft(program, List.copyOf(warnings), draft.doubts());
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
              .collect(Collectors.joining(", ", "`" + output.name() + "(", ")`")));
    }
    return headings;
  }
}
