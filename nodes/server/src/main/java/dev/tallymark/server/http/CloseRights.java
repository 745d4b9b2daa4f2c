package dev.tallymark.server.http;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Grant;
import dev.tallymark.seal.Time;
import dev.tallymark.server.host.Supervisor;
import java.time.Duration;

/**
 * How far ahead a token may close its depot. A close is never undone, so only the admin ends one.
 */
record CloseRights(String depot, Supervisor<Depot> supervisor, Gate gate) {
  private record Limit(Duration ahead, String inWords) {}

  private static final Limit ISSUED_TOKEN = new Limit(Duration.ofDays(1), "a day");

  /** Traffic that is played under a manual clock may run ahead of the time of day. */
  private static final Limit FOUNDING_TOKEN = new Limit(Duration.ofDays(20 * 365), "20 years");

  /** Goes on if the caller may close so far, and otherwise refuses the exchange. */
  void require(Exchange exchange, long through, Runnable then) {
    if (exchange.bearer().isAdmin() || through <= System.currentTimeMillis()) {
      then.run();
    } else if (through == Time.FOR_EVER) {
      exchange.remarks().put("through", through);
      gate.audit(exchange, true);
      throw new Problem(
          403, "A close for ever cannot be undone, and takes the admin's token. Nothing was done.");
    } else {
      requireWithinLimit(exchange, through, then);
    }
  }

  /** It goes by the site's time of day, since this node's own clock may be wrong. */
  private void requireWithinLimit(Exchange exchange, long through, Runnable then) {
    boolean founding = exchange.bearer().equals(Bearer.forEver(depot, new Grant.Depot(depot)));
    Limit limit = founding ? FOUNDING_TOKEN : ISSUED_TOKEN;
    new Session<>(exchange, supervisor)
        .<Depot.Reply>await(
            (machines, done) -> machines.role().readClock(done),
            reply -> {
              if (!(reply instanceof Depot.ClockState clock)) {
                throw DepotCalls.problem(reply);
              }
              if (through > clock.now() + limit.ahead().toMillis()) {
                throw new Problem(
                    400,
                    "Nothing was done: %d is in the future, and this token may close at most %s ahead of the time of day, which is %d."
                        .formatted(through, limit.inWords(), clock.now()));
              }
              then.run();
            });
  }
}
