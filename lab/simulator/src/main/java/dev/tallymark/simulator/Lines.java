package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeLine;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** In one range of seeds each site has a line with a rate and a buffer, also after the faults. */
final class Lines {
  static final long FIRST_SEED = 50_000_000;

  /** A twin that starts after the faults may be sent what its last life had. */
  private static final int MOST_COPIES = 2;

  private static final long SLACK_BYTES = 16 << 10;

  private final boolean on;
  private final Dice dice;
  private final Cluster cluster;
  private final Consumer<String> tell;
  private final RepeatMeter sinceHealed = new RepeatMeter();

  Lines(long seed, Cluster cluster, Consumer<String> tell) {
    on = isDrawnIn(seed);
    dice = new Dice(new SplittableRandom(seed ^ 0x119E5));
    this.cluster = cluster;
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
      tell.accept(depot.name() + " has a line of " + spec);
      cluster
          .world()
          .network()
          .addLine(node -> cluster.depotOf(node).filter(depot::equals).isPresent(), spec);
    }
  }

  void healed() {
    if (on) {
      cluster.world().network().tap(sinceHealed.andThen(_ -> checkRepeats()));
    }
  }

  private void checkRepeats() {
    Violation.check(
        sinceHealed.sent() <= MOST_COPIES * sinceHealed.needed() + SLACK_BYTES,
        "a line that loses nothing is not filled with repeats",
        sinceHealed.sent(),
        sinceHealed.needed());
  }
}
