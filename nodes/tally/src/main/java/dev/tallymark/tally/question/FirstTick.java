package dev.tallymark.tally.question;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.twin.TicksFrom1970;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Where a question begins, if its caller has not said. One that would answer from 1970 on, with no
 * facts, begins at the first fact. Any other gives all its answers.
 */
final class FirstTick {
  private static final int POLLS = 3;

  private FirstTick() {}

  /** {@code tables} gives the first rows of each static relation. */
  static StartPoint startOf(
      Caller caller,
      Source source,
      Analysis question,
      Function<String, List<byte[]>> tables,
      long through) {
    if (through < TicksFrom1970.REAL_TIMES_FROM
        || !hasTick(question)
        || lacksFacts(caller.fleet())) {
      return StartPoint.BEGINNING;
    }
    Predicate<Predicate<FactlessRun>> in1970 =
        test ->
            caller.compute(
                source, () -> Result.of(test.test(new FactlessRun(question, tables)), List.of()));
    if (!in1970.test(FactlessRun::ticksGiveAnswers)) {
      return StartPoint.BEGINNING;
    }
    StartPoint start = atFirstFact(caller, question, through);
    if (!start.equals(StartPoint.BEGINNING)
        && in1970.test(run -> run.mayHaveDatedRowsBy(start.start()))) {
      throw new QuestionFailed(
          QuestionFailed.Kind.REFUSED,
          "Some of its rows tick from 1970, and others may begin at a date before the first fact, which is after %d. Give a `start`, or bound every tick in the rules."
              .formatted(start.start()));
    }
    return start;
  }

  private static StartPoint atFirstFact(Caller caller, Analysis question, long through) {
    for (int poll = 1; ; poll++) {
      DepotLogs logs = caller.await((node, done) -> node.tally().questions().pollOldest(done));
      long first = through;
      for (LogEnd end : logs.ends().values()) {
        // A question that waits for closes may be given earlier facts meanwhile.
        long closed = Ask.streamsOf(question).stream().mapToLong(end::closeOf).min().orElse(first);
        first = Math.min(first, Math.min(closed, end.oldest().orElse(Time.FOR_EVER) - 1));
      }
      if (first < TicksFrom1970.REAL_TIMES_FROM || lacksFacts(caller.fleet())) {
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
