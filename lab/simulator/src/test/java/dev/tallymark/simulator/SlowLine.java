package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Envelope;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Delays what passes between one depot and the tally nodes, or over any other line. It loses
 * nothing.
 */
final class SlowLine {
  private final Set<Envelope> delayed = Collections.newSetFromMap(new IdentityHashMap<>());
  private long millis;

  SlowLine(ScriptedFleet fleet, String depot) {
    this(fleet.world, m -> site(depot).contains(m.from()) != site(depot).contains(m.to()));
  }

  SlowLine(World world, Predicate<Envelope> crosses) {
    Predicate<Envelope> isNew = message -> crosses.test(message) && !delayed.contains(message);
    world.network().lose(isNew);
    world
        .network()
        .tap(
            message -> {
              if (isNew.test(message)) {
                var copy =
                    new Envelope(message.from(), message.to(), message.topic(), message.body());
                delayed.add(copy);
                world.after(millis, () -> world.network().replay(copy));
              }
            });
  }

  /** Each way. */
  void setDelay(long delayMillis) {
    millis = delayMillis;
  }
}
