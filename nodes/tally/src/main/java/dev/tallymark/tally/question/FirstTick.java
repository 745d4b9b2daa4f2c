package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Time;

/** Where a question with a {@code tick} begins, if its caller has not said: at the first fact. */
final class FirstTick {
  /** March 1973. A clock that is earlier began in 1970, so its ticks do too. */
  static final long REAL_TIMES_FROM = 100_000_000_000L;

  private static final int POLLS = 3;

  private FirstTick() {}

  static StartPoint startOf(Caller caller, Analysis question, long through) {
    if (through < REAL_TIMES_FROM
        || !hasTick(question)
        || !UndatedTicks.giveEveryAnswer(question)
        || lacksFacts(caller.fleet())) {
      return StartPoint.BEGINNING;
    }
    for (int poll = 1; ; poll++) {
      DepotLogs logs = caller.await((node, done) -> node.tally().questions().pollOldest(done));
      long first = through;
      for (LogEnd end : logs.ends().values()) {
        // A question that waits for closes may be given earlier facts meanwhile.
        long closed = Ask.streamsOf(question).stream().mapToLong(end::closeOf).min().orElse(first);
        first = Math.min(first, Math.min(closed, end.oldest().orElse(Time.FOR_EVER) - 1));
      }
      if (first < REAL_TIMES_FROM || lacksFacts(caller.fleet())) {
        return StartPoint.BEGINNING;
      }
      if (logs.silent().isEmpty()) {
        return StartPoint.at(Math.min(first, logs.closes().horizon()));
      }
      if (poll == POLLS) {
        throw new QuestionFailed(
            QuestionFailed.Kind.UNAVAILABLE,
            "These depots do not reply, and may have the first fact, at which ticks begin: %s. Ask again later, or give a `start`."
                .formatted(String.join(", ", logs.silent())));
      }
    }
  }

  /** The first fact may be among those, and {@link KeptFacts} must see that it is asked for. */
  private static boolean lacksFacts(Fleet fleet) {
    return MissingFacts.ofNewProgram(fleet, Time.NEVER, StartPoint.BEGINNING).isPresent();
  }

  private static boolean hasTick(Analysis question) {
    return question.program().relations().values().stream()
        .anyMatch(relation -> relation.kind() instanceof Relation.Tick);
  }
}
