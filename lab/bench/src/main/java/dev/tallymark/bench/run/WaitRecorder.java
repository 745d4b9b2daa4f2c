package dev.tallymark.bench.run;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Times answers and progress as they come, by groups of programs. A sealed answer's label says when
 * it was due, so every one is timed. Only the check knows when a streamed answer's last fact was
 * sent, so those are timed on the sample.
 */
final class WaitRecorder implements Analyst.Observer {
  /** An intruder that is over sooner is still given this long to be felt. */
  private static final long SHORTEST_INTRUSION = 5 * Timetable.SECOND;

  private final Run run;
  private final Timetable timetable;
  private final Optional<Crowd.Intruder> intruder;
  private final Map<String, Waits> named = new ConcurrentHashMap<>();
  private final Map<String, Waits> groups = new ConcurrentHashMap<>();
  private final Map<String, Latency> progress = new ConcurrentHashMap<>();
  private final Map<String, Latency> recentProgress = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> answersByShape = new ConcurrentHashMap<>();
  private final LongAdder answers = new LongAdder();
  private volatile long intrusionEnded = Long.MAX_VALUE;

  WaitRecorder(Run run) {
    this.run = run;
    timetable = run.timetable();
    intruder = run.settings().crowd().flatMap(Crowd::intruder);
  }

  @Override
  public void answered(Analyst analyst, Heard answer) {
    answers.increment();
    // A new program first gives answers from the past, which are no part of the steady rate.
    if (analyst.role() == Analyst.Role.CROWD
        && analyst.live().isPresent()
        && timetable.measures(answer.arrival())) {
      answersByShape
          .computeIfAbsent(analyst.program().shape().name(), _ -> new LongAdder())
          .increment();
    }
    if (answer.need().isPresent()) {
      add(
          analyst,
          new Judge.Expected(answer.need(), 0, OptionalLong.of(answer.arrival()), answer.depots()));
    }
  }

  @Override
  public void progressed(Analyst analyst, long from, long through) {
    addProgress(analyst, from, through, Timetable.now() - timetable.offsets().behind("all"));
  }

  /** Takes an answer from the check, unless it was timed when it came. */
  void checked(Analyst analyst, Judge.Expected answer) {
    if (answer.need().isEmpty() || answer.arrival().isEmpty()) {
      add(analyst, answer);
    }
  }

  /** Counts the closes that a program never reached as waiting for ever. */
  void finish(Analyst analyst) {
    if (!analyst.isRemoved()) {
      addProgress(analyst, analyst.promised(), Long.MAX_VALUE, Timetable.now() + Latency.FOR_EVER);
    }
  }

  /** The intruder has been suspended or has caught up. */
  void endIntrusion(long moment) {
    intrusionEnded = moment;
  }

  long answersSoFar() {
    return answers.sum();
  }

  Waits of(Analyst analyst) {
    String name = analyst.program().name();
    return named.computeIfAbsent(
        name,
        _ -> new Waits(run, name.equals(Analysts.MAIN_JOB) ? name : "named", timetable::measures));
  }

  Map<String, Report.Wait> byGroup() {
    return summed(groups, Waits::summary);
  }

  long earlyInCrowd() {
    return groups.values().stream().mapToLong(Waits::early).sum();
  }

  Map<String, Report.Spread> progress() {
    return summed(progress, Latency::spread);
  }

  /** Of the progress that has come since the last call. */
  Map<String, Report.Spread> takeRecentProgress() {
    Map<String, Report.Spread> spreads = summed(recentProgress, Latency::spread);
    recentProgress.clear();
    return spreads;
  }

  Map<String, Long> answersByShape() {
    return summed(answersByShape, LongAdder::sum);
  }

  private void add(Analyst analyst, Judge.Expected answer) {
    long due =
        answer.need().isPresent()
            ? timetable.second(timetable.closeFor(answer.need().getAsLong()))
            : answer.sent();
    if (!isTimed(analyst, due)) {
      return;
    }
    String group = groupAt(analyst, due);
    if (analyst.role() == Analyst.Role.NAMED) {
      of(analyst).add(answer);
    } else {
      String kind = answer.need().isPresent() ? "sealed" : "streamed";
      waits(group + ", " + kind, kind).add(answer);
    }
    intruder.ifPresent(
        plan -> {
          long start = plan.moment(timetable);
          if (due < Math.max(start + SHORTEST_INTRUSION, intrusionEnded)) {
            waits(
                    group + (due < start ? ", before intruder" : ", with intruder"),
                    "beside the intruder")
                .add(answer);
          }
        });
  }

  private void addProgress(Analyst analyst, long from, long through, long arrival) {
    long first =
        Math.max(timetable.closeWithin(from) + 1, timetable.closeDueBy(timetable.measuredFrom()));
    long last = Math.min(timetable.closeWithin(through), timetable.lastClose());
    for (long close = first; close <= last; close++) {
      long due = timetable.second(close);
      if (timetable.measures(due) && isTimed(analyst, due)) {
        progress.computeIfAbsent(groupAt(analyst, due), _ -> new Latency()).add(arrival - due);
        recentProgress.computeIfAbsent(groupOf(analyst), _ -> new Latency()).add(arrival - due);
      }
    }
  }

  /** The wait of a program that comes later counts once it is live. Its start is timed apart. */
  private boolean isTimed(Analyst analyst, long due) {
    boolean first =
        analyst.added()
            < timetable.measuredFrom() - run.settings().warmupSeconds() * Timetable.SECOND;
    return analyst.role() != Analyst.Role.INTRUDER
        && (first || analyst.live().orElse(Long.MAX_VALUE) <= due);
  }

  private Waits waits(String group, String kind) {
    return groups.computeIfAbsent(group, _ -> new Waits(run, kind, timetable::measures));
  }

  private String groupAt(Analyst analyst, long due) {
    return run.settings().peak().isTimedApartAt(due, timetable)
        ? groupOf(analyst) + " at the peak"
        : groupOf(analyst);
  }

  private static String groupOf(Analyst analyst) {
    if (analyst.role() == Analyst.Role.NAMED) {
      return analyst.program().name().equals(Analysts.MAIN_JOB) ? Analysts.MAIN_JOB : "other named";
    }
    return analyst.program().shape().family().isBroad() ? "broad analysts" : "narrow analysts";
  }

  private static <A, B> Map<String, B> summed(Map<String, A> values, Function<A, B> summary) {
    var sorted = new TreeMap<String, B>();
    values.forEach((name, value) -> sorted.put(name, summary.apply(value)));
    return sorted;
  }
}
