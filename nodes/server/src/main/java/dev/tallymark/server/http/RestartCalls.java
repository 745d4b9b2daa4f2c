package dev.tallymark.server.http;

import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramQuota;
import dev.tallymark.seal.Time;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.replace.SwitchedOffSites;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Evaluating a program afresh under a new id: to resume it, or to move it to another lane. */
record RestartCalls(Supervisor<Tally> supervisor, ProgramCalls programs) {
  private static final Pattern MULTIPLE = Pattern.compile("0|[1-9]\\d{0,3}");

  private static final String ADVICE_ON_EXPIRY =
      "Add it again with a later `start`, or with a `since`, instead.";

  /** A program that no twin has stopped is left alone, so the call is safe to repeat. */
  void resume(Exchange exchange) {
    // Lets a program that was suspended for its quotas use more. It is off because the quotas
    // protect the other programs from a runaway. Turn it on for a program that is costly and right
    // (docs/runbook.md). The gain was not measured. The quotas are in
    // journal/a-runaway-is-known-by-proportion.md.
    Optional<Integer> quotas = exchange.query("quotas").map(RestartCalls::multiple);
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    ProgramCalls.findConfirmed(
        session,
        program -> {
          ProgramCalls.requireAuthor(exchange, program);
          session.<Tally.Usage>await(
              (machines, done) -> machines.role().usage(program, done),
              usage -> {
                boolean stopped =
                    !usage.stops().isEmpty()
                        || ProgramCalls.summary(session, program).has("suspended");
                if (stopped && program.resumesAsANewVersion() && !program.isStranded()) {
                  beginAgain(session, program, quotas.orElse(program.quotas()));
                  return;
                }
                Set<Long> stale =
                    program.versionRuns().stream()
                        .filter(_ -> stopped)
                        .map(Deployment::id)
                        .collect(Collectors.toSet());
                int multiple = quotas.orElse(program.quotas());
                List<Deployment> runs = toResume(program, stale, multiple);
                Consumer<SwitchedOffSites> resume =
                    off -> {
                      ObjLongConsumer<Deployment> check =
                          (run, since) -> PriorityCalls.requireNoneOff(off.awaitedBy(run, since));
                      requireFacts(
                          session,
                          runs,
                          check,
                          ADVICE_ON_EXPIRY,
                          () -> resumeRuns(session, program, stale, multiple, check));
                    };
                // New quotas must not make a program that answers wait for a depot that is off.
                if (stopped || runs.isEmpty()) {
                  resume.accept(SwitchedOffSites.NONE);
                } else {
                  session.<SwitchedOffSites>await(
                      (machines, done) -> machines.role().findSwitchedOff(program, runs, done),
                      resume::accept);
                }
              });
        });
  }

  /** Some stored plans cannot go on from a progress, so a new version takes their place. */
  private void beginAgain(Session<Tally> session, Deployment program, int multiple) {
    session.<ReplaceOutcome>await(
        (machines, done) ->
            machines.role().replacements().restart(machines.catalog(), program, done),
        outcome -> {
          var _ = ReplaceProblems.requireDone(session.exchange(), outcome, "start");
          resumeRuns(session, program, Set.of(), multiple, (_, _) -> {});
        });
  }

  /**
   * Restarts one run after another, newest first, until none has an id that was stopped and all
   * have these quotas. A change does nothing if another has come between, so only the result
   * counts.
   */
  private void resumeRuns(
      Session<Tally> session,
      Deployment asked,
      Set<Long> stopped,
      int multiple,
      ObjLongConsumer<Deployment> check) {
    if (!(ProgramCalls.programs(session).get(asked.name()) instanceof Deployment now)
        || now.origin() != asked.origin()) {
      throw new Problem(404, "Somebody has just removed the program.");
    }
    Optional<Deployment> next = toResume(now, stopped, multiple).stream().findFirst();
    if (next.isEmpty()) {
      session.exchange().reply(200, ProgramCalls.summary(session, now).without("suspended"));
      return;
    }
    restart(
        session,
        next.get(),
        later -> {
          check.accept(
              next.get(), later.map(it -> it.lookBack().earliest()).orElse(next.get().since()));
          return new Change.ResumeProgram(next.get().id(), multiple, later);
        },
        ADVICE_ON_EXPIRY,
        () -> resumeRuns(session, asked, stopped, multiple, (_, _) -> {}));
  }

  private static List<Deployment> toResume(Deployment program, Set<Long> stopped, int multiple) {
    return program.versionRuns().reversed().stream()
        .filter(run -> stopped.contains(run.id()) || run.quotas() != multiple)
        .toList();
  }

  /**
   * Runs start again one at a time, so a refusal of a later one must come before the first has
   * changed.
   *
   * @param check is given each of the later runs, and the least clock that it would read
   */
  void requireFacts(
      Session<Tally> session,
      List<Deployment> runs,
      ObjLongConsumer<Deployment> check,
      String adviceOnExpiry,
      Runnable then) {
    if (runs.stream().anyMatch(Deployment::isStranded)) {
      throw new Problem(422, "It cannot be evaluated afresh: " + Deployment.WHY_STRANDED + ".");
    }
    if (runs.size() < 2) {
      then.run();
      return;
    }
    Deployment run = runs.getLast();
    planFromProgress(
        session,
        run,
        later -> {
          long since = later.map(it -> it.lookBack().earliest()).orElse(run.since());
          check.accept(run, since);
          RetentionCalls.requireFactsOf(session, run, later, advice(run, adviceOnExpiry));
          requireFacts(session, runs.subList(0, runs.size() - 1), check, adviceOnExpiry, then);
        });
  }

  /**
   * Proposes a change that evaluates the program afresh, from its last progress if that spares it
   * some facts.
   */
  void restart(
      Session<Tally> session,
      Deployment program,
      Function<Optional<CompiledProgram>, Change> change,
      String adviceOnExpiry,
      Runnable then) {
    planFromProgress(
        session,
        program,
        later -> {
          Change proposal = change.apply(later);
          session.<Catalog.Outcome>await(
              (machines, done) -> machines.catalog().propose(proposal, done),
              outcome -> {
                if (outcome == Catalog.Outcome.UNKNOWN) {
                  throw Problem.noQuorum();
                }
                if (outcome == Catalog.Outcome.REFUSED) {
                  RetentionCalls.requireFactsOf(
                      session, program, later, advice(program, adviceOnExpiry));
                  throw new Problem(
                      409, "There is no room for its new plan. " + ProgramQuota.RULES);
                }
                then.run();
              });
        });
  }

  private static String advice(Deployment run, String adviceOnExpiry) {
    if (run.mayWaitLonger()) {
      return "Its plan is of an earlier build. First replace it by its text with a comment added.";
    }
    return run.tenure().until() == Time.FOR_EVER && run.canBePlannedAgain()
        ? adviceOnExpiry
        : "It also reads for the rows that earlier versions were still waiting on. To give those up,"
            + " put its text again with `replace=true&handover=false`. "
            + adviceOnExpiry;
  }

  private void planFromProgress(
      Session<Tally> session, Deployment program, Consumer<Optional<CompiledProgram>> then) {
    session.<Long>await(
        (machines, done) -> machines.role().savedProgress(program, done),
        progress -> {
          if (progress <= program.startPoint().start() || !program.canBePlannedAgain()) {
            then.accept(Optional.empty());
            return;
          }
          programs.examine(
              programs.examiner().following(program),
              session.exchange(),
              new Source(program.name() + ".dl", program.source()),
              programs
                  .tableBounds()
                  .startAfter(
                      program, progress, session.ask(machines -> machines.catalog().current())),
              Optional.of(program.options().localWork()),
              FleetProfile.UNKNOWN,
              accepted ->
                  then.accept(Optional.of(accepted.compiled()).filter(program::readsMoreThan)),
              _ -> then.accept(Optional.empty()));
        });
  }

  private static int multiple(String text) {
    if (!MULTIPLE.matcher(text).matches()) {
      throw new Problem(400, "`quotas` is a multiple of the fleet's quotas, from 0 to 9999.");
    }
    return Integer.parseInt(text);
  }
}
