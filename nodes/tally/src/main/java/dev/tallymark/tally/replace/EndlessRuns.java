package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.LastWaitRules;
import dev.tallymark.analyzer.lookback.Stretch;
import dev.tallymark.engine.Values;
import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.answers.Answers;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.Questions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an end to the run of a replaced version whose waits its rules do not bound, such as a wait
 * for a fact's {@code due}. Once the depots have closed past its last candidate, a question reads
 * from those candidates when their waits end. Until one succeeds the run goes on, which is safe.
 */
public final class EndlessRuns {
  private static final Logger LOG = LoggerFactory.getLogger(EndlessRuns.class);

  /** Each node waits this much longer than the one before it, so that mostly only one asks. */
  private static final long TURN_MILLIS = 20_000;

  private static final int FIRST_AGE_TO_ASK_AGAIN = 4;

  private static final long RETRY_MILLIS = 600_000;

  /** A question that makes no progress for so long, as beside a depot that is off, is given up. */
  private static final long STALL_MILLIS = 120_000;

  /**
   * The question is complete at {@code through}, and the run ends no earlier than {@code atLeast}.
   */
  record Probe(CompiledProgram compiled, int stages, long through, long atLeast) {}

  private final Host host;
  private final Genesis genesis;
  private final Catalog catalog;
  private final Answers answers;
  private final Questions questions;
  private final Workers workers;
  private final Alarm looking;

  /** By the id of a run, when this node may next ask about it. */
  private final Map<Long, Long> dueAt = new HashMap<>();

  /** By the id of a run, its {@linkplain #ageOf age} when this node last asked. */
  private final Map<Long, Integer> askedAtAge = new HashMap<>();

  private boolean isAsking;

  public EndlessRuns(
      Host host, Genesis genesis, Catalog catalog, Answers answers, Questions questions) {
    this.host = host;
    this.genesis = genesis;
    this.catalog = catalog;
    this.answers = answers;
    this.questions = questions;
    workers = new Workers(host, "last-waits");
    looking = new Alarm(host.clock(), this::look);
  }

  /** To be called when the answers follow a new version of the catalog. */
  public void follow() {
    if (answers.earlierRuns().stream().anyMatch(this::isWorthAsking)) {
      looking.within(TURN_MILLIS);
    }
  }

  private void look() {
    List<Deployment> runs = answers.earlierRuns();
    dueAt.keySet().retainAll(runs.stream().map(Deployment::id).collect(Collectors.toSet()));
    askedAtAge.keySet().retainAll(dueAt.keySet());
    long now = host.clock().steadyMillis();
    long turn = now + TURN_MILLIS * catalog.current().tallies().indexOf(host.name());
    for (Deployment run : runs) {
      if (answers.progress(run) >= lastClock(run)
          && isWorthAsking(run)
          && dueAt.computeIfAbsent(run.id(), _ -> turn) <= now
          && !isAsking) {
        isAsking = true;
        Fleet fleet =
            catalog.current(); // Refutations make the question costlier, and matter only once old
        // versions pile up.
        long closed = ageOf(run) < FIRST_AGE_TO_ASK_AGAIN ? Time.NEVER : answers.progress(run);
        askedAtAge.put(run.id(), ageOf(run));
        workers.map(
            List.of(new RunPlanner(genesis)),
            planner ->
                LongStream.of(closed, Time.NEVER)
                    .distinct()
                    .boxed()
                    .flatMap(time -> planner.probeOfLastWait(run, time, fleet).stream())
                    .findFirst(),
            probes ->
                probes
                    .getFirst()
                    .filter(probe -> answers.progress(run) >= probe.through)
                    .ifPresentOrElse(probe -> ask(run, probe), () -> finish(run)));
      }
    }
    follow();
  }

  /** Later facts refute candidates, so it asks again each time that the run's age has doubled. */
  private boolean isWorthAsking(Deployment run) {
    return run.tenure().until() == Time.FOR_EVER
        || ageOf(run) >= Math.max(FIRST_AGE_TO_ASK_AGAIN, 2 * askedAtAge.getOrDefault(run.id(), 0));
  }

  /** How many versions have followed it. */
  private int ageOf(Deployment run) {
    return catalog.current().programs().getOrDefault(run.name(), run).tenure().version()
        - run.tenure().version();
  }

  private static long lastClock(Deployment run) {
    return run.startPoint().scope().stretches().values().stream()
        .mapToLong(Stretch::through)
        .filter(clock -> clock != Time.FOR_EVER)
        .max()
        .orElse(Time.FOR_EVER);
  }

  private void ask(Deployment run, Probe probe) {
    Change.AddProgram add =
        new Change.AddProgram("", QuestionName.UNDISCLOSED_PROBE, Time.NEVER, false, run.author())
            .with(probe.compiled);
    var request =
        new Questions.Request(
            run.name(),
            add.with(add.options().withLocalWork(run.options().localWork())),
            probe.stages,
            OptionalLong.of(probe.through));
    new Reading(run, probe, questions.open(request, catalog)).next();
  }

  private void finish(Deployment run) {
    isAsking = false;
    dueAt.put(run.id(), host.clock().steadyMillis() + RETRY_MILLIS);
    looking.within(0);
  }

  /** A run may hold candidates from a site that is written off, which no question can read. */
  private void end(Deployment run, long firstRead, long until) {
    Fleet fleet = catalog.current();
    if (!(fleet.programs().get(run.name()) instanceof Deployment program)
        || !program.earlierRuns().contains(run)
        || MissingFacts.ofRun(fleet, run.origin(), firstRead).isPresent()) {
      finish(run);
      return;
    }
    Tenure tenure = run.tenure();
    Timeline timeline = new Timeline(program.history()).ending(tenure.version(), until);
    Tenure ended =
        timeline.periods().stream()
            .map(Timeline.Period::tenure)
            .filter(one -> one.version() == tenure.version())
            .findFirst()
            .orElseThrow();
    List<Deployment> runs =
        program.versionRuns().stream()
            .map(one -> one.equals(run) ? one.withTenure(ended) : one)
            .map(Deployment::forDepots)
            .toList();
    var schedule =
        new Change.Schedule(
            program.id(),
            Deployment.of(runs, timeline.versions(), fleet.revisions().tables().size()));
    LOG.info("version {} of {} has no wait beyond {}", tenure.version(), run.name(), until);
    catalog.propose(
        new Change.ScheduleRuns(Optional.empty(), Optional.empty(), List.of(schedule), List.of()),
        _ -> finish(run));
  }

  /** Reads the answers of one question. */
  private final class Reading {
    private final Deployment run;
    private final Probe probe;
    private final Question question;
    private long until;
    private long progress = Time.NEVER;
    private long progressedAt = host.clock().steadyMillis();

    Reading(Deployment run, Probe probe, Question question) {
      this.run = run;
      this.probe = probe;
      this.question = question;
      until = probe.atLeast;
    }

    void next() {
      question.next(this::take);
    }

    private void take(Question.Batch batch) {
      for (Tally.Answer hour : batch.answers()) {
        until = Math.max(until, Values.number(hour.values(), 0) + LastWaitRules.PERIOD_MILLIS - 1);
      }
      long now = host.clock().steadyMillis();
      if (batch.state() instanceof Question.Running(long through) && through > progress) {
        progress = through;
        progressedAt = now;
      }
      switch (batch.state()) {
        case Question.Running _ when now - progressedAt < STALL_MILLIS -> next();
        case Question.Complete _ ->
            questions.close(question, () -> end(run, probe.compiled.lookBack().earliest(), until));
        default -> questions.close(question, () -> finish(run));
      }
    }
  }
}
