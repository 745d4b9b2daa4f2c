package dev.tallymark.tally.why;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Planner;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.offsite.SentValues;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.privacy.Guesses;
import dev.tallymark.analyzer.privacy.PrivateGuesses;
import dev.tallymark.engine.query.Saturating;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Handover.KeyScope;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.RunLayouts;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.question.Caller;
import dev.tallymark.tally.question.DepotLogs;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.replace.ReportKey;
import dev.tallymark.tally.replace.Timeline;
import dev.tallymark.tally.replace.VersionAnalyses;
import dev.tallymark.tally.why.Explanation.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Explains one row of a program's output. It is for one call, on the thread of its caller. */
public final class Why {
  private static final int MAX_ANSWERS = 5;
  private static final int MAX_CANDIDATES = 10;
  private static final int MAX_VERDICT_ROWS = 50_000;

  /** Up to this many answers, looking through them is quicker than a probe. */
  private static final long QUICK_SEARCH = 50_000;

  private final Caller caller;
  private final Deployment deployment;
  private final ProgramVersion version;
  private final Probes probes;
  private final Subject subject;
  private final Fleet fleet;
  private final TreeSet<String> unreachable = new TreeSet<>();
  private final VersionAnalyses analyses;

  /** By the probes of all versions in this call. */
  private final Set<Guesses> charged;

  private StartPoint covered;

  /** Whether a probe of this version has found a candidate from before its time. */
  private boolean leavesEarlier;

  /** Or one that it was still waiting on when it was stopped. */
  private boolean leavesLater;

  /** Whether the office is behind the depots, with changes that no probe has seen. */
  private boolean lacksOpenChanges;

  /** The stamp of the row, if a probe of this version has derived it. */
  private long derivedAt = Time.NEVER;

  /** The same of each such row, unless it has a token. */
  private final Map<List<Term>, Long> stamps = new HashMap<>();

  /** The row that a probe of this version has been asked about. */
  private List<Literal> asked = List.of();

  public Why(Caller caller, Deployment deployment) {
    this(caller, deployment, deployment.history().getLast(), new HashSet<>());
  }

  private Why(Caller caller, Deployment deployment, ProgramVersion version, Set<Guesses> charged) {
    this.charged = charged;
    this.version = version;
    this.caller = caller;
    this.deployment = deployment;
    var source = new Source(deployment.name() + ".dl", version.source());
    var scope = new RunScope(Time.FOR_EVER, version.tables(), List.of());
    covered = new StartPoint(Time.NEVER, deployment.requestedStart().since(), scope);
    Schema schema = caller.genesis().atRevision(version.schemaRevision()).schema();
    Program written =
        caller
            .compute(source, () -> Language.check(schema, source).then(Analyzer::analyze))
            .program();
    Layout.Fleet layout =
        RunLayouts.of(
            deployment,
            caller.genesis(),
            version.schemaRevision(),
            deployment.options().localWork());
    SentValues allowed = caller.compute(source, () -> Result.of(sentBy(written), List.of()));
    var hidden = new HiddenValues(caller, deployment);
    probes = new Probes(caller, deployment, source, covered, hidden, allowed, layout);
    subject = probes.compute(() -> new Subject(written));
    fleet = caller.fleet();
    analyses = new VersionAnalyses(caller.genesis(), fleet.revisions());
  }

  /** Only the newest version's plan is stored. */
  private SentValues sentBy(Program written) {
    var layout = new Layout.Fleet(1, deployment.options().localWork());
    Schema schema = caller.genesis().atRevision(deployment.schemaRevision()).schema();
    return deployment
        .options()
        .plan()
        .filter(_ -> version.source().equals(deployment.source()))
        .flatMap(stored -> stored.decode(schema))
        .or(() -> Analyzer.analyze(written).then(rules -> Planner.plan(rules, layout)).value())
        .map(SentValues::of)
        .orElse(new SentValues(Set.of()));
  }

  public List<Relation> outputs() {
    return subject.program().outputs().stream().map(subject::relation).toList();
  }

  /** How many constants the probes may compare with each private column, as the program does. */
  public SortedMap<String, Integer> guesses() {
    return probes.compute(() -> PrivateGuesses.of(subject.program()).counts());
  }

  /**
   * Throws {@link QuestionFailed} if the verdict cannot be had.
   *
   * @param row the values that are given, by column
   */
  public Explanation explain(Relation output, SortedMap<Integer, Term> row) {
    var log = new LoggedAnswers(caller, deployment, output.name(), row);
    // No probe of this version would find what another has derived.
    boolean replaced = version.from() != Time.NEVER || !version.tables().isEmpty();
    List<List<Term>> answers = log.find(replaced ? Long.MAX_VALUE : QUICK_SEARCH, MAX_ANSWERS + 1);
    if (answers.isEmpty()) {
      return probeEachVersion(output, row, log);
    }
    return logged(output, answers, log);
  }

  private Explanation logged(Relation output, List<List<Term>> answers, LoggedAnswers log) {
    return deployment.fullHistory(fleet.revisions()).stream()
        .filter(other -> other.number() == log.version())
        .findAny()
        .map(other -> other.equals(version) ? this : new Why(caller, deployment, other, charged))
        .map(why -> why.derived(output, answers, new ProofTree(why.subject, why.ticks())))
        .orElseGet(() -> byAForgottenVersion(output, answers, log.version()));
  }

  /**
   * A row is ruled out only if no version can give it whose rows are not all in the log, and has no
   * candidate only if no version has refuted one of its own. Where one derives it before its time,
   * the verdict is that of the version before, unless that was stopped while it waited.
   */
  private Explanation probeEachVersion(
      Relation output, SortedMap<Integer, Term> row, LoggedAnswers log) {
    long progress = Math.max(log.progress(), deployment.requestedStart().start());
    Optional<Explanation> ruledOut = Optional.empty();
    Optional<Explanation> refuted = Optional.empty();
    // Present while the last version that was asked leaves the row, of this stamp, to another.
    OptionalLong leftAt = OptionalLong.empty();
    boolean leftCandidates = false;
    var timesByText = new HashMap<String, FactTimes>();
    List<Timeline.Period> periods = periodsOf(output);
    // The versions that have candidates from before their time, the oldest first.
    var heirs = new ArrayDeque<Timeline.Period>();
    Optional<Timeline.Period> heir = Optional.empty();
    for (Timeline.Period period : periods.reversed()) {
      boolean isNewest = period.replacedAt() == Time.FOR_EVER;
      boolean isItsTime = period.tenure().from() < leftAt.orElse(Time.NEVER);
      boolean mayGive = isNewest || isItsTime || progress < period.tenure().until();
      boolean mayRefute =
          mayGive || (refuted.isEmpty() && mayHaveCandidates(period, output, row, timesByText));
      boolean mayDerive = mayGive || mayHaveUnloggedRows(period, log);
      if (!mayRefute && !mayDerive) {
        continue;
      }
      Why why = by(period);
      Optional<Explanation> found =
          why.probe(spanOf(period, log), output, row, log, mayRefute)
              .filter(one -> mayDerive || one.verdict() != Verdict.DERIVED)
              .map(one -> withoutSecondTotals(one, why, period, output, row));
      if (found.isPresent() && !isRuledOut(found.get())) {
        return found.get();
      }
      refuted = refuted.or(() -> found.filter(one -> one.verdict() == Verdict.REFUTED));
      leftCandidates = why.leavesEarlier;
      if (why.leavesLater && heir.isEmpty()) {
        heir = Optional.ofNullable(heirs.peekFirst());
      }
      if (why.leavesEarlier && period.version().handover().catchesUp()) {
        heirs.addFirst(period);
      }
      if (mayGive) {
        if (found.isEmpty() && ruledOut.isEmpty()) {
          leftAt = OptionalLong.of(why.derivedAt);
        } else if (isItsTime) {
          leftAt = OptionalLong.empty();
        }
        ruledOut = ruledOut.or(() -> found);
      }
    }
    if (refuted.isEmpty() && heir.orElse(null) instanceof Timeline.Period period) {
      var whole = new VersionSpan(Time.NEVER, period.tenure().until(), false);
      Why why = by(period);
      Optional<Explanation> caughtUp =
          why.probe(whole, output, row, log, true)
              .map(one -> withoutSecondTotals(one, why, period, output, row));
      if (caughtUp.filter(one -> one.verdict() != Verdict.NO_CANDIDATE).isPresent()) {
        return caughtUp.get();
      }
    }
    Timeline.Period oldest = periods.getFirst();
    boolean remembersAll = oldest.tenure().from() <= addedAt(output);
    boolean mayBeForgotten =
        leftCandidates
            && !remembersAll
            && timesOf(oldest, output, row, timesByText).first() <= oldest.tenure().from();
    Optional<Explanation> known = ruledOut.filter(_ -> !mayBeForgotten);
    return refuted
        .or(() -> known)
        .orElseThrow(
            () ->
                remembersAll
                    ? new QuestionFailed(
                        QuestionFailed.Kind.REFUSED,
                        "Each version derives this row only for a time at which another was in force, and it did not catch up. So it is not among the answers.")
                    : new QuestionFailed(
                        QuestionFailed.Kind.EXPIRED,
                        "This row is of the time of a version that is no longer remembered."));
  }

  private Explanation withoutSecondTotals(
      Explanation found,
      Why finder,
      Timeline.Period period,
      Relation output,
      Map<Integer, Term> row) {
    return period.tenure().from() > deployment.requestedStart().start()
            && analyses.keysOf(period.version()).get(output.name()) instanceof ReportKey key
        ? new SecondTotals(
                output,
                key.columns(),
                (root, given) ->
                    firstTotal(output, given, period, key.scope(), finder.stampOf(root)))
            .removeFrom(found, row)
        : found;
  }

  /** About when a row or a candidate that a probe of this version has found is final. */
  private long stampOf(Reason root) {
    return root.awaits().stream()
        .mapToLong(Explanation.Awaited::through)
        .max()
        .orElse(stamps.getOrDefault(List.copyOf(root.row().values()), derivedAt));
  }

  /** What the versions before one have given for the key of a total, or may yet give. */
  private Optional<Explanation> firstTotal(
      Relation output,
      SortedMap<Integer, Term> key,
      Timeline.Period later,
      KeyScope scope,
      long stamp) {
    int since = scope.since();
    boolean isYearly = scope.recursYearly();
    long earliest = isYearly ? Saturating.subtract(stamp, ReportKey.SAME_YEAR) : Time.NEVER;
    long latest = isYearly ? Saturating.add(stamp, ReportKey.SAME_YEAR) : Time.FOR_EVER;
    var log = new LoggedAnswers(caller, deployment, output.name(), key);
    log.keepTo(earliest, latest);
    List<List<Term>> answers = log.find(Long.MAX_VALUE, MAX_ANSWERS + 1);
    if (!answers.isEmpty() && log.version() < later.version().number()) {
      return log.version() < since ? Optional.empty() : Optional.of(logged(output, answers, log));
    }
    long start = Math.max(earliest, deployment.requestedStart().start());
    for (Timeline.Period period : periodsOf(output)) {
      long until = Math.min(latest, period.tenure().until());
      if (period.tenure().from() < later.tenure().from()
          && period.version().number() >= since
          && start < until
          && (log.progress() < until || mayHaveUnloggedRows(period, log))) {
        VersionSpan span = spanOf(period, log);
        var given = new VersionSpan(Math.max(start, span.from()), until, span.hasEnded());
        Optional<Explanation> first =
            by(period).probe(given, output, key, log, false).filter(one -> !isRuledOut(one));
        if (first.isPresent()) {
          return first;
        }
      }
    }
    return Optional.empty();
  }

  /** Of the versions that have the output. */
  private List<Timeline.Period> periodsOf(Relation output) {
    return new Timeline(judgingVersions())
        .periods().stream().filter(period -> period.replacedAt() > addedAt(output)).toList();
  }

  private long addedAt(Relation output) {
    return deployment.addedOutputs().getOrDefault(output.name(), Time.NEVER);
  }

  /** The first version is there once for each set of tables that came before its own. */
  private List<ProgramVersion> judgingVersions() {
    List<ProgramVersion> history = deployment.fullHistory(fleet.revisions());
    ProgramVersion first = history.getFirst();
    if (first.number() != 1 || first.tables().isEmpty()) {
      return history;
    }
    var earlier =
        new ArrayList<>(
            Timeline.underEachTable(
                    first,
                    first.tables().keySet(),
                    fleet.revisions(),
                    Time.NEVER,
                    first.from() == Time.NEVER ? deployment.requestedStart().start() : first.from())
                .versions());
    while (!earlier.isEmpty() && !earlier.getLast().tables().equals(first.tables())) {
      earlier.removeLast();
    }
    return earlier.size() < 2
        ? history
        : Stream.concat(
                earlier.stream()
                    .map(
                        one ->
                            first.withTables(
                                1, one.from(), one.tables(), first.author(), first.madeAt())),
                history.stream().skip(1))
            .toList();
  }

  /** After a suspended version, the next takes over from its progress. */
  private static VersionSpan spanOf(Timeline.Period period, LoggedAnswers log) {
    long until = period.tenure().until();
    return new VersionSpan(
        period.version().handover().catchesUp()
            ? period.version().stoppedAt()
            : period.tenure().from(),
        until,
        until != Time.FOR_EVER && until <= log.progress());
  }

  /** So a row that shows its time takes few probes, however many tables there have been. */
  private boolean mayHaveCandidates(
      Timeline.Period period,
      Relation output,
      Map<Integer, Term> row,
      Map<String, FactTimes> byText) {
    if (!isKept(period)) {
      return false;
    }
    FactTimes times = timesOf(period, output, row, byText);
    long from = period.tenure().from();
    return times.first() <= Math.max(period.tenure().until(), period.replacedAt())
        && (from < times.last() || from < analyses.lastWait(period.version(), times.last()));
  }

  private FactTimes timesOf(
      Timeline.Period period,
      Relation output,
      Map<Integer, Term> row,
      Map<String, FactTimes> byText) {
    return byText.computeIfAbsent(
        period.version().source(),
        _ -> {
          Why why = by(period);
          return why.probes.compute(() -> FactTimes.of(why.subject, output.name(), row));
        });
  }

  private Why by(Timeline.Period period) {
    return period.version().equals(version)
        ? this
        : new Why(caller, deployment, period.version(), charged);
  }

  private boolean mayHaveUnloggedRows(Timeline.Period period, LoggedAnswers log) {
    return period.tenure().from() < log.lacksThrough() && isKept(period);
  }

  /** A version whose facts have expired is beyond what any explanation covers. */
  private boolean isKept(Timeline.Period period) {
    return period.tenure().until() > goneThrough()
        && !fleet.revisions().hasDroppedAny(period.version().tables().values());
  }

  private long goneThrough() {
    return fleet
        .retention()
        .goneThrough(deployment.runs().anyMatch(run -> run.firstRead() != Time.FOR_EVER));
  }

  private static boolean isRuledOut(Explanation explanation) {
    return explanation.verdict() == Verdict.REFUTED
        || explanation.verdict() == Verdict.NO_CANDIDATE;
  }

  /**
   * Empty if this version derives the row, but by no derivation that is its to give.
   *
   * @param explainsAbsence if not, it is also empty if this version does not derive the row
   */
  private Optional<Explanation> probe(
      VersionSpan span,
      Relation output,
      SortedMap<Integer, Term> row,
      LoggedAnswers log,
      boolean explainsAbsence) {
    try {
      return probe(span, output, row, log, explainsAbsence, false);
    } catch (QuestionFailed failed) {
      if (failed.kind() != QuestionFailed.Kind.EXPIRED) {
        throw failed;
      }
      return probe(span, output, row, log, explainsAbsence, true);
    }
  }

  private Optional<Explanation> probe(
      VersionSpan span,
      Relation output,
      SortedMap<Integer, Term> row,
      LoggedAnswers log,
      boolean explainsAbsence,
      boolean inWindows) {
    TickArithmetic ticks = ticks();
    var tree = new ProofTree(subject, ticks);
    List<List<Term>> answers;
    try {
      VerdictProbe exact =
          probes.compute(() -> new VerdictProbe(subject, ticks, output.name(), row, inWindows));
      asked = exact.asked();
      Guesses guesses = probes.compute(() -> guessesOf(exact));
      // A second try makes the same guesses.
      if (!inWindows && charged.add(guesses)) {
        caller.charge(guesses);
      }
      long expired = namesATime(row) ? Time.NEVER : goneThrough();
      VerdictProbe probe = exact.withinLimits(probes, ticks, expired);
      Predicate<ProbeRows> isItsOwn =
          rows -> probe.isDerived(rows) && span.includes(probe.stamp(rows));
      Predicate<ProbeRows> enough = rows -> isItsOwn.test(rows) || rows.size() > MAX_VERDICT_ROWS;

      Optional<QuestionFailed> looseTicks = Optional.empty();
      Probes.Outcome ran;
      try {
        ran = probes.run(probe.program(), expired, enough);
      } catch (QuestionFailed failed) {
        if (!hasCode(failed, "tick-without-need")) {
          throw failed;
        }
        looseTicks = Optional.of(failed);
        ran = probes.runWithLooseTicks(probe.program(), expired, enough);
      }
      Probes.Outcome outcome = ran;
      boolean hasLooseTicks = looseTicks.isPresent();
      answers = probe.answers(outcome.rows());
      derivedAt = answers.isEmpty() ? Time.NEVER : probe.stamp(outcome.rows());
      answers.forEach(one -> probe.stamp(outcome.rows(), one).ifPresent(at -> stamps.put(one, at)));
      if (!answers.isEmpty() && !isItsOwn.test(outcome.rows())) {
        // The first probe has shown only the derivation that it met first.
        ProbeRows own =
            probeBetween(
                    span.from(),
                    span.until(),
                    probe.programOfAnswers(),
                    hasLooseTicks,
                    Time.NEVER,
                    probe::isDerived)
                .rows();
        answers = probe.answers(own);
        if (probe.isDerived(own)) {
          derivedAt = probe.stamp(own);
        } else if (!explainsAbsence) {
          return Optional.empty();
        }
      }
      if (!answers.isEmpty()) {
        answers = confirmed(answers, output, span, log);
      } else {
        DepotLogs logs = outcome.logs().orElseThrow(() -> tooMany("candidates"));
        covered =
            new StartPoint(
                outcome.covered().start(), outcome.covered().since(), probes.facts().scope());
        unreachable.addAll(logs.silent());
        lacksOpenChanges = lacksOpenChanges(logs);
        if (!explainsAbsence && unreachable.isEmpty()) {
          return Optional.empty();
        }
        boolean mayLackRows = outcome.mayWaitLonger() || looseTicks.isPresent();
        answers = hasSeenAllFacts() && !mayLackRows ? List.of() : log.find(Long.MAX_VALUE, 1);
        if (answers.isEmpty()) {
          var byPlace = judge(probe, span, outcome.rows(), logs, hasLooseTicks, expired);
          var fates = byPlace.getOrDefault(VersionSpan.Place.WITHIN, List.of());
          boolean derivesEarlier = derivedAt != Time.NEVER && derivedAt <= span.from();
          leavesEarlier = derivesEarlier || byPlace.containsKey(VersionSpan.Place.BEFORE);
          leavesLater =
              derivedAt > span.until() || byPlace.containsKey(VersionSpan.Place.OPEN_AT_END);
          if (fates.isEmpty() && probe.isDerived(outcome.rows()) && unreachable.isEmpty()) {
            return Optional.empty();
          }
          Explanation absent = absent(probe, fates, tree, ticks);
          if (isRuledOut(absent) && mayLackRows && !probe.refutesEveryCandidate()) {
            throw looseTicks.orElseGet(Why::waitsLonger);
          }
          if (isRuledOut(absent) && ticks.leavesOutLaterTicks()) {
            throw tooMany("ticks");
          }
          return Optional.of(absent);
        }
      }
    } catch (QuestionFailed failed) {
      // An answer is derived, whatever has become of its facts.
      answers = log.find(Long.MAX_VALUE, 1);
      if (answers.isEmpty()) {
        throw hasCode(failed, "too-large") && row.size() < output.columns().size()
            ? tooMany("ways to be derived")
            : failed;
      }
    }
    return Optional.of(derived(output, answers, tree));
  }

  /** A probe lacks the facts of a site that is written off, which may have refuted its rows. */
  private List<List<Term>> confirmed(
      List<List<Term>> probed, Relation output, VersionSpan span, LoggedAnswers log) {
    List<String> lost =
        fleet.sites().values().stream().filter(Site::isWrittenOff).map(Site::depot).toList();
    if (lost.isEmpty() || !probes.compute(() -> subject.mayBeUndecided(output.name()))) {
      if (StateOutput.is(output)) {
        requireARealChange(probed, span, log);
      }
      return probed;
    }
    List<List<Term>> given = log.find(Long.MAX_VALUE, MAX_ANSWERS + 1);
    if (!given.isEmpty()) {
      return given;
    }
    String doubt =
        "The facts that are left derive this row, but the program may also have had those of %s, which are lost."
            .formatted(String.join(", ", lost));
    throw log.progress() < derivedAt
        ? new QuestionFailed(
            QuestionFailed.Kind.UNAVAILABLE,
            doubt + " Ask again when `progress` has reached " + derivedAt + ".")
        : new QuestionFailed(
            QuestionFailed.Kind.REFUSED, doubt + " It is not among the answers that are kept.");
  }

  /**
   * A probe knows one version, and so not how an earlier one had left a state's tuple. The log of a
   * changed program has been searched, and would have had these changes if they were real.
   */
  private void requireARealChange(List<List<Term>> probed, VersionSpan span, LoggedAnswers log) {
    if (span.from() > deployment.requestedStart().start()
        && span.from() < log.progress()
        && probed.stream()
            .map(one -> stamps.getOrDefault(one, derivedAt))
            .allMatch(stamp -> log.lacksThrough() < stamp && stamp < log.progress())) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "This version's rules derive this change, but an earlier version had left the tuple so. It changed nothing, and is not among the answers.");
    }
  }

  /** The fates of a complete probe's candidates, by where they lie in time. */
  private Map<VersionSpan.Place, List<Candidates.Fate>> judge(
      VerdictProbe probe,
      VersionSpan span,
      ProbeRows rows,
      DepotLogs logs,
      boolean hasLooseTicks,
      long expired) {
    boolean needsValues = !probe.canJudgeByTokens(rows);
    UnaryOperator<ProbeRows> comparable =
        some -> {
          if (needsValues) {
            some.replaceAll(probes.hidden()::disclose);
          }
          return some;
        };
    var places =
        new CandidatePlaces(
            subject,
            span,
            comparable.apply(rows),
            after -> {
              Probes.Outcome own =
                  probeBetween(
                      after,
                      span.until(),
                      probe.programOfCandidates(),
                      hasLooseTicks,
                      expired,
                      some -> some.size() > MAX_VERDICT_ROWS);
              unreachable.addAll(own.logs().orElseThrow(() -> tooMany("candidates")).silent());
              return comparable.apply(own.rows());
            });
    return probes.compute(() -> probe.judge(rows, logs.closes())).stream()
        .collect(Collectors.groupingBy(places::of));
  }

  /** Gives only the rows that have a derivation which is final after one time, and by another. */
  private Probes.Outcome probeBetween(
      long after,
      long until,
      Program rules,
      boolean hasLooseTicks,
      long expired,
      Predicate<ProbeRows> enough) {
    var scope = new RunScope(until, version.tables(), List.of());
    Probes guarded = probes.over(new StartPoint(after, covered.since(), scope));
    return hasLooseTicks
        ? guarded.runWithLooseTicks(rules, expired, enough)
        : guarded.run(rules, expired, enough);
  }

  /**
   * The verdict shows whether a depot has a blinded value that the row names, with nothing being
   * disclosed. The program's own constants were its author's guesses.
   */
  private Guesses guessesOf(VerdictProbe probe) {
    Guesses own = Guesses.of(subject.program());
    var given = new LinkedHashSet<>(Guesses.of(probe.program()).atBlinded());
    own.atBlinded().forEach(given::remove);
    return new Guesses(List.of(), List.copyOf(given), own.openValues(), own.takesApart());
  }

  private Explanation byAForgottenVersion(Relation output, List<List<Term>> answers, int number) {
    var tree = new ProofTree(subject, ticks());
    Reason root = probes.compute(() -> tree.answer(output.name(), answers.getFirst()));
    root.markIncomplete();
    return new Explanation(
        Verdict.DERIVED,
        number,
        List.of(root),
        answers.size() > 1,
        List.of(),
        List.of(),
        covered,
        List.of());
  }

  private TickArithmetic ticks() {
    return new TickArithmetic(subject, covered.firstTick(), horizon());
  }

  private Explanation derived(Relation output, List<List<Term>> answers, ProofTree tree) {
    covered = probes.facts();
    return grown(
        Verdict.DERIVED,
        withShownAnswersDisclosed(answers),
        MAX_ANSWERS,
        row -> tree.answer(output.name(), row),
        List.of(),
        tree);
  }

  private List<List<Term>> withShownAnswersDisclosed(List<List<Term>> answers) {
    List<List<Term>> first = answers.stream().limit(MAX_ANSWERS).toList();
    List<List<Term>> shown = probes.hidden().disclose(first);
    return Stream.concat(
            shown.equals(first) ? shown.stream() : shown.stream().sorted(ProbeRows.ORDER),
            answers.stream().skip(MAX_ANSWERS))
        .toList();
  }

  private List<Candidates.Fate> withShownKeysDisclosed(List<Candidates.Fate> fates) {
    List<Candidates.Fate> shown = fates.stream().limit(MAX_CANDIDATES).toList();
    probes.hidden().fetch(shown.stream().flatMap(fate -> fate.key().values().stream()).toList());
    return Stream.concat(
            shown.stream().map(fate -> fate.withValues(probes.hidden()::valueOf)),
            fates.stream().skip(MAX_CANDIDATES))
        .toList();
  }

  private Explanation absent(
      VerdictProbe probe, List<Candidates.Fate> fates, ProofTree tree, TickArithmetic ticks) {
    // The program may have refuted one already, by a fact of a depot that is silent now.
    List<Candidates.Fate> waiting =
        fates.stream().filter(fate -> !fate.awaits().isEmpty()).toList();
    if (!waiting.isEmpty()) {
      List<String> awaits =
          waiting.stream()
              .flatMap(fate -> fate.awaits().stream())
              .map(AwaitedCloses.Close::depot)
              .distinct()
              .sorted()
              .toList();
      return grown(
          Verdict.WAITING,
          withShownKeysDisclosed(waiting),
          MAX_CANDIDATES,
          fate -> waiting(tree, fate),
          awaits,
          tree);
    }
    if (ticks.isTruncated()) {
      throw tooMany("ticks");
    }
    // A silent depot may hold the very candidate that is being asked about, or one more.
    List<String> awaits = probe.possibleOwners(List.copyOf(unreachable));
    if (!fates.isEmpty()) {
      Verdict verdict = awaits.isEmpty() ? Verdict.REFUTED : Verdict.WAITING;
      return grown(
          verdict, withShownKeysDisclosed(fates), MAX_CANDIDATES, tree::candidate, awaits, tree);
    }
    if (lacksOpenChanges) {
      awaits = Stream.concat(awaits.stream(), Stream.of(Reference.OFFICE)).distinct().toList();
    }
    Verdict verdict = awaits.isEmpty() ? Verdict.NO_CANDIDATE : Verdict.WAITING;
    return new Explanation(
        verdict,
        version.number(),
        List.of(),
        false,
        awaits,
        List.copyOf(unreachable),
        covered,
        tooLate(verdict, tree, List.of()));
  }

  private static Reason waiting(ProofTree tree, Candidates.Fate fate) {
    Reason node = tree.candidate(fate);
    Comparator<Explanation.Awaited> order =
        Comparator.comparing(Explanation.Awaited::stream)
            .thenComparing(Explanation.Awaited::through);
    var depots = new TreeMap<Explanation.Awaited, TreeSet<String>>(order);
    for (AwaitedCloses.Close close : fate.awaits()) {
      var need = new Explanation.Awaited(close.stream(), close.through(), List.of());
      depots.computeIfAbsent(need, _ -> new TreeSet<>()).add(close.depot());
    }
    node.setAwaits(
        depots.entrySet().stream()
            .map(
                need ->
                    new Explanation.Awaited(
                        need.getKey().stream(),
                        need.getKey().through(),
                        List.copyOf(need.getValue())))
            .toList());
    return node;
  }

  private <T> Explanation grown(
      Verdict verdict,
      List<T> all,
      int most,
      Function<T, Reason> root,
      List<String> awaits,
      ProofTree tree) {
    List<Reason> roots = probes.compute(() -> all.stream().limit(most).map(root).toList());
    unreachable.addAll(new TreeGrowth(subject, probes, tree, goneThrough()).run());
    return new Explanation(
        verdict,
        version.number(),
        roots,
        all.size() > most,
        awaits,
        List.copyOf(unreachable),
        covered,
        tooLate(verdict, tree, roots));
  }

  private List<Reason> tooLate(Verdict verdict, ProofTree tree, List<Reason> roots) {
    var bodies = new ArrayList<>(tree.sought());
    if (verdict != Verdict.DERIVED) {
      bodies.addFirst(asked);
    }
    try {
      return TooLateFacts.find(subject, probes, bodies, goneThrough());
    } catch (QuestionFailed failed) {
      if (failed.kind() == QuestionFailed.Kind.UNAVAILABLE) {
        throw failed;
      }
      // The verdict stands, as it does when the facts behind it cannot be had.
      roots.forEach(Reason::markIncomplete);
      return List.of();
    }
  }

  /** Whether the probe has had every fact that the program itself may have had. */
  private boolean lacksOpenChanges(DepotLogs logs) {
    Schema schema = caller.genesis().schema();
    return logs.hasOpenChanges(
        subject.program().rules().stream()
            .flatMap(rule -> Literals.atoms(rule.body()).stream())
            .mapToInt(atom -> schema.streamNumber(atom.relation())),
        logs.closes().horizon(),
        ClosingClock.allowanceOf(fleet, caller.genesis()).isPresent());
  }

  private boolean hasSeenAllFacts() {
    return unreachable.isEmpty()
        && covered.equals(probes.facts())
        && fleet.sites().values().stream().noneMatch(Site::isWrittenOff);
  }

  private long horizon() {
    boolean ticks =
        subject.program().relations().values().stream()
            .anyMatch(relation -> relation.kind() instanceof Relation.Tick);
    return ticks ? caller.pollDepots().closes().horizon() : Time.NEVER;
  }

  /** Such a row is not to be judged by the facts that happen to be left. */
  private static boolean namesATime(Map<Integer, Term> row) {
    return row.values().stream().anyMatch(value -> value.type() == Type.TIME);
  }

  private static boolean hasCode(QuestionFailed failed, String code) {
    return failed.diagnostics().stream().anyMatch(found -> found.code().equals(code));
  }

  private static QuestionFailed waitsLonger() {
    return new QuestionFailed(
        QuestionFailed.Kind.REFUSED,
        "This row is no answer so far, but it cannot be ruled out: to explain this program's lookups"
            + " of blinded values takes more closes than to run it. It may help to ask again once"
            + " the depots have closed every stream past the row's facts.");
  }

  private static QuestionFailed tooMany(String what) {
    return new QuestionFailed(
        QuestionFailed.Kind.REFUSED,
        "This row has too many " + what + " to look through. Give more of its columns.");
  }
}
