package dev.tallymark.bench.run;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Has every program's answers checked, and makes the programs' figures of them. */
final class CrowdJudge {
  private static final int MOST_THREADS = 8;
  private static final Report.Verdict NOTHING = new Report.Verdict(0, 0, 0, 0, 0, 0);

  private final Run run;
  private final Timetable timetable;
  private final List<Analyst> everyone;
  private final WaitRecorder waits;
  private final Map<Analyst, Report.Verdict> verdicts = new ConcurrentHashMap<>();

  CrowdJudge(Run run, List<Analyst> everyone, WaitRecorder waits) {
    this.run = run;
    this.everyone = everyone;
    this.waits = waits;
    timetable = run.timetable();
  }

  /** Completes and closes the ledger first. The scanners stopped at the event time {@code end}. */
  void check(Sample sample, Loader.Loaded history, long end)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    System.err.println("the fleet is no longer needed; checking " + sample.text());
    try (Ledger ledger = run.ledger()) {
      run.recordStatics(history.rest());
      sample.writeHistory(ledger, history.until());
    }

    var unchecked = new ConcurrentLinkedQueue<>(everyone);
    unchecked.removeIf(one -> one.terms().isEmpty() || !sample.decidesSomeOf(one.program()));
    long closed = run.settings().wallClock() ? end : timetable.through(timetable.lastClose());
    int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
    try (Judge judge = run.judge();
        var pool = Executors.newFixedThreadPool(threads)) {
      Examiner.prepare(judge);
      Callable<Boolean> examining =
          () -> {
            try (var examiner = new Examiner(judge, closed, end)) {
              for (Analyst next = unchecked.poll(); next != null; next = unchecked.poll()) {
                Analyst analyst = next;
                verdicts.put(
                    analyst, examiner.check(analyst, answer -> waits.checked(analyst, answer)));
              }
            }
            return true;
          };
      for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, examining))) {
        done.get();
      }
    }
  }

  Map<String, Report.Outcome> named() {
    var outcomes = new LinkedHashMap<String, Report.Outcome>();
    for (Analyst analyst : with(Analyst.Role.NAMED)) {
      outcomes.put(
          analyst.program().name(),
          new Report.Outcome(
              analyst.terms().map(Deployer.Terms::coordination).orElse("refused"),
              verdictOf(analyst).withEarly(waits.of(analyst).early()),
              waits.of(analyst).summary()));
    }
    return outcomes;
  }

  Map<String, Optional<Double>> backfills() {
    var times = new LinkedHashMap<String, Optional<Double>>();
    for (Analyst analyst : with(Analyst.Role.NAMED)) {
      times.put(
          analyst.program().name(),
          analyst.live().stream().mapToObj(live -> seconds(live - analyst.added())).findFirst());
    }
    return times;
  }

  /** The named programs come first. */
  List<String> stopped() {
    return Stream.of(Analyst.Role.NAMED, Analyst.Role.CROWD)
        .flatMap(role -> with(role).stream())
        .flatMap(
            one -> one.suspension().map(reason -> one.program().name() + ": " + reason).stream())
        .toList();
  }

  /**
   * {@code first} is how many programs the crowd began with, and {@code deploying} how long it took
   * to add them.
   */
  CrowdReport crowd(int first, long deploying) {
    List<Analyst> crowd = with(Analyst.Role.CROWD);
    var byShape = new TreeMap<String, Report.Verdict>();
    Stream.concat(crowd.stream(), with(Analyst.Role.INTRUDER).stream())
        .forEach(
            one ->
                byShape.merge(one.program().shape().name(), verdictOf(one), Report.Verdict::plus));
    Map<String, Long> answers = waits.answersByShape();
    return new CrowdReport(
        crowd.size(),
        crowd.stream().filter(one -> one.program().shape().family().isBroad()).count(),
        crowd.stream()
            .filter(one -> verdictOf(one).expected() > 0 || !one.heard().isEmpty())
            .count(),
        seconds(deploying),
        answers.values().stream().mapToLong(Long::longValue).sum() / run.settings().seconds(),
        answers,
        untilLive(crowd.stream().limit(first)),
        untilLive(crowd.stream().skip(first).filter(one -> timetable.measures(one.added()))),
        waits.byGroup(),
        with(Analyst.Role.INTRUDER).stream().findFirst().map(CrowdJudge::storyOf),
        byShape,
        byShape.values().stream()
            .reduce(NOTHING.withEarly(waits.earlyInCrowd()), Report.Verdict::plus));
  }

  private List<Analyst> with(Analyst.Role role) {
    return everyone.stream().filter(one -> one.role() == role).toList();
  }

  private Report.Verdict verdictOf(Analyst analyst) {
    return verdicts.getOrDefault(analyst, NOTHING);
  }

  private static Report.Spread untilLive(Stream<Analyst> some) {
    var latency = new Latency();
    some.forEach(
        one -> latency.add(one.live().orElse(one.added() + Latency.FOR_EVER) - one.added()));
    return latency.spread();
  }

  private static String storyOf(Analyst intruder) {
    String name = intruder.program().name();
    if (intruder.stopped().isPresent()) {
      return "%s was suspended after %s s (%s)"
          .formatted(
              name,
              seconds(intruder.stopped().getAsLong() - intruder.added()),
              intruder.suspension().orElseThrow());
    }
    return intruder.live().isPresent()
        ? "%s was live after %s s"
            .formatted(name, seconds(intruder.live().getAsLong() - intruder.added()))
        : name + " was neither suspended nor live by the end";
  }

  private static double seconds(long micros) {
    return Math.round(micros / 100_000.0) / 10.0;
  }
}
