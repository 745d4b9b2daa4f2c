package dev.tallymark.tally;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.EarlierFaults;
import dev.tallymark.node.fleet.MissingFacts;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.SwitchedOffSites;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One caller's request to evaluate a program afresh under new ids: to resume it, or to give it
 * another priority. Its runs start again one at a time. A change does nothing if another has come
 * between, so after each it looks at what is left to do.
 *
 * @param catalog proposes the changes in the caller's name
 * @param program as a catalog that has just been confirmed has it
 * @param done is called once
 */
public record RestartRequest(
    Tally tally,
    Catalog catalog,
    Planner planner,
    Deployment program,
    Consumer<RestartOutcome> done) {
  /** Plans a run again, to go on from a progress. */
  public interface Planner {
    /** Calls back on the node's thread, with nothing if the run is to keep its plan and start. */
    void plan(Deployment run, long progress, Consumer<Optional<CompiledProgram>> then);
  }

  /**
   * A program that no twin has stopped is left alone, unless it is to have other quotas, or a
   * resharding cannot move it as it is. So this is safe to repeat.
   */
  public void resume(OptionalInt quotas) {
    int multiple = quotas.orElse(program.quotas());
    orAsANewVersion(
            Optional.empty(), multiple, () -> resumeRuns(Set.of(), multiple, SwitchedOffSites.NONE))
        .resume(multiple);
  }

  public void setPriority(Priority priority, boolean mayMoveCritical) {
    Runnable reply = () -> programNow().map(RestartOutcome.Done::new).ifPresent(done);
    orAsANewVersion(Optional.of(priority), program.quotas(), reply)
        .moveRuns(priority, mayMoveCritical);
  }

  /**
   * A wait for a fact's own deadline reads all facts from any start. Once some are gone, only a new
   * version can go on with it, since that takes the open waits over.
   */
  private RestartRequest orAsANewVersion(Optional<Priority> priority, int quotas, Runnable then) {
    Consumer<RestartOutcome> unlessFactsAreGone =
        outcome -> {
          if (!(outcome instanceof RestartOutcome.FactsMissing gone && gone.later().isEmpty())) {
            done.accept(outcome);
            return;
          }
          Consumer<ReplaceOutcome> end =
              made -> {
                switch (made) {
                  case ReplaceOutcome.Done _ -> then.run();
                  case ReplaceOutcome.CannotStart _, ReplaceOutcome.FarAhead _ ->
                      done.accept(outcome);
                  default -> done.accept(new RestartOutcome.NoNewVersion(made));
                }
              };
          tally.restartAsANewVersion(catalog, program.withQuotas(quotas), priority, end);
        };
    return new RestartRequest(tally, catalog, planner, program, unlessFactsAreGone);
  }

  private void resume(int multiple) {
    tally.usage(
        program,
        usage -> {
          boolean stopped = !usage.stops().isEmpty() || tally.suspended(program).isPresent();
          if (!stopped && multiple == program.quotas() && holdsUpAResharding()) {
            moveAsANewVersion();
            return;
          }
          if (program.versionRuns().stream().anyMatch(tally::countsOtherwise)
              || (stopped && program.resumesAsANewVersion() && !program.isStranded())) {
            beginAgain(multiple);
            return;
          }
          Set<Long> stale =
              program.versionRuns().stream()
                  .filter(_ -> stopped)
                  .map(Deployment::id)
                  .collect(Collectors.toSet());
          List<Deployment> runs = toResume(program, stale, multiple);
          // New quotas must not make a program that answers wait for a depot that is off.
          findSwitchedOff(
              stopped ? List.of() : runs,
              off -> requireFacts(runs, off, () -> resumeRuns(stale, multiple, off)));
        });
  }

  /** Oldest first. */
  private void moveRuns(Priority priority, boolean mayMoveCritical) {
    if (!(toMove(program, priority, mayMoveCritical).orElse(null) instanceof Deployment first)) {
      return;
    }
    List<Deployment> runs =
        program.versionRuns().stream().filter(run -> run.priority() != priority).toList();
    findSwitchedOff(
        uncoveredRuns(priority),
        off -> requireFacts(runs, off, () -> move(first, priority, mayMoveCritical, off)));
  }

  private void move(
      Deployment run, Priority priority, boolean mayMoveCritical, SwitchedOffSites off) {
    restart(
        run,
        off,
        later -> new Change.SetPriority(run.id(), priority, later),
        () ->
            programNow()
                .flatMap(now -> toMove(now, priority, mayMoveCritical))
                .ifPresent(next -> move(next, priority, mayMoveCritical, SwitchedOffSites.NONE)));
  }

  /** If it is empty, the request has ended. */
  private Optional<Deployment> toMove(Deployment now, Priority priority, boolean mayMoveCritical) {
    Optional<Deployment> next = now.firstRunOutside(priority);
    if (!mayMoveCritical
        && (now.priority() == Priority.CRITICAL
            || next.filter(run -> run.priority() == Priority.CRITICAL).isPresent())) {
      done.accept(new RestartOutcome.Critical());
      return Optional.empty();
    }
    if (next.isEmpty()) {
      done.accept(new RestartOutcome.Done(now));
    }
    return next;
  }

  /** The runs for which no other would answer, since they go back to the lane that does so now. */
  private List<Deployment> uncoveredRuns(Priority priority) {
    return program
        .restartable()
        .filter(run -> run.previousRun().filter(old -> old.priority() == priority).isPresent())
        .map(Deployment::currentRun)
        .toList();
  }

  private void findSwitchedOff(List<Deployment> runs, Consumer<SwitchedOffSites> then) {
    if (runs.isEmpty()) {
      then.accept(SwitchedOffSites.NONE);
    } else {
      tally.findSwitchedOff(program, runs, then);
    }
  }

  private boolean holdsUpAResharding() {
    return (!program.canBePlannedAgain()
            || MissingFacts.ofRun(catalog.current(), program).isPresent())
        && tally.runsToMove().stream()
            .anyMatch(
                one -> one.run().id() == program.id() && one.step() == RunToMove.Step.BLOCKED);
  }

  /** The fleet does not do that unasked, since it may leave out rows that rest on expired facts. */
  private void moveAsANewVersion() {
    tally
        .replacements()
        .restart(
            catalog,
            program,
            Optional.of(program.priority()),
            outcome -> {
              if (outcome instanceof ReplaceOutcome.Done) {
                programNow().map(RestartOutcome.Done::new).ifPresent(done);
              } else {
                done.accept(new RestartOutcome.NoNewVersion(outcome));
              }
            });
  }

  /** Some stored plans cannot go on from a progress, so a new version takes their place. */
  private void beginAgain(int multiple) {
    tally
        .replacements()
        .restart(
            catalog,
            program.withQuotas(multiple),
            outcome -> {
              if (outcome instanceof ReplaceOutcome.Done) {
                resumeRuns(Set.of(), multiple, SwitchedOffSites.NONE);
              } else {
                done.accept(new RestartOutcome.NoNewVersion(outcome));
              }
            });
  }

  /** Newest first, until none has an id that was stopped and all have these quotas. */
  private void resumeRuns(Set<Long> stopped, int multiple, SwitchedOffSites off) {
    if (!(programNow().orElse(null) instanceof Deployment now)) {
      return;
    }
    List<Deployment> left = toResume(now, stopped, multiple);
    if (left.isEmpty()) {
      done.accept(new RestartOutcome.Done(now));
      return;
    }
    restart(
        left.getFirst(),
        off,
        later -> new Change.ResumeProgram(left.getFirst().id(), multiple, later),
        () -> resumeRuns(stopped, multiple, SwitchedOffSites.NONE));
  }

  private static List<Deployment> toResume(Deployment program, Set<Long> stopped, int multiple) {
    return program.versionRuns().reversed().stream()
        .filter(run -> stopped.contains(run.id()) || run.quotas() != multiple)
        .toList();
  }

  /** If it is empty, the request has ended. */
  private Optional<Deployment> programNow() {
    Optional<Deployment> now = catalog.current().withOrigin(program.origin()).findFirst();
    if (now.isEmpty()) {
      done.accept(new RestartOutcome.Gone());
    }
    return now;
  }

  /** A refusal of a later run must come before the first has changed. */
  private void requireFacts(List<Deployment> runs, SwitchedOffSites off, Runnable then) {
    if (runs.stream().anyMatch(Deployment::isStranded)) {
      done.accept(new RestartOutcome.Stranded());
    } else if (runs.size() < 2) {
      then.run();
    } else {
      Deployment run = runs.getLast();
      planFromProgress(
          run,
          off,
          later ->
              factsMissing(run, later)
                  .ifPresentOrElse(
                      done, () -> requireFacts(runs.subList(0, runs.size() - 1), off, then)));
    }
  }

  private void restart(
      Deployment run,
      SwitchedOffSites off,
      Function<Optional<CompiledProgram>, Change> change,
      Runnable then) {
    planFromProgress(
        run,
        off,
        later ->
            catalog.propose(
                change.apply(later),
                outcome -> {
                  switch (outcome) {
                    case CHANGED, ALREADY_SO -> then.run();
                    case UNKNOWN -> done.accept(new RestartOutcome.Unknown());
                    case REFUSED ->
                        done.accept(
                            factsMissing(run, later).orElseGet(RestartOutcome.Refused::new));
                  }
                }));
  }

  private Optional<RestartOutcome> factsMissing(Deployment run, Optional<CompiledProgram> later) {
    long firstRead = later.map(it -> it.lookBack().firstRead()).orElse(run.firstRead());
    return MissingFacts.ofRun(catalog.current(), run.origin(), since(run, later), firstRead)
        .map(_ -> new RestartOutcome.FactsMissing(run, later));
  }

  /** Ends the request instead, if the new run would wait for a depot that is off. */
  private void planFromProgress(
      Deployment run, SwitchedOffSites off, Consumer<Optional<CompiledProgram>> then) {
    Consumer<Optional<CompiledProgram>> check =
        later -> {
          List<String> awaited = off.awaitedBy(run, since(run, later));
          if (awaited.isEmpty()) {
            then.accept(later);
          } else {
            done.accept(new RestartOutcome.SwitchedOff(awaited));
          }
        };
    tally.savedProgress(
        run,
        progress -> {
          if (progress <= run.startPoint().start()
              || !run.canBePlannedAgain()
              || tally.countsOtherwise(run)) {
            check.accept(Optional.empty());
          } else if (!EarlierFaults.listsItsTuplesLate(run)) {
            planner.plan(run, progress, check);
          } else {
            tally
                .replacements()
                .findWhetherItOwesTuples(
                    run,
                    progress,
                    owes -> {
                      if (owes) {
                        check.accept(Optional.empty());
                      } else {
                        planner.plan(run, progress, check);
                      }
                    });
          }
        });
  }

  private static long since(Deployment run, Optional<CompiledProgram> later) {
    return later.map(it -> it.lookBack().earliest()).orElse(run.since());
  }
}
