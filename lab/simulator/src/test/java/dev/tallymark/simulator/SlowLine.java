package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;

import dev.tallymark.node.Envelope;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Delays what passes between one depot and the tally nodes. It loses nothing. */
final class SlowLine {
  private final Set<Envelope> delayed = Collections.newSetFromMap(new IdentityHashMap<>());
  private long millis;

  SlowLine(ScriptedFleet fleet, String depot) {
    List<String> site = site(depot);
    Predicate<Envelope> isNew =
        message ->
            site.contains(message.from()) != site.contains(message.to())
                && !delayed.contains(message);
    fleet.world.network().lose(isNew);
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (isNew.test(message)) {
                var copy =
                    new Envelope(message.from(), message.to(), message.topic(), message.body());
                delayed.add(copy);
                fleet.world.after(millis, () -> fleet.world.network().replay(copy));
              }
            });
  }

  /** Each way. */
  void setDelay(long delayMillis) {
    millis = delayMillis;
  }
}
