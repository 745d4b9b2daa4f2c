package dev.tallymark.bench.eval;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/** How long after the last depot's close some programs' subscribers hear of it, in virtual time. */
final class ProgressWaits {
  /** In milliseconds, for each program and close. */
  final Histogram waits = new Histogram(3);

  private final VirtualFleet fleet;
  private final List<Subscriber> subscribers = new ArrayList<>();

  ProgressWaits(VirtualFleet fleet, Collection<Deployment> programs) {
    this.fleet = fleet;
    programs.forEach(program -> subscribers.add(new Subscriber(program)));
    subscribers.forEach(Subscriber::read);
  }

  List<String> behind(long close) {
    return subscribers.stream()
        .filter(one -> one.progress < close && !one.subscription.ended())
        .map(one -> one.name)
        .toList();
  }

  private final class Subscriber {
    final String name;
    private final Tally.Subscription subscription;
    long progress = Time.NEVER;

    Subscriber(Deployment program) {
      name = program.name();
      subscription =
          fleet
              .tally
              .node()
              .subscribe(program, Optional.empty(), () -> fleet.world.after(0, this::read));
    }

    void read() {
      var events = new ArrayList<Tally.Event>();
      while (events.addAll(subscription.poll(Tally.Subscription.EVENTS_A_POLL))) {}
      for (Tally.Event event : events) {
        if (event instanceof Tally.Progress made && made.through() > progress) {
          for (long at : fleet.closedAt.subMap(progress, false, made.through(), true).values()) {
            waits.recordValue(fleet.world.now() - at);
          }
          progress = made.through();
        }
      }
    }
  }
}
