package dev.tallymark.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What a run says about the fleet, beside the waits for its named programs.
 *
 * @param clocks how the depots' clocks differed, if they closed by them
 * @param backfillSeconds for each named program, from its PUT until it was live, if it ever was
 * @param progress from each measured close to the {@code progress} that covers it, at each program.
 *     Unlike the waits for answers, this counts a program that has stopped answering
 * @param stopped the programs, other than an intruder, that were refused or suspended, with reasons
 * @param behind the others that had not reached the last close two minutes after it
 * @param closeSteps where the wait for a close went, if the depots closed by their clocks
 * @param hubNodes empty where depots have no processes of their own
 * @param clientCores of the benchmark itself, which makes the traffic and is all scanners and
 *     subscribers
 * @param sample which answers were checked
 */
public record FleetReport(
    Census census,
    Optional<String> clocks,
    Map<String, Optional<Double>> backfillSeconds,
    Optional<BurstReport> burst,
    Map<String, Report.Spread> progress,
    List<String> stopped,
    List<String> behind,
    CrowdReport analysts,
    Optional<Report.Cost> hubNodes,
    double clientCores,
    Footprint footprint,
    List<Footprint> growth,
    Optional<Recovery> recovery,
    List<CloseSteps.Row> closeSteps,
    String sample) {
  private static final int SHOWN = 8;

  boolean isComplete() {
    return stopped.isEmpty() && behind.isEmpty();
  }

  List<String> lines() {
    var lines = new ArrayList<String>();
    lines.addAll(CloseSteps.lines(closeSteps));
    hubNodes.ifPresent(hub -> lines.add("the hub, among the depots: " + hub.text()));
    lines.add(String.format(Locale.ROOT, "clients: %.2f cores", clientCores));
    recovery.ifPresent(outage -> lines.add(outage.text()));
    lines.add(Footprint.HEADING);
    growth.forEach(earlier -> lines.add(earlier.text()));
    lines.add(footprint.text());
    lines.add(
        "backfill, from PUT to live: "
            + backfillSeconds.entrySet().stream()
                .map(
                    one ->
                        one.getKey()
                            + " "
                            + one.getValue().map(took -> took + " s").orElse("NEVER"))
                .collect(Collectors.joining(", ")));
    lines.addAll(analysts.lines());
    lines.add(
        (stopped.isEmpty() ? "suspended or refused: " : "SUSPENDED OR REFUSED: ")
            + stopped.size()
            + " programs");
    stopped.stream().limit(SHOWN).forEach(reason -> lines.add("  " + reason));
    if (!behind.isEmpty()) {
      lines.add("BEHIND AT THE END: " + behind.size() + " programs");
      behind.stream().limit(SHOWN).forEach(name -> lines.add("  " + name));
    }
    return lines;
  }
}
