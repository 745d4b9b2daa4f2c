package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Who is paused when. It follows from the seed and the wall clock alone, so each machine of a fleet
 * can pause its own nodes, and the benchmark still knows every answer's floor.
 */
public final class Pauses {
  public enum Mode {
    NONE,
    /** One node each minute. */
    ONE,
    /** Every depot each minute, its nodes together, and no tally node. */
    DEPOTS,
    /** Every node each minute, each at its own phase. */
    ALL
  }

  private static final long MINUTE = 60 * Timetable.SECOND;
  private static final long LENGTH = 2 * Timetable.SECOND;

  private final Mode mode;
  private final long seed;
  private final Cluster cluster;
  private final Map<String, Long> phases = new HashMap<>();

  public Pauses(Mode mode, long seed, Cluster cluster) {
    this.mode = mode;
    this.seed = seed;
    this.cluster = cluster;
    var random = new SplittableRandom(seed);
    if (mode == Mode.DEPOTS) {
      for (String depot : cluster.depots()) {
        long phase = random.nextLong(MINUTE);
        cluster.site(depot).forEach(node -> phases.put(node.name(), phase));
      }
    }
    cluster.nodes().forEach(node -> phases.putIfAbsent(node.name(), random.nextLong(MINUTE)));
  }

  /** The first moment, from this one on, at which none of the nodes is paused. */
  public long allAwake(List<Cluster.Node> nodes, long moment) {
    for (Cluster.Node node : mode == Mode.NONE ? List.<Cluster.Node>of() : nodes) {
      long began = moment - Math.floorMod(moment - phaseOf(node), MINUTE);
      if (moment < began + LENGTH && happens(node, began)) {
        return allAwake(nodes, began + LENGTH);
      }
    }
    return moment;
  }

  /** Pauses the nodes that are on this machine, and returns when all are awake again. */
  public void carryOut(int seconds) {
    long from = Timetable.now();
    long until = from + seconds * Timetable.SECOND;
    try (ScheduledExecutorService timer = Executors.newScheduledThreadPool(2)) {
      for (Cluster.Node node : cluster.nodes()) {
        for (long at = from + Math.floorMod(phaseOf(node) - from, MINUTE);
            at < until;
            at += MINUTE) {
          if (node.pidFile().isPresent() && happens(node, at)) {
            timer.schedule(
                () -> Signal.STOP.send(node), at - Timetable.now(), TimeUnit.MICROSECONDS);
            timer.schedule(
                () -> Signal.CONTINUE.send(node),
                at + LENGTH - Timetable.now(),
                TimeUnit.MICROSECONDS);
          }
        }
      }
    }
  }

  private long phaseOf(Cluster.Node node) {
    return requireNonNull(phases.get(node.name()));
  }

  private boolean happens(Cluster.Node node, long began) {
    return switch (mode) {
      case NONE -> false;
      case DEPOTS -> node.depot().isPresent();
      case ALL -> true;
      case ONE ->
          cluster
              .nodes()
              .get(new SplittableRandom(seed + began / MINUTE).nextInt(cluster.nodes().size()))
              .equals(node);
    };
  }
}
