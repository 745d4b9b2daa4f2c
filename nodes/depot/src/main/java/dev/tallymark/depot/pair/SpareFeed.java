package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Entries;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The owner's side of a spare's {@link Warm} copying. At a busy owner the spare's fetches queue
 * behind the scanners' calls, so chunks are sent ahead of them, and they serve as receipts.
 */
final class SpareFeed {
  private static final long WINDOW_WEIGHT = 16 << 20;

  /** A fetch that is repeated may only have crossed the chunks, unless those are this old. */
  private static final long LOST_MILLIS = 2000;

  private record Flight(long end, long weight, long sentAt) {}

  private final Self self;
  private final String spare;
  private final Runnable beat;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private long weightInFlight;
  private long asked = -1;
  private long sent = -1;
  private long wanted;

  /** Whether the spare has taken a chunk since it last asked for something unexpected. */
  private boolean follows;

  /** The end of what has been sent with beats since the last fetch. */
  private long sentWithBeats = -1;

  /** A spare takes chunks only up to what {@code beat} has told it to be committed. */
  SpareFeed(Self self, String spare, Runnable beat) {
    this.self = self;
    this.spare = spare;
    this.beat = beat;
  }

  /** Much has been committed. */
  void offer() {
    wanted = self.log.committed();
    if (!sendAhead()) {
      beat.run();
    }
  }

  /**
   * Just before a routine beat, sends a spare that keeps up what that beat would make it fetch.
   *
   * @param length as the spare last told it, which may be from before the last beat
   */
  void sendWithBeat(long length) {
    while (!flights.isEmpty() && flights.element().end <= length) {
      weightInFlight -= flights.remove().weight;
      follows = true;
    }
    long committed = self.log.committed();
    if (flights.size() <= 1 && Math.max(self.log.start(), wanted) <= sent && sent < committed) {
      sendChunk(committed);
      sentWithBeats = sent;
    }
  }

  void fetched(Message.Fetch fetch) {
    long from = fetch.from();
    if (from < self.log.start() || from >= fetch.to() || fetch.to() > self.log.committed()) {
      CatchUp.serve(self, spare, fetch, self.log.committed());
      return;
    }
    boolean lost =
        from == asked
            && flights.peek() instanceof Flight first
            && (flights.size() == 1
                || self.host.clock().steadyMillis() - first.sentAt >= LOST_MILLIS);
    // With nothing on its way, a fetch of what was sent comes from a spare that has lost it.
    lost |= from < sentWithBeats || (flights.isEmpty() && from < sent);
    sentWithBeats = -1;
    follows = !lost && asked <= from && from <= sent;
    asked = from;
    sent = follows ? sent : from;
    while (!flights.isEmpty() && (!follows || flights.element().end <= from)) {
      weightInFlight -= flights.remove().weight;
    }
    if (sent == from) {
      sendChunk(fetch.to());
    }
    var _ = sendAhead();
  }

  private boolean sendAhead() {
    long before = sent;
    while (follows && self.log.start() <= sent && sent < wanted && weightInFlight < WINDOW_WEIGHT) {
      beat.run();
      sendChunk(wanted);
    }
    return sent > before;
  }

  private void sendChunk(long limit) {
    List<Entry> entries = self.log.chunk(sent, limit);
    self.send(spare, new Message.Chunk(Message.NO_SESSION, self.log.point(sent), entries));
    long weight = entries.stream().mapToLong(Entries::weight).sum();
    sent += entries.size();
    flights.add(new Flight(sent, weight, self.host.clock().steadyMillis()));
    weightInFlight += weight;
  }
}
