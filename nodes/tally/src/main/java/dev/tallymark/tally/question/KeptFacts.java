package dev.tallymark.tally.question;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.PurgedRead;
import java.util.Optional;

/** Refuses a question that would take expired or written-off facts for absent (I8). */
public enum KeptFacts {
  OF_EVERY_SITE,

  /**
   * For a caller who has given a {@code since}. One that the planner has worked out is no consent.
   * And for a probe, which explains answers that have been given, and names the lost sites.
   */
  WITHOUT_LOST_SITES;

  void require(Fleet fleet, LookBack lookBack) {
    long firstRead = lookBack.earliest();
    Optional<MissingFacts> missing =
        this == OF_EVERY_SITE
            ? MissingFacts.ofNewProgram(fleet, firstRead, StartPoint.BEGINNING)
            : MissingFacts.ofRun(fleet, fleet.version() + 1, firstRead);
    if (missing.isPresent()) {
      throw new QuestionFailed(
          missing.get().areWrittenOff() ? QuestionFailed.Kind.REFUSED : QuestionFailed.Kind.EXPIRED,
          "Facts %s, and this question reads %s.%s"
              .formatted(
                  missing.get().describe(),
                  MissingFacts.describeRead(firstRead),
                  missing.get().areWrittenOff() ? " " + MissingFacts.ADVICE_ON_WRITE_OFF : ""));
    }
    if (PurgedRead.of(fleet, lookBack.firstRead()).orElse(null) instanceof PurgedRead read) {
      throw new QuestionFailed(
          QuestionFailed.Kind.EXPIRED, "This question " + read.describe() + ".");
    }
    if (fleet.revisions().hasDroppedAny(lookBack.startPoint().scope().allTables())) {
      throw new QuestionFailed(
          QuestionFailed.Kind.EXPIRED,
          "A table that this question reads has expired with the facts of its time.");
    }
  }
}
