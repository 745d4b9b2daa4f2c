package dev.tallymark.cli.bench;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.HistoryBench;
import dev.tallymark.bench.run.Loader;
import dev.tallymark.bench.run.Part;
import dev.tallymark.bench.run.Report;
import dev.tallymark.bench.run.Settings;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} for a run on top of a long history. */
final class HistoryOptions {
  @Option(
      names = "--history",
      paramLabel = "HOURS",
      description =
          "First loads what the fleet lacks of this much traffic, and times a backfill of `missing`. --speed 1 is the real density.")
  private int hours;

  @Option(
      names = "--only-load",
      paramLabel = "PART",
      description =
          "Such as 3/24, from 0: only loads the --history of those depots, in step with the other parts' clients.")
  private @Nullable String part;

  @Option(
      names = "--sample",
      description = "With --history, checks the parcels of one bag in this many.")
  private int oneBagIn = 1_000;

  /** The event time at which the run starts. */
  long origin(int depots) {
    if (hours < 0 || oneBagIn < 1 || (hours == 0 && part != null)) {
      throw new IllegalArgumentException(
          "--history and --sample must be positive, and --only-load needs --history");
    }
    part(depots);
    return hours * 3_600_000L;
  }

  /** Gives no report if it only loads. */
  Optional<Report> run(Settings settings, Cluster cluster, Path home, Path records)
      throws Exception {
    long origin;
    try (var loader = new Loader(settings.profile(), cluster, part(settings.depots()))) {
      origin = loader.load(settings.origin());
    }
    return part != null
        ? Optional.empty()
        : Optional.of(
            new HistoryBench(settings.from(origin), cluster, oneBagIn, home, records).run());
  }

  private Part part(int depots) {
    return part == null ? Part.WHOLE : Part.parse(part, depots);
  }
}
