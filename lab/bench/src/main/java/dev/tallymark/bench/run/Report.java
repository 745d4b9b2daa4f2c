package dev.tallymark.bench.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The figures of one run. Latencies and costs are of the measured seconds; verdicts are of all. */
public record Report(
    Settings settings,
    int tallies,
    int shards,
    Ingest ingest,
    Map<String, Outcome> programs,
    Cost depotNodes,
    Cost tallyNodes,
    SortedMap<String, SortedMap<Long, Long>> worstMsBySecond,
    FleetReport fleet) {
  public record Spread(long count, double p50Ms, double p99Ms, double maxMs) {
    String text() {
      return count == 0
          ? "%9s".formatted("none")
          : "%9d %9s %9s %9s".formatted(count, cell(p50Ms), cell(p99Ms), cell(maxMs));
    }

    private static String cell(double millis) {
      return millis * 1000 >= Latency.FOR_EVER
          ? "never"
          : String.format(Locale.ROOT, "%.1f", millis);
    }
  }

  /**
   * @param unpaused the answers that needed no paused depot, nor ever the one with the outage
   * @param pastFloor the others, counted from when their depots could first have closed
   */
  public record Wait(Spread all, Spread unpaused, Spread pastFloor) {}

  public record Verdict(
      long expected, long wrong, long missing, long mislabeled, long repeated, long early) {
    boolean isRight() {
      return wrong + missing + mislabeled + repeated + early == 0;
    }

    Verdict plus(Verdict other) {
      return new Verdict(
          expected + other.expected,
          wrong + other.wrong,
          missing + other.missing,
          mislabeled + other.mislabeled,
          repeated + other.repeated,
          early + other.early);
    }

    Verdict withEarly(long count) {
      return new Verdict(expected, wrong, missing, mislabeled, repeated, count);
    }
  }

  public record Outcome(String coordination, Verdict verdict, Wait waits) {}

  /** {@code unanswered} counts the calls that never got a definite reply. */
  public record Ingest(
      long factsPerSecond,
      long acked,
      long refused,
      long refusedOnTime,
      long retries,
      long unanswered,
      Spread close,
      Spread slowestClose,
      Spread ack,
      Spread ackFromFloor) {}

  public record Share(double total, double median, double max) {
    public static Share of(double[] sorted) {
      return sorted.length == 0
          ? new Share(0, 0, 0)
          : new Share(
              Arrays.stream(sorted).sum(), sorted[sorted.length / 2], sorted[sorted.length - 1]);
    }
  }

  /** Messages, seals and bytes are those sent, a second. */
  public record Cost(
      int processes,
      Share cores,
      Share pssMib,
      long messages,
      long seals,
      long bytes,
      long bytesOffSite) {
    String text() {
      return String.format(
          Locale.ROOT,
          "%d processes, %.2f cores (median %.2f%%, max %.1f%%), %.0f MiB PSS (median %.1f, max %.1f), %d messages/s, %d seals/s, %d bytes/s",
          processes,
          cores.total,
          100 * cores.median,
          100 * cores.max,
          pssMib.total,
          pssMib.median,
          pssMib.max,
          messages,
          seals,
          bytes);
    }
  }

  /** Whether no answer was wrong, and every program ran to the end. */
  public boolean isRight() {
    return answersAreRight() && ingest.unanswered == 0 && fleet.isComplete();
  }

  public boolean answersAreRight() {
    return fleet.analysts().verdict().isRight()
        && programs.values().stream().allMatch(outcome -> outcome.verdict.isRight());
  }

  public String json() {
    return JsonMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .build()
        .writerWithDefaultPrettyPrinter()
        .writeValueAsString(this);
  }

  /** Before the check, these lack the waits of streamed answers and of those that never came. */
  List<String> figures() {
    var lines = new ArrayList<String>();
    lines.add(
        "%d depots, %d tally nodes, %d shards, seed %d, %d facts/s asked and %d acked, for %d s"
            .formatted(
                settings.depots(),
                tallies,
                shards,
                settings.seed(),
                settings.rate() * settings.peak().times(),
                ingest.factsPerSecond,
                settings.seconds()));
    lines.add(
        (settings.wallClock()
                ? "real time"
                : "event time at " + settings.speed() + " times the clock")
            + "; "
            + fleet.census().text());
    fleet.clocks().ifPresent(lines::add);
    lines.add("%-40s%9s %9s %9s %9s".formatted("wait", "answers", "p50 ms", "p99 ms", "max ms"));
    programs.forEach((name, outcome) -> addWait(lines, name, outcome.waits));
    fleet.analysts().waits().forEach((name, wait) -> addWait(lines, name, wait));
    fleet
        .progress()
        .forEach((name, spread) -> lines.add(row("close to progress: " + name, spread)));
    if (ingest.close.count > 0) {
      lines.add(row("close acked", ingest.close));
      lines.add(row("  the slowest of each second", ingest.slowestClose));
    }
    lines.add(row("ack", ingest.ack));
    if (settings.pauses() != Pauses.Mode.NONE) {
      lines.add(row("  from its floor", ingest.ackFromFloor));
    }
    lines.add(
        "facts: %d acked, %d refused as late (%d of them sent on time); %d retries, %d calls unanswered"
            .formatted(
                ingest.acked,
                ingest.refused,
                ingest.refusedOnTime,
                ingest.retries,
                ingest.unanswered));
    lines.add(
        "depots: " + depotNodes.text() + ", " + depotNodes.bytesOffSite + " of them leaving sites");
    lines.add("tally: " + tallyNodes.text());
    lines.addAll(fleet.lines());
    fleet.burst().ifPresent(burst -> burst.text().lines().forEach(lines::add));
    fleet
        .burst()
        .filter(_ -> settings.history().millis() > 0)
        .ifPresent(burst -> lines.add(burst.textPerFact(fleet.census(), Math.min(2, tallies))));
    return lines;
  }

  public String text() {
    List<String> lines = figures();
    programs.forEach(
        (name, outcome) -> {
          if (!outcome.verdict.isRight()) {
            lines.add("WRONG: " + name + " " + outcome.verdict);
          }
        });
    long checked =
        programs.values().stream().mapToLong(outcome -> outcome.verdict.expected).sum()
            + fleet.analysts().verdict().expected;
    lines.add(
        "%d answers checked (%s): %s"
            .formatted(
                checked,
                fleet.sample(),
                isRight()
                    ? "all right"
                    : answersAreRight() ? "none is wrong, but the run is INCOMPLETE" : "FAILED"));
    return String.join("\n", lines);
  }

  static String row(String name, Spread spread) {
    return "%-40s%s".formatted(name, spread.text());
  }

  private void addWait(List<String> lines, String name, Wait wait) {
    lines.add(row(name, wait.all));
    if (wait.pastFloor.count > 0) {
      lines.add(row("  needing no paused depot", wait.unpaused));
      lines.add(row("  the others, from their floor", wait.pastFloor));
    }
  }
}
