package dev.tallymark.server.http;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import java.util.Optional;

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
  static Priority permitted(Exchange exchange, String word) {
    Priority priority =
        Priority.named(word)
            .orElseThrow(
                () -> new Problem(400, "`priority` is `critical`, `normal` or `background`."));
    if (priority == Priority.CRITICAL && !exchange.bearer().isAdmin()) {
      throw onlyTheAdmin();
    }
    return priority;
  }

  /** Adding a program again does not move it, and must not seem to. */
  static void requireSame(Deployment program, Optional<Priority> asked) {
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
          Priority priority = permitted(exchange, body.path("priority").stringValue(""));
          Session<Tally> session = ProgramCalls.servingCritical(exchange, supervisor);
          boolean isAdmin = exchange.bearer().isAdmin();
          restarts.request(
              session,
              request -> request.setPriority(priority, isAdmin),
              ADVICE_ON_EXPIRY,
              now -> exchange.reply(200, ProgramCalls.summary(session, now)));
        });
  }

  static Problem onlyTheAdmin() {
    return new Problem(
        403, "Only the admin may give a program the priority `critical`, or take it away.");
  }
}
