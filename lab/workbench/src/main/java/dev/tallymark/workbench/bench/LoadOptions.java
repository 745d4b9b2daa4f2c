package dev.tallymark.workbench.bench;

import java.nio.file.Path;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that {@code bench} and {@code chaos} have in common: which traffic, and which fleet.
 */
final class LoadOptions {
  @Option(
      names = "--seed",
      description = "Chooses the traffic and any faults (default: a new one).")
  @Nullable Long seed;

  @Option(
      names = "--speed",
      description =
          "How much faster than the clock event time runs (default: 1 for bench, and 3600 for chaos, where a day takes 24 s).")
  private @Nullable Long speed;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description =
          "The cluster.json of a fleet that has no other use, in place of starting one. See --write-statics.")
  @Nullable Path existing;

  @Option(
      names = "--write-statics",
      paramLabel = "DIR",
      description =
          "Only writes the static data and schema.dl of this --seed, --depots and --programs, to found a fleet with.")
  @Nullable Path statics;

  long speedOr(long usual) {
    return speed == null ? usual : speed;
  }

  long seedOrNew() {
    return seed == null ? new Random().nextInt(1_000_000) : seed;
  }
}
