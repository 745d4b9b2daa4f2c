package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Envelope;
import java.util.function.Predicate;

/**
 * Delays what passes between one depot and the tally nodes, or over any other line. It loses
 * nothing.
 */
final class SlowLine {
  private long millis;

  SlowLine(ScriptedFleet fleet, String depot) {
    this(fleet.world, m -> site(depot).contains(m.from()) != site(depot).contains(m.to()));
  }

  SlowLine(World world, Predicate<Envelope> crosses) {
    world.network().delay(message -> crosses.test(message) ? millis : 0);
  }

  /** Each way. */
  void setDelay(long delayMillis) {
    millis = delayMillis;
  }
}
