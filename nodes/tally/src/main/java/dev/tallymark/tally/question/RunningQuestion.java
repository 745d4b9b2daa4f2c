package dev.tallymark.tally.question;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.Optional;
import java.util.OptionalLong;

/** A {@link Question} as the thread of its {@link Caller} has it. */
public final class RunningQuestion {
  private final Caller caller;
  private final Question question;
  private final long firstRead;

  private RunningQuestion(Caller caller, Question question, long firstRead) {
    this.caller = caller;
    this.question = question;
    this.firstRead = firstRead;
  }

  /** It ends when the caller goes away, if it has not been closed before. */
  public static RunningQuestion start(
      Caller caller, String account, String source, Caller.Accepted plan, OptionalLong through) {
    Change.AddProgram change =
        new Change.AddProgram("", source, Time.NEVER, false, caller.author()).with(plan.compiled());
    // A probe explains answers that have been given, and its reply names the lost sites.
    requireNone(
        account.equals(QuestionName.ASK)
            ? MissingFacts.ofNewProgram(caller.fleet(), change)
            : expired(caller, change.since()),
        change.since());
    if (caller.fleet().revisions().hasDroppedAny(change.startPoint().scope().allTables())) {
      throw new QuestionFailed(
          QuestionFailed.Kind.EXPIRED,
          "A table that this question reads has expired with the facts of its time.");
    }
    var request =
        new Questions.Request(
            account,
            change.with(change.options().withLocalWork(plan.localWork())),
            plan.plan().compiled().plan().stages().size(),
            through);
    Question question =
        caller.await(
            (node, done) -> {
              Questions questions = node.tally().questions();
              Question opened = questions.open(request, node.catalog());
              node.atEnd().accept(() -> questions.close(opened, () -> {}));
              done.accept(opened);
            });
    return new RunningQuestion(caller, question, change.since());
  }

  /** Waits about a second at most. Throws {@link QuestionFailed} instead of giving a failure. */
  public Question.Batch next() {
    Question.Batch batch = caller.await((_, done) -> question.next(done));
    if (!(batch.state() instanceof Question.Failed(Question.Cause cause, String reason))) {
      return batch;
    }
    close();
    throw switch (cause) {
      case REFUSED -> {
        requireNone(expired(caller, firstRead), firstRead);
        yield new QuestionFailed(
            QuestionFailed.Kind.REFUSED,
            "The catalog has no room for this question. Delete some programs first.");
      }
      case SUSPENDED ->
          new QuestionFailed(QuestionFailed.Kind.REFUSED, "The question was stopped: " + reason);
      case INTERRUPTED ->
          new QuestionFailed(
              QuestionFailed.Kind.UNAVAILABLE,
              "The question was interrupted: " + reason + ". Ask again.");
    };
  }

  /** Empty until it runs. */
  public Optional<Tally.Usage> usage() {
    return caller.await(
        (node, done) ->
            question
                .program()
                .ifPresentOrElse(
                    program ->
                        node.tally().usage(program, usage -> done.accept(Optional.of(usage))),
                    () -> done.accept(Optional.empty())));
  }

  /** For one that is complete, and not yet closed. Empty if some shard did not say. */
  OptionalLong undefinedResults() {
    return caller.await(
        (node, done) -> node.tally().undefinedResults(question.program().orElseThrow(), done));
  }

  /** Returns once it has left the catalog. */
  public void close() {
    caller.<Boolean>await(
        (node, done) -> node.tally().questions().close(question, () -> done.accept(true)));
  }

  private static Optional<MissingFacts> expired(Caller caller, long firstRead) {
    Fleet fleet = caller.fleet();
    return MissingFacts.ofRun(fleet, fleet.version() + 1, firstRead);
  }

  private static void requireNone(Optional<MissingFacts> missing, long firstRead) {
    if (missing.isPresent()) {
      throw new QuestionFailed(
          missing.get().areWrittenOff() ? QuestionFailed.Kind.REFUSED : QuestionFailed.Kind.EXPIRED,
          "Facts %s, and this question reads %s.%s"
              .formatted(
                  missing.get().describe(),
                  firstRead == Time.NEVER ? "all facts" : "those from " + firstRead,
                  missing.get().areWrittenOff() ? " " + MissingFacts.ADVICE_ON_WRITE_OFF : ""));
    }
  }
}
