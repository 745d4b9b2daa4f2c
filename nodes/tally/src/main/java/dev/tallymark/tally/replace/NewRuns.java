package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.Forerunner;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.waits.OpenRows;
import dev.tallymark.analyzer.waits.TakeOver;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.PurgedRead;
import dev.tallymark.node.fleet.RunLayouts;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.TableBounds;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.RunPlanner.Stranding;
import dev.tallymark.tally.twin.PendingRows;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans single runs of one program, on the facts that are kept.
 *
 * @param outputs in the order that all its runs must have
 * @param warnings takes what the caller should know of the plans
 */
record NewRuns(
    Genesis genesis,
    Fleet fleet,
    Deployment program,
    List<String> outputs,
    VersionAnalyses analyses,
    RecentPlans recent,
    Stranding stranding,
    ExpiredWaits waits,
    Set<String> warnings) {
  /** A run cannot be had. The message is for whoever asked for the change. */
  static final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether the change could be made after the newest scans. */
    final boolean isTooEarly;

    Refused(String reason) {
      this(reason, false);
    }

    Refused(String reason, boolean isTooEarly) {
      super(reason);
      this.isTooEarly = isTooEarly;
    }
  }

  private static final String HOW_TO_GIVE_UP =
      ". To go without the catch-up, make this call with `handover=false`";

  private static final String HOW_TO_GIVE_UP_WAITS =
      ". To give such rows up, make this call with `handover=false`";

  /**
   * A rerun's facts are bounded, and it is of rules that may have been suspended for their cost.
   */
  private static final int RERUN_QUOTAS = 100;

  /** A refusal suggests no time that is further ahead. */
  private static final long FURTHEST_LATER_MILLIS = Duration.ofDays(800).toMillis();

  /** Answers are stored by the position of their output, so those that are new come last. */
  NewRuns adding(List<String> newest) {
    List<String> all = Stream.concat(outputs.stream(), newest.stream()).distinct().toList();
    return new NewRuns(genesis, fleet, program, all, analyses, recent, stranding, waits, warnings);
  }

  /** The run that gives a version's answers after a time. */
  Deployment ofVersion(Timeline timeline, Timeline.Period period, long from) {
    return guarded(
        timeline, period.version(), (runs, earlier) -> runs.ofVersion(period, from, earlier));
  }

  /**
   * Plans a run that gives no group a second total. If it lacks the facts to find the first ones,
   * it goes without the guard, for which a change is refused unless it hands nothing over.
   */
  private <T> T guarded(
      Timeline timeline, ProgramVersion version, BiFunction<NewRuns, List<Forerunner>, T> planner) {
    Set<Long> guarded =
        program.versionRuns().stream()
            .flatMap(run -> run.startPoint().scope().forerunners().stream())
            .map(Forerunner::until)
            .collect(Collectors.toSet());
    Changes.Guards guards =
        analyses.forerunners(
            timeline, version, program.requestedStart().start(), guarded, layoutOf(version));
    // A change that handed nothing over has accepted the second totals of all before it.
    long accepted =
        timeline.periods().stream()
            .map(Timeline.Period::version)
            .filter(old -> old.from() < version.from() && !old.handover().catchesUp())
            .mapToLong(ProgramVersion::from)
            .reduce(Time.NEVER, Math::max);
    LongConsumer lacks =
        through -> {
          if (guards.isBounded() && through > accepted) {
            warnings.add(movedTooOften(program));
          }
        };
    lacks.accept(guards.lacksThrough());
    return guarded(guards.planned(), lacks, planner);
  }

  private <T> T guarded(
      List<Forerunner> earlier,
      LongConsumer lacks,
      BiFunction<NewRuns, List<Forerunner>, T> planner) {
    if (earlier.isEmpty()) {
      return planner.apply(this, earlier);
    }
    try {
      return planner.apply(
          new NewRuns(
              genesis, fleet, program, outputs, analyses, recent, Stranding.NEVER, waits, warnings),
          earlier);
    } catch (Refused _) {
      if (earlier.size() > Changes.FEW_FORERUNNERS) {
        lacks.accept(earlier.get(Changes.FEW_FORERUNNERS).until());
        return guarded(earlier.subList(0, Changes.FEW_FORERUNNERS), lacks, planner);
      }
      T plain = planner.apply(this, List.of());
      if (stranding == Stranding.NEVER) {
        warnings.add(secondTotalIn(program));
      }
      return plain;
    }
  }

  /** Why a change that hands over cannot have this draft. {@code parameter} names its time. */
  static Optional<RunPlanner.Failure> lackOfGuards(RunPlanner.Draft draft, String parameter) {
    return Optional.of(
            new RunPlanner.Failure(
                "tables have moved its windows, and after so many changes it cannot tell which of those have had a total. Give a `%s` at which they have ended, or accept a second total with `handover=false`"
                    .formatted(parameter)))
        .filter(_ -> draft.warnings().contains(movedTooOften(draft.program())));
  }

  private static String movedTooOften(Deployment program) {
    return "`%s` may give a second total to a group that is open, since it cannot tell all that have had one"
        .formatted(program.name());
  }

  static String secondTotalIn(Deployment program) {
    return "`%s` may give a second total to a group that is open, since the facts of its first are gone"
        .formatted(program.name());
  }

  private Deployment ofVersion(Timeline.Period period, long from, List<Forerunner> earlier) {
    ProgramVersion version = period.version();
    long until = period.tenure().until();
    String subject =
        period.replacedAt() == Time.FOR_EVER
            ? "the new version must be evaluated from " + timeText(from)
            : "version %d must be evaluated from %s %s"
                .formatted(
                    version.number(),
                    timeText(from),
                    until == Time.FOR_EVER ? "on" : "to " + until);
    Function<StartPoint, Result<Optional<Compiler.Compiled>>> compile =
        start ->
            Compiler.compile(
                    genesis.atRevision(version.schemaRevision()).schema(),
                    sourceOf(version),
                    layoutOf(version),
                    start)
                .then(made -> Result.of(Optional.of(made), List.of()));
    StartPoint start = startOf(version, from, until, earlier);
    // A wait for each fact's own deadline has no bound, but needs no fact from before that one.
    BooleanSupplier mayLeaveOut =
        () ->
            program.id() != Deployment.NO_ID
                && (stranding == Stranding.NEVER || waits instanceof ExpiredWaits.GivenUp)
                && waitsOnMissingFacts(version, from)
                && readsAll(analyses.firstFactOfChange(version, from));
    Deployment run =
        plan(
                version,
                start,
                compiler(version, List.of(), compile),
                mayLeaveOut,
                () -> true,
                subject,
                period.replacedAt() == Time.FOR_EVER ? "" : HOW_TO_GIVE_UP_WAITS)
            .orElseThrow();
    return (leavesOut(run) ? withOpenWaits(run, version, from, true) : run)
        .withTenure(period.tenure());
  }

  /** The run that gives what the earlier versions were waiting on, unless that can be nothing. */
  Optional<Deployment> catchUp(Timeline timeline, ProgramVersion version) {
    return guarded(timeline, version, (runs, earlier) -> runs.catchUp(timeline, version, earlier));
  }

  private Optional<Deployment> catchUp(
      Timeline timeline, ProgramVersion version, List<Forerunner> earlier) {
    long requested = program.requestedStart().start();
    long stop = version.stoppedAt();
    ProgramVersion old = timeline.inForceAfter(version.from() - 1);
    // Its tests may reach further back than any open wait does. Those must have their facts.
    BooleanSupplier mayLeaveOut =
        () ->
            stop >= firstKept() - 1
                && hasItsLookBack(old, stop)
                && (stop == version.from() || hasItsLookBack(version, stop));
    Optional<Deployment> run =
        plan(
            version,
            startOf(version, version.from(), Time.FOR_EVER, earlier),
            compiler(
                version,
                List.of(timeline.versions().stream().map(this::basisOf).toList(), requested),
                start -> analyses.catchUp(timeline, version, start, requested, layoutOf(version))),
            mayLeaveOut,
            () -> waitsOnMissingFacts(old, stop),
            "version %d must catch up on what was open at %s"
                .formatted(version.number(), timeText(stop)),
            HOW_TO_GIVE_UP);
    if (run.filter(NewRuns::leavesOut).isPresent()) {
      boolean takesWaits = waitsOnMissingFacts(old, stop);
      if (takesWaits) {
        boolean isLastResort = !waitsOnMissingFacts(version, version.from());
        run = run.map(one -> withOpenWaits(one, version, stop, isLastResort));
      }
      if (takesWaits
          ? analyses.waitsForListedRows(version)
          : !analyses.haveSameRules(old, version)) {
        warnings.add(
            "`%s` catches up only on rows that need no fact from before %d, since those are gone"
                .formatted(program.name(), firstKept()));
      }
    }
    return run.map(it -> it.withTenure(Tenure.ofCatchUp(version)));
  }

  /** The run that gives those rows again, unless there can be none. */
  Optional<Deployment> rerun(Timeline timeline, Overrun overrun) {
    ProgramVersion version = overrun.version();
    Optional<Deployment> run =
        overrun.isOfCatchUp()
            ? catchUp(timeline, version)
            : plan(
                version,
                startOf(version, overrun.after(), overrun.through(), List.of()),
                compiler(
                    version,
                    List.of(Overrun.class),
                    start -> analyses.rerun(version, start, layoutOf(version))),
                () -> false,
                () -> false,
                "version %d must be evaluated again up to %d"
                    .formatted(version.number(), overrun.through()),
                "");
    return run.map(
        it -> it.withTenure(overrun.tenure()).withQuotas(Math.max(RERUN_QUOTAS, it.quotas())));
  }

  /** True also if that has no bound, since then no retention could have been long enough. */
  private boolean hasItsLookBack(ProgramVersion version, long at) {
    long first = analyses.firstFactOfChange(version, at);
    return first >= firstKept() || readsAll(first);
  }

  private boolean waitsOnMissingFacts(ProgramVersion version, long after) {
    return analyses.lastWaitOnFactsBefore(version, firstKept()) > after;
  }

  private static boolean leavesOut(Deployment run) {
    return run.startPoint().scope().keptFrom() != Time.NEVER && !run.isStranded();
  }

  /**
   * A run that leaves facts out cannot find the waits that are open on them, so it is given those.
   *
   * @param after it owes the rows that become final later
   * @param isLastResort whether no other run would take the waits that this one has no use for
   */
  private Deployment withOpenWaits(
      Deployment run, ProgramVersion version, long after, boolean isLastResort) {
    return switch (waits) {
      case ExpiredWaits.GivenUp _ -> {
        warnings.add(
            ("`%s` can wait for longer than facts are kept. If it was still waiting on a fact from"
                    + " before %d, that row is given up")
                .formatted(program.name(), firstKept()));
        yield run;
      }
      case ExpiredWaits.Unknown(String reason) -> throw unknown(reason);
      case ExpiredWaits.Found found when after < found.passed() ->
          throw unknown(
              "its answers up to %d have yet to be saved. Try again".formatted(found.passed()));
      case ExpiredWaits.Found found when missesRefutedWaits(found, run, version) ->
          throw new Refused(
              ("it changes which scans end a wait, and a scan after its time may have ended one on a fact that has"
                      + " expired. So it can begin only from %d on%s")
                  .formatted(found.refutedThrough(), HOW_TO_GIVE_UP_WAITS),
              true);
      case ExpiredWaits.Found found when found.lastDue() <= after -> run;
      case ExpiredWaits.Found found -> takingOver(found, run, version, after, isLastResort);
    };
  }

  /** A wait that a scan after the change's time has ended was open then, but is on no list. */
  private boolean missesRefutedWaits(
      ExpiredWaits.Found found, Deployment run, ProgramVersion version) {
    return version.number() > program.tenure().version()
        && version.from() < found.refutedThrough()
        && !TakeOver.refutesAlike(
            Planned.of(run, genesis).plan(), found.plans(), found.outputs(), timesOf(found, run));
  }

  private static TakeOver.Times timesOf(ExpiredWaits.Found found, Deployment run) {
    long start = run.isCatchUp() ? Time.NEVER : run.startPoint().start();
    return new TakeOver.Times(
        found.guards().first(), run.since(), found.seen(), found.progress(), start);
  }

  private Deployment takingOver(
      ExpiredWaits.Found found,
      Deployment run,
      ProgramVersion version,
      long after,
      boolean isLastResort) {
    if (!found.areAll()) {
      throw barredBy(found, "only %d can be handed over".formatted(PendingRows.MOST));
    }
    List<OpenRows> open =
        found.open().stream()
            .map(all -> all.dueAfter(after))
            .filter(all -> !all.rows().isEmpty())
            .toList();
    TakeOver.Outcome outcome;
    try {
      outcome = TakeOver.of(Planned.of(run, genesis).plan(), open, timesOf(found, run));
    } catch (TakeOver.Impossible impossible) {
      throw barredBy(found, String.valueOf(impossible.getMessage()));
    }
    if (isLastResort && !outcome.untaken().isEmpty()) {
      throw barredBy(found, "the new version would need other expired facts to decide them");
    }
    LookBack reads = run.options().lookBack().orElseThrow();
    StartPoint start = reads.startPoint();
    var taken = found.guards().withCount(open.stream().mapToInt(all -> all.rows().size()).sum());
    var marked = new StartPoint(start.start(), start.since(), start.scope().taking(taken));
    return CompiledProgram.of(sourceOf(version), outcome.plan(), reads.from(marked))
        .value()
        .map(compiled -> run.with(run.options().withCompiled(compiled)))
        .orElseThrow(() -> barredBy(found, "they do not fit into one plan"));
  }

  private Refused unknown(String reason) {
    return new Refused(
        "it can wait for longer than facts are kept, and may be waiting on one from before %d. Those %s, and %s%s"
            .formatted(firstKept(), howFactsWent(), reason, HOW_TO_GIVE_UP_WAITS));
  }

  private Refused barredBy(ExpiredWaits.Found found, String reason) {
    return new Refused(
        "it is still waiting on facts from before %d, which %s, and %s. The last of those waits ends at %d, so a change can pass from then on%s"
            .formatted(
                found.guards().first(),
                howFactsWent(),
                reason,
                found.lastDue(),
                HOW_TO_GIVE_UP_WAITS));
  }

  /** A site that was written off has not told its last deadlines, however long ago that was. */
  private String howFactsWent() {
    List<String> lost = WrittenOffSites.of(fleet).sites().stream().map(Site::depot).toList();
    return MissingFacts.ofChange(fleet, program, Time.NEVER)
        .filter(MissingFacts::areWrittenOff)
        .map(missing -> "were written off with " + String.join(" and ", missing.writtenOff()))
        .orElse(
            lost.isEmpty()
                ? "have expired"
                : "have expired, or were written off with " + String.join(" and ", lost));
  }

  private long firstKept() {
    return MissingFacts.firstKept(fleet, program);
  }

  private StartPoint startOf(
      ProgramVersion version, long from, long until, List<Forerunner> earlier) {
    return new StartPoint(
            from,
            program.requestedStart().since(),
            new RunScope(until, version.tables(), outputs).after(earlier))
        .inVersionFrom(
            Math.max(version.from(), program.requestedStart().start()),
            analyses.stateStart(version, program),
            version.source());
  }

  private Optional<Deployment> plan(
      ProgramVersion version,
      StartPoint start,
      Function<StartPoint, Result<Optional<CompiledProgram>>> compile,
      BooleanSupplier mayLeaveOut,
      BooleanSupplier takesWaits,
      String subject,
      String wayOut) {
    Result<Optional<CompiledProgram>> result =
        withinKeptFacts(version, start, compile, mayLeaveOut, takesWaits);
    if (result.value().isEmpty()) {
      throw new Refused(
          subject + ", which cannot be planned" + RunPlanner.firstError(result) + wayOut);
    }
    result.diagnostics().stream()
        .filter(found -> Set.of("wide-catch-up", Changes.LISTED_TOO_LATE).contains(found.code()))
        .forEach(found -> warnings.add("`%s`: %s".formatted(program.name(), found.message())));
    return result.orElseThrow().map(compiled -> deployed(version, compiled, subject, wayOut));
  }

  /** {@code basis} is all that the passes go by, beside the version's own text and its start. */
  private Function<StartPoint, Result<Optional<CompiledProgram>>> compiler(
      ProgramVersion version,
      List<Object> basis,
      Function<StartPoint, Result<Optional<Compiler.Compiled>>> passes) {
    Source source = sourceOf(version);
    return start ->
        recent.of(
            List.of(program.name(), basisOf(version), layoutOf(version), start, basis),
            () ->
                RunPlanner.bounded(
                    source,
                    3 * CompiledProgram.STEPS_FOR_A_VERSION,
                    () -> passes.apply(start).then(made -> toStore(source, made))));
  }

  /** All of a version but who made it, and when. */
  private List<Object> basisOf(ProgramVersion version) {
    return List.of(
        version.number(),
        version.from(),
        version.source(),
        version.schemaRevision(),
        version.tables(),
        fleet.revisions().hasDroppedAny(version.tables().values()),
        version.handover());
  }

  private static Result<Optional<CompiledProgram>> toStore(
      Source source, Optional<Compiler.Compiled> made) {
    return made.map(
            one ->
                CompiledProgram.of(source, one.plan(), one.lookBack())
                    .then(stored -> Result.of(Optional.of(stored), List.of())))
        .orElseGet(() -> Result.of(Optional.empty(), List.of()));
  }

  /**
   * A run that would read all facts, or some that are gone, bounds its windows by its tables. If it
   * still lacks facts, and may do without them, it leaves out the rows that need them.
   */
  private Result<Optional<CompiledProgram>> withinKeptFacts(
      ProgramVersion version,
      StartPoint start,
      Function<StartPoint, Result<Optional<CompiledProgram>>> compile,
      BooleanSupplier mayLeaveOut,
      BooleanSupplier takesWaits) {
    long kept = firstKept();
    Result<Optional<CompiledProgram>> whole = compile.apply(start);
    if (firstRead(whole) >= kept && (!readsAll(firstRead(whole)) || start.start() == Time.NEVER)) {
      return whole;
    }
    StartPoint bounded =
        new TableBounds(genesis)
            .withRanges(start, version.source(), version.schemaRevision(), fleet.revisions());
    whole = later(whole, bounded.equals(start) ? whole : compile.apply(bounded));
    if (firstRead(whole) >= kept
        // To fit a guard in would leave out rows whose own facts are kept.
        || (!start.scope().forerunners().isEmpty()
            && !readsAll(analyses.firstFactOfChange(version, version.from())))
        || !mayLeaveOut.getAsBoolean()) {
      return whole;
    }
    RunScope scope = bounded.scope().keepingFrom(kept);
    if (waits instanceof ExpiredWaits.Found found && takesWaits.getAsBoolean()) {
      scope = scope.taking(found.guards());
    }
    Result<Optional<CompiledProgram>> part =
        compile.apply(new StartPoint(bounded.start(), bounded.since(), scope));
    return firstRead(part) >= kept ? later(whole, part) : whole;
  }

  /** The second, if it could be planned and reads less. */
  private static Result<Optional<CompiledProgram>> later(
      Result<Optional<CompiledProgram>> one, Result<Optional<CompiledProgram>> other) {
    return other.value().isPresent() && firstRead(other) > firstRead(one) ? other : one;
  }

  private boolean readsAll(long firstRead) {
    return firstRead <= Math.max(-LookBack.LAST_CLOCK / 2, program.requestedStart().firstFact());
  }

  private static long firstRead(Result<Optional<CompiledProgram>> result) {
    return result
        .value()
        .flatMap(Function.identity())
        .map(it -> it.lookBack().earliest())
        .orElse(Time.FOR_EVER);
  }

  private Deployment deployed(
      ProgramVersion version, CompiledProgram compiled, String subject, String wayOut) {
    if (fleet.revisions().hasDroppedAny(compiled.lookBack().startPoint().scope().allTables())) {
      throw new Refused(
          subject + ", and a table of that time has expired with its facts. Give a later `start`");
    }

    long since = compiled.lookBack().earliest();
    boolean isStranded = false;
    if (MissingFacts.ofChange(fleet, program, since).orElse(null) instanceof MissingFacts missing) {
      if (stranding == Stranding.NEVER) {
        throw new Refused(
            "%s, which reads the facts from %s on, but those %s%s"
                .formatted(
                    subject,
                    timeText(since),
                    missing.describe(),
                    wayOut.isEmpty()
                        ? howToDoWithout(version, compiled.lookBack().startPoint(), since)
                        : wayOut));
      }
      isStranded = true;
    } else if (PurgedRead.of(fleet, compiled.lookBack().firstRead()).orElse(null)
        instanceof PurgedRead read) {
      if (stranding == Stranding.NEVER) {
        throw new Refused("%s, which %s%s".formatted(subject, read.describe(), wayOut));
      }
      isStranded = true;
    }
    // The catalog would refuse a stranded run that read a reference.
    CompiledProgram stored =
        isStranded
            ? new CompiledProgram(
                compiled.lookBack().stranded(), compiled.outline(), compiled.plan())
            : compiled;
    ProgramOptions options =
        ProgramOptions.DEFAULT
            .withPriority(program.priority())
            .withGeneration(fleet.generation())
            .withLocalWork(version.localWork())
            .withRequested(program.requestedStart())
            .withCompiled(stored);
    return new Deployment(
        Deployment.NO_ID,
        program.name(),
        version.source(),
        isStranded ? Deployment.STRANDED : since,
        program.origin(),
        program.quotas(),
        program.author(),
        0,
        options);
  }

  /** The step doubles, since the look-back of a fixed window moves only at that window's end. */
  private String howToDoWithout(ProgramVersion version, StartPoint point, long since) {
    if (point.scope().states().overdue().isPresent()) {
      return ". No later time helps while its state owes the rows of its last change. If it is suspended, delete it, and deploy it again with a `since`";
    }
    long start = point.start();
    long lacking = readsAll(since) || start == Time.NEVER ? 0 : firstKept() - since;
    for (long step = lacking; 0 < step && step < FURTHEST_LATER_MILLIS; step *= 2) {
      if (analyses.firstFactOfChange(version, start + step) >= firstKept()) {
        return ". Give the change a later time, whose look-back is kept, as that of %d is now"
            .formatted(start + step);
      }
    }
    return ". Give it rules that look back less, or deploy it again with a `since`";
  }

  private Source sourceOf(ProgramVersion version) {
    return new Source(program.name(), version.source());
  }

  private Layout layoutOf(ProgramVersion version) {
    return RunLayouts.of(
            program, fleet.generation(), genesis, version.schemaRevision(), version.localWork())
        .keeping(fleet.retention().keptMillis());
  }

  private static String timeText(long time) {
    return time == Time.NEVER ? "the beginning" : Long.toString(time);
  }
}
