package dev.tallymark.server.http;

import dev.tallymark.tally.Tally;
import java.util.OptionalLong;
import java.util.function.LongConsumer;

/** The time of day at which a program or a table begins, if its caller names none. */
final class PresentTime {
  private static final long LOOK_MILLIS = 100;

  /** Sites report every 5 s. */
  private static final int LOOKS = 70;

  private PresentTime() {}

  /** A node that has just started waits for a site's report, since its own clock may be fast. */
  static void await(Session<Tally> session, String parameter, LongConsumer then) {
    await(session, parameter, LOOKS, then);
  }

  private static void await(
      Session<Tally> session, String parameter, int looks, LongConsumer then) {
    OptionalLong now = known(session);
    if (now.isPresent()) {
      then.accept(now.getAsLong());
    } else if (looks > 0) {
      session.exchange().deadline(LOOK_MILLIS, () -> await(session, parameter, looks - 1, then));
    } else {
      throw Problem.unavailable(
          "no depot has told it the time of day, which it needs unless you give `%s`"
              .formatted(parameter));
    }
  }

  static OptionalLong known(Session<Tally> session) {
    return session.ask(machines -> machines.role().timeOfDay(System.currentTimeMillis()));
  }
}
