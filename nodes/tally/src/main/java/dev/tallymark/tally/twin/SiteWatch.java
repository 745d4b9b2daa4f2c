package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.link.HeardPoints;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * From which of a site's reports on this node was told all that the tally nodes saw of that site.
 * It may then speak for a dead one. See {@code lab/models/reboot.pml}.
 *
 * <p>A start or a long pause breaks the watch. The node then asks the others, and takes over the
 * watch of one that has kept it, together with all that this one knows.
 */
final class SiteWatch {
  private static final long TICK_MILLIS = 1_000;

  /** After a shorter pause all news is in the sockets, since no sender has hung up yet. */
  private static final long BREAK_MILLIS = 3_000;

  /** Its first messages may go to connections that the others have closed. */
  private static final int ASKINGS = 10;

  private final Host host;
  private final SharedPoints.Reports reports;
  private final LongConsumer ask;
  private final Map<String, Long> takenOver = new HashMap<>();
  private final Set<String> answered = new HashSet<>();
  private long round;
  private int askingsLeft;

  // Steady times.
  private long unbrokenSince;
  private long tickDue;

  /** {@code ask} puts the question of a round to the nodes that have not answered it. */
  SiteWatch(Host host, SharedPoints.Reports reports, LongConsumer ask) {
    this.host = host;
    this.reports = reports;
    this.ask = ask;
  }

  void start() {
    beginAt(host.clock().steadyMillis());
    tickDue = host.clock().steadyMillis();
    tick();
  }

  /** The length that the site reported to be committed. */
  Optional<Long> watchedFrom(String depot) {
    noticeBreak();
    return reports
        .committedSince(depot, unbrokenSince)
        .or(() -> Optional.ofNullable(takenOver.get(depot)));
  }

  HeardPoints.Watch handOver(long askersRound, Collection<String> depots) {
    var lengths = new TreeMap<String, Long>();
    depots.forEach(depot -> watchedFrom(depot).ifPresent(length -> lengths.put(depot, length)));
    return new HeardPoints.Watch(askersRound, lengths);
  }

  /** The points that came with it must have been learned. */
  void takeOver(String from, HeardPoints.Watch watch) {
    noticeBreak();
    if (watch.round() == round) {
      answered.add(from);
      watch.lengths().forEach((depot, length) -> takenOver.merge(depot, length, Math::max));
    }
  }

  boolean hasAnswered(String node) {
    return answered.contains(node);
  }

  private void tick() {
    noticeBreak();
    if (askingsLeft > 0) {
      askingsLeft--;
      ask.accept(round);
    }
    tickDue = host.clock().steadyMillis() + TICK_MILLIS;
    host.clock().after(TICK_MILLIS, this::tick);
  }

  private void noticeBreak() {
    long now = host.clock().steadyMillis();
    if (now - tickDue > BREAK_MILLIS) {
      tickDue = now;
      beginAt(now + TICK_MILLIS); // the reports that it reads first are from before the break
    }
  }

  private void beginAt(long steadyMillis) {
    unbrokenSince = steadyMillis;
    round = host.random().nextLong();
    askingsLeft = ASKINGS;
    takenOver.clear();
    answered.clear();
  }
}
