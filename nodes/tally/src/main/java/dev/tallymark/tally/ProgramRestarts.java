package dev.tallymark.tally;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EarlierFaults;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.Replacements;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Starts a program again from the progress that the tally nodes have saved, where the fleet needs
 * that and nobody has asked. Callers ask again for as long as the need lasts, and it spaces the
 * attempts, each of which costs a compilation.
 */
final class ProgramRestarts {
  private static final int MAX_UNDER_WAY = 64;
  private static final long FIRST_WAIT_MILLIS = 1_000;
  private static final long LONGEST_WAIT_MILLIS = 600_000;

  private record Retry(long at, long waitMillis) {}

  private interface Restart {
    void from(long progress, Consumer<Catalog.Outcome> done);
  }

  private final Clock clock;
  private final Catalog catalog;
  private final Plans plans;
  private final ProgressPoll poll;
  private final Replacements replacements;
  private final Map<Long, Retry> retries = new HashMap<>();
  private int underWay;

  ProgramRestarts(
      Clock clock, Catalog catalog, Plans plans, ProgressPoll poll, Replacements replacements) {
    this.replacements = replacements;
    this.clock = clock;
    this.catalog = catalog;
    this.plans = plans;
    this.poll = poll;
  }

  void follow(Fleet fleet) {
    if (!retries.isEmpty()) {
      retries.keySet().removeIf(fleet.removed()::test);
    }
  }

  /** For a program whose plan this node cannot run, and that cannot just start again. */
  void replan(Deployment program) {
    if (plans.needsANewVersion(program)) {
      mend(program, () -> {});
      return;
    }
    if (plans.of(program).unusable().isEmpty() && EarlierFaults.hasAChangeUnderWay(program)) {
      mendUnlessPast(program, program.tenure().from(), () -> {});
      return;
    }
    attempt(
        program,
        (progress, done) ->
            plans.compile(
                program,
                progress,
                catalog.current(),
                compiled ->
                    propose(
                        program,
                        compiled,
                        plan -> Optional.of(new Change.ReplanProgram(program.id(), plan)),
                        done)),
        () -> {});
  }

  /**
   * For a program that a twin lacks and cannot copy, and whose first facts are missing. If no node
   * has any of its progress either, it goes on with the first answers that need no lost site.
   */
  void resume(Deployment program) {
    if (!program.canBePlannedAgain()) {
      mend(program, () -> {});
      return;
    }
    Restart restart =
        afresh(
            program,
            compiled ->
                Optional.of(
                    new Change.ResumeProgram(
                        program.id(), program.quotas(), Optional.of(compiled))));
    attempt(
        program,
        (progress, done) -> {
          if (progress <= program.requestedStart().start()
              && MissingFacts.ofRun(catalog.current(), program).orElse(null)
                  instanceof MissingFacts missing
              && missing.areWrittenOff()) {
            findStartBeyond(program, missing.through(), start -> restart.from(start, done));
          } else {
            restart.from(progress, done);
          }
        },
        () -> {});
  }

  private void mend(Deployment run, Runnable whenRefused) {
    mendUnlessPast(run, Time.FOR_EVER, whenRefused);
  }

  private void mendUnlessPast(Deployment run, long time, Runnable whenRefused) {
    attempt(
        run,
        (progress, done) -> {
          if (progress <= time
              && catalog.current().programs().get(run.name()) instanceof Deployment whole
              && !QuestionName.isQuestion(whole.name())
              && whole.runs().anyMatch(one -> one.id() == run.id())) {
            replacements.mend(whole, run, done);
          } else {
            done.accept(Catalog.Outcome.ALREADY_SO);
          }
        },
        whenRefused);
  }

  private void findStartBeyond(Deployment program, long lost, LongConsumer then) {
    StartSearch.Trial trial =
        (start, firstRead) ->
            plans.compile(
                program,
                start,
                catalog.current(),
                compiled ->
                    firstRead.accept(
                        compiled.map(it -> it.lookBack().earliest()).orElse(Time.NEVER)));
    new StartSearch(lost, trial, start -> then.accept(program.startAfter(start).start())).run();
  }

  private Optional<MissingFacts> missingFacts(Deployment program, CompiledProgram plan) {
    return MissingFacts.ofRun(
        catalog.current(),
        program.origin(),
        plan.lookBack().earliest(),
        plan.lookBack().firstRead());
  }

  /** For a program whose run goes on from answers that no node has any more. */
  void goBack(Deployment program, Runnable whenRefused) {
    if (catalog.current().programs().get(program.name()) instanceof Deployment whole
        && whole.origin() == program.origin()
        && whole.tenure().version() > 1) {
      attempt(program, (progress, done) -> replacements.goBack(whole, progress, done), whenRefused);
      return;
    }
    if (program.mayWaitLonger()) {
      mend(program, whenRefused);
      return;
    }
    attempt(
        program,
        afresh(
            program,
            compiled ->
                compiled.lookBack().startPoint().start() < program.resumedFrom()
                    ? Optional.of(
                        new Change.ResumeProgram(
                            program.id(), program.quotas(), Optional.of(compiled)))
                    : Optional.empty()),
        whenRefused);
  }

  private Restart afresh(Deployment program, Function<CompiledProgram, Optional<Change>> toChange) {
    return (progress, done) ->
        plans.compile(
            program,
            progress,
            catalog.current(),
            compiled -> propose(program, compiled, toChange, done));
  }

  private void attempt(Deployment program, Restart restart, Runnable whenRefused) {
    Retry retry = retries.getOrDefault(program.id(), new Retry(Long.MIN_VALUE, FIRST_WAIT_MILLIS));
    if (underWay == MAX_UNDER_WAY || clock.steadyMillis() < retry.at) {
      return;
    }
    underWay++;
    retries.put(program.id(), new Retry(Long.MAX_VALUE, retry.waitMillis));
    Consumer<Catalog.Outcome> finish =
        outcome -> {
          underWay--;
          boolean refused = outcome == Catalog.Outcome.REFUSED;
          long wait =
              refused ? Math.min(2 * retry.waitMillis, LONGEST_WAIT_MILLIS) : retry.waitMillis;
          retries.replace(program.id(), new Retry(clock.steadyMillis() + wait, wait));
          if (refused) {
            whenRefused.run();
          }
        };
    poll.start(program, progress -> restart.from(progress, finish));
  }

  private void propose(
      Deployment program,
      Optional<CompiledProgram> compiled,
      Function<CompiledProgram, Optional<Change>> toChange,
      Consumer<Catalog.Outcome> done) {
    Optional<Change> change = compiled.flatMap(toChange);
    if (change.isEmpty()) {
      done.accept(compiled.isEmpty() ? Catalog.Outcome.REFUSED : Catalog.Outcome.UNKNOWN);
    } else if (missingFacts(program, compiled.get()).isEmpty()) {
      catalog.propose(change.get(), done);
    } else {
      done.accept(Catalog.Outcome.REFUSED);
    }
  }
}
