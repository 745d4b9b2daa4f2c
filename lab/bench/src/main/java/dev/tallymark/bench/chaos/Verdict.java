package dev.tallymark.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the {@link Checker} found.
 *
 * @param sizes how much there was to check
 * @param stalls the longest times for which the main job made no progress
 */
public record Verdict(Map<String, Long> sizes, List<String> stalls, List<Breach> breaches) {
  /** {@code examples} are the first few cases. */
  public record Breach(Check check, String where, long cases, List<String> examples) {}

  public boolean promisesKept() {
    return breaches.isEmpty();
  }

  public String text() {
    var lines = new ArrayList<String>();
    lines.add(
        "Checked: "
            + sizes.entrySet().stream()
                .map(size -> String.format(Locale.ROOT, "%,d %s", size.getValue(), size.getKey()))
                .collect(Collectors.joining(", ")));
    lines.add("Longest stalls of the main job: " + String.join(", ", stalls));
    for (Check check : Check.values()) {
      List<Breach> own = breaches.stream().filter(breach -> breach.check == check).toList();
      lines.add(
          "  %-7s %-10s %s"
              .formatted(
                  own.isEmpty() ? "kept" : "BROKEN",
                  check.promise == 0 ? "liveness" : "promise " + check.promise,
                  check.claim));
      own.forEach(
          breach ->
              lines.add(
                  "          %d in %s, such as %s"
                      .formatted(breach.cases, breach.where, String.join("; ", breach.examples))));
    }
    lines.add(
        promisesKept() ? "Nothing was lost, wrong, early or stuck." : "A PROMISE WAS BROKEN.");
    return String.join("\n", lines);
  }
}
