package dev.tallymark.server;

import dev.tallymark.server.host.Store;
import org.slf4j.LoggerFactory;

/** Ends the process at once: a node stops rather than go on from a doubtful state. */
public final class Halt {
  /** EX_SOFTWARE, of sysexits.h. */
  public static final int EXIT_CODE = 70;

  private Halt() {}

  public static void now(Throwable cause) {
    if (cause instanceof Store.Foreign) {
      LoggerFactory.getLogger(Halt.class).error("cannot start: {}", cause.getMessage());
      System.out.println("cannot start: " + cause.getMessage());
      Runtime.getRuntime().halt(1);
    }
    try {
      LoggerFactory.getLogger(Halt.class).error("HALTING: this process cannot be trusted", cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  /** A broken invariant and a lack of memory are both errors, wherever they surface. */
  public static void ifFatal(Throwable thrown) {
    if (thrown instanceof Error) {
      now(thrown);
    }
  }
}
