package dev.tallymark.bench.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The analysts' figures.
 *
 * @param programs all that ran, the replaced ones too
 * @param checked how many of them had an answer checked
 * @param answersByShape of live programs, in the measured seconds
 * @param backfill from the PUT of each of the first programs until it was live
 * @param live the same for the programs that were added in the measured seconds
 */
public record CrowdReport(
    int programs,
    long broad,
    long checked,
    double deployedInSeconds,
    long answersPerSecond,
    Map<String, Long> answersByShape,
    Report.Spread backfill,
    Report.Spread live,
    Map<String, Report.Wait> waits,
    Optional<String> intruder,
    Map<String, Report.Verdict> byShape,
    Report.Verdict verdict) {

  List<String> lines() {
    var lines = new ArrayList<String>();
    if (programs > 0) {
      lines.add(
          "analysts: %d programs ran, %d of them broad, with %d answers/s; deployed in %s s; %d had answers checked"
              .formatted(programs, broad, answersPerSecond, deployedInSeconds, checked));
      lines.add(Report.row("from PUT to live: the first programs", backfill));
      lines.add(Report.row("from PUT to live: later ones", live));
    }
    intruder.ifPresent(story -> lines.add("intruder: " + story));
    byShape.forEach(
        (shape, ofShape) -> {
          if (!ofShape.isRight()) {
            lines.add("WRONG: " + shape + " " + ofShape);
          }
        });
    return lines;
  }
}
