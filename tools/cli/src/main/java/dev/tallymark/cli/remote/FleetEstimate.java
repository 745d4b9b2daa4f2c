package dev.tallymark.cli.remote;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/** The options with which {@code explain} asks a running fleet what a program would cost there. */
public final class FleetEstimate {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  // Shows what a program would cost before it runs. For large programs the estimated state was
  // within a factor of 1.6 of the measured one. It is off because it needs a running fleet, which
  // `explain` otherwise does not. Turn it on before deploying a program that may keep much. See
  // journal/estimates-come-from-sampled-logs-and-refuse-cautiously.md.
  @Option(
      names = "--estimate",
      description = "Also asks the fleet for the program's memory, growth and backfill time.")
  private boolean wanted;

  @Option(
      names = "--start",
      paramLabel = "T",
      description = "The start to estimate for, as for deploy.")
  private @Nullable String start;

  @ArgGroup(validate = false, heading = "%nFinding the fleet, for --estimate:%n")
  private Whereabouts whereabouts = new Whereabouts();

  public boolean isWanted() {
    return wanted;
  }

  /** The exception's message is for the person who asked. */
  public JsonNode fetch(String source) throws IOException, InterruptedException {
    try {
      String query = start == null ? "" : "?start=" + Times.asSent(start);
      return whereabouts
          .find(TIMEOUT, (_, _) -> {})
          .asAnalyst()
          .call("POST", "/v1/drafts/estimate" + query, source);
    } catch (IOException e) {
      throw new IOException(Failure.ofCall(e).getMessage(), e);
    } catch (Failure | TypeConversionException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  public static List<String> describe(JsonNode estimate) {
    var lines = new ArrayList<String>();
    lines.add(
        "Estimate, from the traffic of %s depots".formatted(estimate.path("depots_reporting")));
    DeployCommand.reads(estimate).forEach(stream -> lines.add("  reads     " + stream));
    lines.add(
        "  backfill  %s facts, in about %d s"
            .formatted(
                Table.number(estimate.path("backfill_facts").asLong()),
                Math.ceilDiv(estimate.path("backfill_ms").asLong(), 1000)));
    lines.add(
        "  memory    %s of its own, %s shared with other programs, %s at the busiest depot"
            .formatted(
                size(estimate, "memory_bytes"),
                size(estimate, "shared_bytes"),
                size(estimate, "depot_bytes")));
    lines.add("  growth    %s a day".formatted(size(estimate, "growth_bytes_per_day")));
    DeployCommand.placement(estimate).ifPresent(line -> lines.add("  " + line));
    estimate.path("advice").stringValueOpt().ifPresent(advice -> lines.add("  " + advice));
    return lines;
  }

  private static String size(JsonNode estimate, String member) {
    return String.format(Locale.ROOT, "%,.1f MiB", estimate.path(member).asDouble() / (1 << 20));
  }
}
