package dev.tallymark.server.http;

import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramQuota;
import dev.tallymark.seal.Time;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.RestartOutcome;
import dev.tallymark.tally.RestartRequest;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.regex.Pattern;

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
    OptionalInt quotas =
        exchange.query("quotas").stream().mapToInt(RestartCalls::multiple).findAny();
    Session<Tally> session = ProgramCalls.managing(exchange, supervisor);
    request(
        session,
        request -> request.resume(quotas),
        ADVICE_ON_EXPIRY,
        now -> exchange.reply(200, ProgramCalls.summary(session, now).without("suspended")));
  }

  /** Makes a request about the program that the path names, and words any refusal. */
  void request(
      Session<Tally> session,
      Consumer<RestartRequest> call,
      String adviceOnExpiry,
      Consumer<Deployment> then) {
    Exchange exchange = session.exchange();
    RestartRequest.Planner planner =
        (run, progress, planned) -> exchange.later(() -> plan(session, run, progress, planned));
    ProgramCalls.findConfirmed(
        session,
        program -> {
          ProgramCalls.requireAuthor(exchange, program);
          session.<RestartOutcome>await(
              (machines, done) ->
                  call.accept(
                      new RestartRequest(
                          machines.role(), machines.catalog(), planner, program, done)),
              outcome -> then.accept(requireDone(session, outcome, adviceOnExpiry)));
        });
  }

  private static Deployment requireDone(
      Session<Tally> session, RestartOutcome outcome, String adviceOnExpiry) {
    session.exchange().requireAccess();
    return switch (outcome) {
      case RestartOutcome.Done(Deployment program) -> program;
      case RestartOutcome.Gone _ ->
          throw new Problem(404, "Somebody has just removed the program.");
      case RestartOutcome.Critical _ -> throw PriorityCalls.onlyTheAdmin();
      case RestartOutcome.Stranded _ ->
          throw new Problem(422, "It cannot be evaluated afresh: " + Deployment.WHY_STRANDED + ".");
      case RestartOutcome.FactsMissing(Deployment run, Optional<CompiledProgram> later) -> {
        RetentionCalls.requireFactsOf(session, run, later, advice(run, adviceOnExpiry));
        throw noRoom();
      }
      case RestartOutcome.SwitchedOff(List<String> depots) ->
          throw Problem.unavailable(
              "the program would stand still until its new run has read facts of %s, which closed ahead or left, and gave no reply. Switch those depots on. Nothing was changed"
                  .formatted(String.join(" and ", depots)));
      case RestartOutcome.NoNewVersion(ReplaceOutcome why) -> {
        var _ = ReplaceProblems.requireDone(session.exchange(), why, "start");
        throw noRoom();
      }
      case RestartOutcome.Refused _ -> throw noRoom();
      case RestartOutcome.Unknown _ -> throw Problem.noQuorum();
    };
  }

  private static Problem noRoom() {
    return new Problem(409, "There is no room for its new plan. " + ProgramQuota.RULES);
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

  /** A later start is worth its costlier plan only if it spares the run some facts. */
  private void plan(
      Session<Tally> session,
      Deployment run,
      long progress,
      Consumer<Optional<CompiledProgram>> then) {
    programs.examine(
        programs.examiner().following(run),
        session.exchange(),
        new Source(run.name() + ".dl", run.source()),
        programs
            .tableBounds()
            .startAfter(run, progress, session.ask(machines -> machines.catalog().current())),
        Optional.of(run.options().localWork()),
        FleetProfile.UNKNOWN,
        accepted ->
            session.tell(
                () -> then.accept(Optional.of(accepted.compiled()).filter(run::readsMoreThan))),
        _ -> session.tell(() -> then.accept(Optional.empty())));
  }

  private static int multiple(String text) {
    if (!MULTIPLE.matcher(text).matches()) {
      throw new Problem(400, "`quotas` is a multiple of the fleet's quotas, from 0 to 9999.");
    }
    return Integer.parseInt(text);
  }
}
