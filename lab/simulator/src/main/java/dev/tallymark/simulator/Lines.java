package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.node.Envelope;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** In one range of seeds each site has a line with a rate and a buffer, also after the faults. */
final class Lines {
  static final long FIRST_SEED = 50_000_000;

  /** A twin that starts after the faults may be sent what its last life had. */
  private static final int MOST_COPIES = 2;

  private static final long SLACK_BYTES = 16 << 10;

  /** Shorter messages are requests and replies, whose time on a line is no excuse. */
  private static final int BULK_BYTES = 2 << 10;

  private static final int TWINS = 2;

  private record Way(String depot, boolean isUp) {}

  private record Body(String from, String to, int length, int hash) {}

  private final Map<String, FakeLine.Spec> specs = new HashMap<>();
  private final Set<Body> crossed = new HashSet<>();
  private final Map<Way, Long> neededMillis = new HashMap<>();
  private final boolean on;
  private final Dice dice;
  private final Cluster cluster;
  private final List<Judge> judges;
  private final Consumer<String> tell;
  private final RepeatMeter sinceHealed = new RepeatMeter();

  Lines(long seed, Cluster cluster, List<Judge> judges, Consumer<String> tell) {
    on = isDrawnIn(seed);
    dice = new Dice(new SplittableRandom(seed ^ 0x119E5));
    this.cluster = cluster;
    this.judges = judges;
    this.tell = tell;
  }

  static boolean isDrawnIn(long seed) {
    return seed >= FIRST_SEED && seed < Workload.FIRST_LATE_SEED;
  }

  void connect(DepotRecord depot) {
    if (on) {
      var spec =
          new FakeLine.Spec(
              dice.among(List.of(256, 256, 2_000, 100_000)),
              dice.among(List.of(50, 250, 1_000)),
              dice.among(List.of(0, 20, 40)));
      specs.put(depot.name(), spec);
      tell.accept(depot.name() + " has a line of " + spec);
      cluster
          .world()
          .network()
          .addLine(node -> cluster.depotOf(node).filter(depot::equals).isPresent(), spec);
    }
  }

  void healed() {
    if (on) {
      cluster.world().network().tap(sinceHealed.andThen(_ -> checkRepeats()).andThen(this::weigh));
    }
  }

  /**
   * Tells how long the busiest line has needed from now on for bulk that it had not carried before.
   * No node can be blamed for that time. A repeat earns none, and neither does more bulk than the
   * facts explain.
   */
  LongSupplier stopwatch() {
    var before = new HashMap<>(neededMillis);
    return () ->
        neededMillis.entrySet().stream()
            .mapToLong(way -> way.getValue() - before.getOrDefault(way.getKey(), 0L))
            .max()
            .orElse(0);
  }

  private void weigh(Envelope message) {
    int length = message.body().length;
    Optional<DepotRecord> from = cluster.depotOf(message.from());
    Optional<DepotRecord> to = cluster.depotOf(message.to());
    if (length >= BULK_BYTES
        && !from.equals(to)
        && crossed.add(
            new Body(message.from(), message.to(), length, Arrays.hashCode(message.body())))) {
      var way = new Way(from.or(() -> to).orElseThrow().name(), from.isPresent());
      long rate = requireNonNull(specs.get(way.depot)).bytesASecond();
      long most = 1_000L * mostBulk() / rate;
      long before = neededMillis.getOrDefault(way, 0L);
      neededMillis.put(way, Math.max(before, Math.min(most, before + 1_000L * length / rate)));
    }
  }

  /**
   * Each program may need each long value at two twins, and any depot may have to disclose it. That
   * comes from the workload alone, so a seed with no long values has no more time than one with no
   * lines.
   */
  private long mostBulk() {
    long bytes =
        cluster.depots().values().stream()
            .flatMap(depot -> depot.facts().stream())
            .flatMap(fact -> fact.values().stream())
            .mapToLong(value -> value instanceof String text ? text.length() : 0)
            .filter(length -> length >= BULK_BYTES)
            .sum();
    return bytes * TWINS * judges.size();
  }

  private void checkRepeats() {
    Violation.check(
        sinceHealed.sent() <= MOST_COPIES * sinceHealed.needed() + SLACK_BYTES,
        "a line that loses nothing is not filled with repeats",
        sinceHealed.sent(),
        sinceHealed.needed());
  }
}
