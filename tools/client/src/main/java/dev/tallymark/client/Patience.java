package dev.tallymark.client;

import java.time.Duration;

/**
 * How long a client waits.
 *
 * @param attempt for one node's reply, before it gives that try up. A scanner's calls go to a
 *     second node much sooner
 * @param call for a reply from any node, before it gives up with the outcome unknown
 * @param silence for the next line of a stream, before it takes the node for dead
 */
public record Patience(Duration attempt, Duration call, Duration silence) {
  /** An idle subscription hears from its node every 30 s at least. */
  public static final Patience DEFAULT =
      new Patience(Duration.ofSeconds(10), Duration.ofMinutes(2), Duration.ofSeconds(45));
}
