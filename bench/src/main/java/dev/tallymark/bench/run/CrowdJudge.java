package dev.tallymark.bench.run;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;

/** Has every analyst's answers checked, and makes the crowd's figures of them. */
final class CrowdJudge {
  private static final int MOST_THREADS = 8;

  /** An intruder that is over sooner is still given this long to be felt. */
  private static final long SHORTEST_INTRUSION = 5 * Timetable.SECOND;

  private record Phases(Waits before, Waits during) {
    void add(Judge.Expected answer) {
      before.add(answer);
      during.add(answer);
    }
  }

  private final Run run;
  private final Timetable timetable;
  private final Analysts analysts;
  private final Waits sealed;
  private final Waits streamed;
  private final long intruding;
  private final long calm;
  private final Phases ofMainJob;
  private final Phases ofCrowd;
  private final SortedMap<String, Report.Verdict> byShape = new TreeMap<>();
  private final LongAdder withAnswers = new LongAdder();

  CrowdJudge(Run run, Analysts analysts) {
    this.run = run;
    this.analysts = analysts;
    timetable = run.timetable();
    sealed = waits(_ -> true);
    streamed = waits(_ -> true);
    intruding = analysts.intruder().map(Analyst::added).orElse(timetable.measuredUntil());
    calm =
        Math.min(
            timetable.measuredUntil(),
            Math.max(intruding + SHORTEST_INTRUSION, endOfIntrusion().orElse(Long.MAX_VALUE)));
    ofMainJob = phases();
    ofCrowd = phases();
  }

  void ofMainJob(Judge.Expected answer) {
    ofMainJob.add(answer);
  }

  CrowdReport check(Judge judge)
      throws SQLException, IOException, InterruptedException, ExecutionException {
    long start = Timetable.now();
    Examiner.prepare(judge);
    var unchecked = new ConcurrentLinkedQueue<>(analysts.everyone());
    analysts.intruder().ifPresent(unchecked::add);
    Callable<Boolean> examining =
        () -> {
          try (var examiner = new Examiner(judge, timetable.through(timetable.lastClose()))) {
            for (Analyst analyst = unchecked.poll(); analyst != null; analyst = unchecked.poll()) {
              check(examiner, analyst);
            }
          }
          return true;
        };
    int threads = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(threads, examining))) {
        done.get();
      }
    }
    return report(Timetable.now() - start);
  }

  private void check(Examiner examiner, Analyst analyst) throws SQLException {
    boolean ordinary = !analysts.intruder().equals(Optional.of(analyst));
    Report.Verdict verdict =
        examiner.check(
            analyst,
            answer -> {
              if (ordinary) {
                (answer.need().isPresent() ? sealed : streamed).add(answer);
                ofCrowd.add(answer);
              }
            });
    withAnswers.add(ordinary && verdict.expected() > 0 ? 1 : 0);
    synchronized (byShape) {
      byShape.merge(analyst.program().shape().name(), verdict, Report.Verdict::plus);
    }
  }

  private CrowdReport report(long checking) {
    var waits = new LinkedHashMap<String, Report.Wait>();
    waits.put("analysts: close to answer", sealed.summary());
    waits.put("analysts: fact to answer", streamed.summary());
    if (analysts.intruder().isPresent()) {
      waits.put("main job, before the intruder", ofMainJob.before.summary());
      waits.put("main job, during it", ofMainJob.during.summary());
      waits.put("analysts, before the intruder", ofCrowd.before.summary());
      waits.put("analysts, during it", ofCrowd.during.summary());
    }
    var live = new Latency();
    analysts.everyone().stream()
        .filter(one -> timetable.measures(one.added()))
        .forEach(one -> live.add(one.live().orElse(one.added() + Latency.FOR_EVER) - one.added()));
    return new CrowdReport(
        analysts.everyone().size(),
        withAnswers.sum(),
        seconds(analysts.deploying()),
        (sealed.summary().all().count() + streamed.summary().all().count())
            / run.settings().seconds(),
        live.spread(),
        waits,
        analysts.intruder().map(this::storyOf),
        analysts.everyone().stream()
            .flatMap(
                one ->
                    one.suspension().map(reason -> one.program().name() + ": " + reason).stream())
            .toList(),
        byShape,
        byShape.values().stream()
            .reduce(new Report.Verdict(0, 0, 0, 0, 0, sealed.early()), Report.Verdict::plus),
        seconds(checking));
  }

  private String storyOf(Analyst intruder) {
    OptionalLong end = endOfIntrusion();
    String fate =
        end.isEmpty()
            ? "was neither suspended nor done by the end"
            : intruder
                    .suspension()
                    .map(reason -> "was suspended (" + reason + ")")
                    .orElse("caught up")
                + " after "
                + seconds(end.getAsLong() - intruding)
                + " s";
    return "%s %s; \"during\" is %s s"
        .formatted(intruder.program().name(), fate, seconds(calm - intruding));
  }

  private OptionalLong endOfIntrusion() {
    boolean backfill = analysts.crowd().intruder().filter(Crowd.Intruder::isBackfill).isPresent();
    return analysts
        .intruder()
        .map(one -> backfill && one.stopped().isEmpty() ? one.live() : one.stopped())
        .orElse(OptionalLong.empty());
  }

  private Phases phases() {
    return new Phases(waits(due -> due < intruding), waits(due -> intruding <= due && due < calm));
  }

  private Waits waits(LongPredicate when) {
    return new Waits(
        timetable,
        run.pauses(),
        run.cluster(),
        run.totals().timeline(),
        when.and(timetable::measures));
  }

  private static double seconds(long micros) {
    return Math.round(micros / 100_000.0) / 10.0;
  }
}
