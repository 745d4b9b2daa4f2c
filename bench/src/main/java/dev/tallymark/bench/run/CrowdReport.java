package dev.tallymark.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The analysts' figures.
 *
 * @param programs all that ran, the replaced ones too
 * @param live from sending a PUT in the measured seconds to the first progress that is current
 * @param suspended the programs, other than an intruder, that were suspended, with the reasons
 */
public record CrowdReport(
    int programs,
    long withAnswers,
    double deployedInSeconds,
    long answersPerSecond,
    Report.Spread live,
    Map<String, Report.Wait> waits,
    Optional<String> intruder,
    List<String> suspended,
    Map<String, Report.Verdict> byShape,
    Report.Verdict verdict,
    double checkedInSeconds) {
  private static final int SUSPENSIONS_SHOWN = 5;

  List<String> lines() {
    var lines = new ArrayList<String>();
    lines.add(
        "analysts: %d programs ran, %d had answers, %d answers/s; deployed in %s s, checked in %s s"
            .formatted(
                programs, withAnswers, answersPerSecond, deployedInSeconds, checkedInSeconds));
    lines.add("%-40s%s".formatted("from PUT to live", live.text()));
    intruder.ifPresent(story -> lines.add("intruder: " + story));
    if (!suspended.isEmpty()) {
      lines.add("SUSPENDED: " + suspended.size() + " programs");
      suspended.stream().limit(SUSPENSIONS_SHOWN).forEach(reason -> lines.add("  " + reason));
    }
    byShape.forEach(
        (shape, ofShape) -> {
          if (!ofShape.isRight()) {
            lines.add("WRONG: " + shape + " " + ofShape);
          }
        });
    return lines;
  }
}
