package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.SwitchedOffSites;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/** A program's priority, which chooses its lane. */
final class PriorityCalls {
  private static final int MAX_BODY_BYTES = 1 << 10;
  private static final String ADVICE_ON_EXPIRY =
      "Another lane would evaluate it afresh, so it keeps its priority. Add it again under another name, with the priority that you want.";

  private final Supervisor<Tally> supervisor;
  private final Bodies bodies;
  private final RestartCalls restarts;

  PriorityCalls(Supervisor<Tally> supervisor, Bodies bodies, RestartCalls restarts) {
    this.restarts = restarts;
    this.supervisor = supervisor;
    this.bodies = bodies;
  }

  /** The lane that the caller names, if they may use it. */
  static Lane permitted(Exchange exchange, String word) {
    Lane lane =
        Lane.named(word)
            .orElseThrow(
                () -> new Problem(400, "`priority` is `critical`, `normal` or `background`."));
    requireAdminFor(exchange, lane);
    return lane;
  }

  /** Adding a program again does not move it, and must not seem to. */
  static void requireSame(Deployment program, Optional<Lane> asked) {
    if (asked.isPresent() && asked.get() != program.priority()) {
      throw new Problem(
          409,
          "`%s` is there already, with priority `%s`. PUT /v1/programs/%s/priority changes that."
              .formatted(program.name(), program.priority().word(), program.name()));
    }
  }

  void put(Exchange exchange) {
    bodies.object(
        exchange,
        MAX_BODY_BYTES,
        body -> {
          Lane lane = permitted(exchange, body.path("priority").stringValue(""));
          move(ProgramCalls.servingCritical(exchange, supervisor), lane, true);
        });
  }

  /** If the program gets another id meanwhile, the change does nothing, and is made again. */
  private void move(Session<Tally> session, Lane lane, boolean isFirst) {
    ProgramCalls.findConfirmed(
        session,
        program -> {
          ProgramCalls.requireAuthor(session.exchange(), program);
          requireAdminFor(session.exchange(), program.priority());
          if (!(program.firstRunOutside(lane).orElse(null) instanceof Deployment run)) {
            session.exchange().reply(200, ProgramCalls.summary(session, program));
            return;
          }
          requireAdminFor(session.exchange(), run.priority());
          List<Deployment> uncovered = isFirst ? uncoveredRuns(program, lane) : List.of();
          if (uncovered.isEmpty()) {
            move(session, lane, isFirst, program, run, SwitchedOffSites.NONE);
          } else {
            session.<SwitchedOffSites>await(
                (machines, done) -> machines.role().findSwitchedOff(program, uncovered, done),
                off -> move(session, lane, isFirst, program, run, off));
          }
        });
  }

  private void move(
      Session<Tally> session,
      Lane lane,
      boolean isFirst,
      Deployment program,
      Deployment run,
      SwitchedOffSites off) {
    ObjLongConsumer<Deployment> check = (one, since) -> requireNoneOff(off.awaitedBy(one, since));
    restarts.requireFacts(
        session,
        program.versionRuns().stream().filter(one -> isFirst && one.priority() != lane).toList(),
        check,
        ADVICE_ON_EXPIRY,
        () ->
            restarts.restart(
                session,
                run,
                later -> {
                  check.accept(run, later.map(it -> it.lookBack().earliest()).orElse(run.since()));
                  return new Change.SetPriority(run.id(), lane, later);
                },
                ADVICE_ON_EXPIRY,
                () -> move(session, lane, false)));
  }

  /** The runs for which no other would answer, since they go back to the lane that does so now. */
  private static List<Deployment> uncoveredRuns(Deployment program, Lane lane) {
    return program
        .restartable()
        .filter(run -> run.previousRun().filter(old -> old.priority() == lane).isPresent())
        .map(Deployment::currentRun)
        .toList();
  }

  static void requireNoneOff(List<String> depots) {
    if (!depots.isEmpty()) {
      throw Problem.unavailable(
          "the program would stand still until its new run has read facts of %s, which closed ahead or left, and gave no reply. Switch those depots on. Nothing was changed"
              .formatted(String.join(" and ", depots)));
    }
  }

  private static void requireAdminFor(Exchange exchange, Lane lane) {
    if (lane == Lane.CRITICAL && !exchange.bearer().isAdmin()) {
      throw new Problem(
          403, "Only the admin may give a program the priority `critical`, or take it away.");
    }
  }
}
