package dev.tallymark.bench.run;

import java.util.List;
import java.util.Locale;

/**
 * The figures of a run on top of a history.
 *
 * @param facts that the depots hold, by their own seals' counts
 * @param backfillSeconds from the PUT of {@code missing} until its subscriber had every answer of
 *     the history
 * @param backfilled whether it was new. If not, that time is only of reading its answers
 * @param missing its waits are of all answers, and its verdict of the sample
 */
public record HistoryReport(
    double hours,
    long facts,
    double bytesPerFactOnEachCopy,
    Footprint footprint,
    boolean backfilled,
    double backfillSeconds,
    long answers,
    int oneBagIn,
    long parcelsSampled,
    Report.Outcome missing) {
  List<String> lines() {
    return List.of(
        String.format(
            Locale.ROOT,
            "history: %.1f hours, %d facts stored, %.1f bytes each on each copy",
            hours,
            facts,
            bytesPerFactOnEachCopy),
        String.format(
            Locale.ROOT,
            "%s %.1f s; %d answers in all",
            backfilled
                ? "the backfill of missing took"
                : "missing was there already, and reading its answers took",
            backfillSeconds,
            answers),
        Footprint.HEADING,
        footprint.text(),
        "checked: %d parcels and containers, those of one bag in %d"
            .formatted(parcelsSampled, oneBagIn));
  }
}
