package dev.tallymark.tally.question;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Time;
import java.util.Optional;

/** Refuses a question that would take expired or written-off facts for absent (I8). */
final class KeptFacts {
  private KeptFacts() {}

  static void require(Fleet fleet, String account, LookBack lookBack) {
    long firstRead = lookBack.earliest();
    // A probe explains answers that have been given, and its reply names the lost sites.
    Optional<MissingFacts> missing =
        account.equals(QuestionName.ASK)
            ? MissingFacts.ofNewProgram(fleet, firstRead, lookBack.startPoint())
            : MissingFacts.ofRun(fleet, fleet.version() + 1, firstRead);
    if (missing.isPresent()) {
      throw new QuestionFailed(
          missing.get().areWrittenOff() ? QuestionFailed.Kind.REFUSED : QuestionFailed.Kind.EXPIRED,
          "Facts %s, and this question reads %s.%s"
              .formatted(
                  missing.get().describe(),
                  firstRead == Time.NEVER ? "all facts" : "those from " + firstRead,
                  missing.get().areWrittenOff() ? " " + MissingFacts.ADVICE_ON_WRITE_OFF : ""));
    }
    if (fleet.revisions().hasDroppedAny(lookBack.startPoint().scope().allTables())) {
      throw new QuestionFailed(
          QuestionFailed.Kind.EXPIRED,
          "A table that this question reads has expired with the facts of its time.");
    }
  }
}
