package dev.tallymark.tally.question;

import dev.tallymark.analyzer.QuestionPlan;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** A deployed {@link Question} as the thread of its {@link Caller} has it. */
public final class RunningQuestion implements QuestionRun {
  private final Caller caller;
  private final Question question;
  private final KeptFacts kept;

  // The plan itself is let go, since it may be large and the question may wait for long.
  private final LookBack lookBack;
  private final StartPoint covered;
  private final List<Relation> outputs;
  private final boolean mayWaitLonger;

  private RunningQuestion(Caller caller, Question question, KeptFacts kept, QuestionPlan plan) {
    this.caller = caller;
    this.question = question;
    this.kept = kept;
    lookBack = plan.compiled().lookBack();
    covered = plan.covered();
    outputs = plan.compiled().plan().outputs();
    mayWaitLonger = plan.compiled().mayWaitLonger();
  }

  /** It ends when the caller goes away, if it has not been closed before. */
  public static RunningQuestion start(
      Caller caller,
      KeptFacts kept,
      String account,
      String source,
      Caller.Accepted plan,
      OptionalLong through,
      AwaitedSites sites) {
    Change.AddProgram change =
        new Change.AddProgram("", source, Time.NEVER, false, caller.author()).with(plan.compiled());
    kept.require(caller.fleet(), plan.compiled().lookBack());
    var request =
        new Questions.Request(
            account,
            change.with(
                change.options().withLocalWork(plan.localWork()).withGeneration(plan.generation())),
            plan.plan().compiled().plan().stages().size(),
            through,
            sites);
    Question question =
        caller.await(
            (node, done) -> {
              Questions questions = node.tally().questions();
              Question opened = questions.open(request, node.catalog());
              node.atEnd().accept(() -> questions.close(opened, () -> {}));
              done.accept(opened);
            });
    return new RunningQuestion(caller, question, kept, plan.plan());
  }

  @Override
  public StartPoint covered() {
    return covered;
  }

  @Override
  public List<Relation> outputs() {
    return outputs;
  }

  @Override
  public boolean mayWaitLonger() {
    return mayWaitLonger;
  }

  @Override
  public Question.Batch next() {
    Question.Batch batch = caller.await((_, done) -> question.next(done));
    if (!(batch.state() instanceof Question.Failed(Question.Cause cause, String reason))) {
      return batch;
    }
    close();
    throw switch (cause) {
      case REFUSED -> {
        kept.require(caller.fleet(), lookBack);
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

  @Override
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

  @Override
  public OptionalLong undefinedResults() {
    return caller.await(
        (node, done) -> node.tally().undefinedResults(question.program().orElseThrow(), done));
  }

  @Override
  public void close() {
    caller.<Boolean>await(
        (node, done) -> node.tally().questions().close(question, () -> done.accept(true)));
  }
}
