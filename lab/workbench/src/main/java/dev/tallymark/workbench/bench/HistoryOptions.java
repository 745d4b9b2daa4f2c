package dev.tallymark.workbench.bench;

import dev.tallymark.bench.run.History;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} for the history that fills the windows. */
final class HistoryOptions {
  private static final long HOUR = 3_600_000;
  private static final int USUAL_HOURS = 50;

  @Option(
      names = "--history",
      paramLabel = "HOURS",
      description = "How much traffic is loaded first (default: 50, or none with --speed above 1).")
  private @Nullable Integer hours;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "In place of --history: when the history begins, such as 2027-01-02T22:00:00Z. All commands on one --cluster must agree on it.")
  private @Nullable Instant from;

  @Option(
      names = "--only-load",
      paramLabel = "HOST",
      description =
          "Only loads the history of the --cluster's depots whose first member is on this host.")
  @Nullable String host;

  @Option(
      names = "--backfill",
      paramLabel = "HOURS",
      description = "Starts the answers of the --programs this long ago, and not now.")
  private int backfill;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description =
          "Checks one journey, route and depot in N (default: as many as have some nine million facts).")
  private int oneIn;

  History history(boolean wallClock, boolean existingFleet) {
    if ((hours != null && hours < 0) || backfill < 0 || oneIn < 0) {
      throw new IllegalArgumentException("--history, --backfill and --sample must not be negative");
    }
    if (host != null && !existingFleet) {
      throw new IllegalArgumentException("--only-load needs a --cluster");
    }
    if (from != null ? !wallClock || hours != null : wallClock && existingFleet) {
      throw new IllegalArgumentException(
          "A --cluster in real time needs --from, which goes with neither --speed nor --history");
    }
    long now = System.currentTimeMillis();
    long millis =
        from != null
            ? now - from.toEpochMilli()
            : HOUR * Objects.requireNonNullElse(hours, wallClock ? USUAL_HOURS : 0);
    return new History(wallClock ? now - millis : 0, millis, backfill * HOUR, oneIn);
  }
}
