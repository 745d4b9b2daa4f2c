package dev.tallymark.tally.twin;

import static java.util.stream.Collectors.joining;

import dev.tallymark.node.Clock;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While programs are behind, logs where the twin's thread spends its time, and for how long each
 * {@link Brake} holds the programs that are furthest behind.
 */
final class BrakeLog {
  /** What the twin's thread does. {@code BETWEEN} turns it takes messages, saves, or idles. */
  enum Part {
    BETWEEN,
    INTAKE,
    CUTS,
    PROGRAMS,
    UPKEEP,
    SENDING,
    STATING
  }

  private static final Logger LOG = LoggerFactory.getLogger(BrakeLog.class);

  private static final long PERIOD_MILLIS = 10_000;
  private static final int MOST_WATCHED = 4;

  /** A program counts as behind once it is this far from the depots' latest closes. */
  private static final long BEHIND_MILLIS = 60_000;

  private static final double MILLIS_AN_HOUR = 3_600_000;

  private final class Watch {
    final long program;
    final long busyMillis;
    final long work;
    final Map<Brake, Long> millis = new EnumMap<>(Brake.class);
    Brake brake;

    Watch(Evaluation evaluation) {
      program = evaluation.id();
      busyMillis = evaluation.busyMillis();
      work = evaluation.guard().work();
      brake = brakeOf.apply(evaluation);
    }
  }

  private final Clock clock;
  private final LaneShard place;
  private final Evaluations evaluations;
  private final Function<Evaluation, Brake> brakeOf;
  private final Map<Part, Long> parts = new EnumMap<>(Part.class);
  private List<Watch> watches = List.of();
  private int behind;
  private long turns;
  private long periodBeganAt;
  private long partBeganAt;
  private long sampledAt;

  BrakeLog(
      Clock clock, LaneShard place, Evaluations evaluations, Function<Evaluation, Brake> brakeOf) {
    this.clock = clock;
    this.place = place;
    this.evaluations = evaluations;
    this.brakeOf = brakeOf;
    periodBeganAt = clock.steadyMillis();
  }

  /** The thread has been busy with this since the last call. */
  void ended(Part part) {
    if (!watches.isEmpty()) {
      long now = clock.steadyMillis();
      parts.merge(part, now - partBeganAt, Long::sum);
      partBeganAt = now;
      turns += part == Part.BETWEEN ? 1 : 0;
      sample(now);
    }
  }

  /** To be called now and then, between turns. */
  void logIfDue() {
    long now = clock.steadyMillis();
    if (now < periodBeganAt + PERIOD_MILLIS) {
      return;
    }
    if (!watches.isEmpty()) {
      parts.merge(Part.BETWEEN, now - partBeganAt, Long::sum);
      sample(now);
      LOG.info(
          "{} has {} programs behind. Its thread took {} turns in {} ms: {}",
          name(),
          behind,
          turns,
          now - periodBeganAt,
          listed(parts));
      watches.forEach(watch -> evaluations.get(watch.program).ifPresent(one -> log(watch, one)));
    }
    List<Evaluation> late =
        evaluations.all().stream()
            .filter(one -> progressOf(one) < Math.max(presentOf(one), 0) - BEHIND_MILLIS)
            .sorted(
                Comparator.comparingLong(this::progressOf)
                    .thenComparingLong(one -> -one.guard().work()))
            .toList();
    behind = late.size();
    watches = late.stream().limit(MOST_WATCHED).map(Watch::new).toList();
    parts.clear();
    turns = 0;
    periodBeganAt = now;
    partBeganAt = now;
    sampledAt = now;
  }

  private void sample(long now) {
    for (Watch watch : watches) {
      watch.millis.merge(watch.brake, now - sampledAt, Long::sum);
      evaluations.get(watch.program).ifPresent(one -> watch.brake = brakeOf.apply(one));
    }
    sampledAt = now;
  }

  private void log(Watch watch, Evaluation one) {
    long busy = one.busyMillis() - watch.busyMillis;
    watch.millis.computeIfPresent(Brake.THREAD, (_, millis) -> Math.max(0, millis - busy));
    StageCuts finished = evaluations.finished(one.id());
    LOG.info(
        "{}: {} worked for {} ms and {} steps, and waited for: {}. Hours behind: depots {}, stages"
            + " {}, window {}. It keeps {} MiB, and {} tuples wait",
        name(),
        one.program().name(),
        busy,
        one.guard().work() - watch.work,
        listed(watch.millis),
        hoursBehind(one, evaluations.inputOf(one.id()), 1),
        IntStream.rangeClosed(1, one.gauge().lastStage())
            .mapToObj(stage -> hoursBehind(one, finished, stage))
            .collect(joining(" ")),
        one.readWindow().isLimited() ? hoursBehind(one, one.readWindow().ceiling()) : "open",
        one.weighedBytes() >> 20,
        one.queuedTuples());
  }

  private long progressOf(Evaluation one) {
    return one.gauge().read(evaluations.finished(one.id()));
  }

  private long presentOf(Evaluation one) {
    return evaluations.usualInput().at(1) instanceof Cut cut ? one.gauge().under(cut) : Time.NEVER;
  }

  private String hoursBehind(Evaluation one, StageCuts cuts, int stage) {
    return hoursBehind(
        one, cuts.at(stage) instanceof Cut cut ? one.gauge().under(cut) : Time.NEVER);
  }

  private String hoursBehind(Evaluation one, long time) {
    return time <= Time.NEVER / 2 || presentOf(one) == Time.NEVER
        ? "all"
        : String.format(Locale.ROOT, "%.2f", ((double) presentOf(one) - time) / MILLIS_AN_HOUR);
  }

  private String name() {
    return "shard %d (%s)".formatted(place.shard(), lowerCase(place.lane().priority()));
  }

  private static String listed(Map<? extends Enum<?>, Long> millis) {
    return millis.entrySet().stream()
        .filter(one -> one.getValue() > 0)
        .map(one -> lowerCase(one.getKey()) + " " + one.getValue())
        .collect(joining(", "));
  }

  private static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
