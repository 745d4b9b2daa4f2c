package dev.tallymark.seal.flow;

import dev.tallymark.seal.Invariant;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a flow. It is told the time, and keeps no timer.
 *
 * <p>Law: if {@link #repeat} is called whenever it is {@link #due}, then once the network heals the
 * receiver holds every message and the newest seal takes effect. Gaps are sent again when the
 * receiver names them, and the newest seal is repeated until it is acknowledged.
 *
 * <p>Law: on a network that keeps order, a message is sent again only once for each copy that was
 * lost, however long the copies take. So a slow line is never filled with repeats.
 */
public final class Outflow {
  static final int WINDOW_BYTES = 512 << 10;

  /** Longer than the time between closes, whose seals get data acknowledged at no extra cost. */
  private static final long CALM_MILLIS = 1_200;

  private static final long MIN_RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 1_000;
  private static final long WARY_MILLIS = 10_000;

  /** Shorter than any receiver's patience with a silent sender. */
  private static final long BUSY_MILLIS = 3_000;

  private static final class Sent {
    final Forward.Data data;
    long at;

    /** The first probe after its last repeat. Only the answer to that shows the repeat's loss. */
    long probe;

    Sent(Forward.Data data, long at) {
      this.data = data;
      this.at = at;
    }
  }

  private final FlowName name;
  private final Consumer<Forward> wire;
  private final ArrayDeque<Forward.Data> unsent = new ArrayDeque<>();
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
  private long count;
  private long bytesInFlight;
  private long windowBytes = WINDOW_BYTES;
  private boolean credit = true;
  private byte[] terms = new byte[0];

  private Forward.@Nullable Seal unacknowledgedSeal;
  private boolean sealHasLeft;
  private long probes;
  private long serial;
  private long acknowledgedSerial;
  private long sealedAt;

  private long askedAt;
  private int unanswered;
  private long roundTrip = MIN_RETRY_MILLIS / 2;
  private long waryUntil = Long.MIN_VALUE;
  private long busyUntil = Long.MIN_VALUE;

  public Outflow(FlowName name, Consumer<Forward> wire) {
    this.name = name;
    this.wire = wire;
  }

  public FlowName name() {
    return name;
  }

  /** Whether a message would leave at once. Senders stop reading their log when it would not. */
  public boolean hasRoom() {
    return unsent.isEmpty() && windowIsOpen();
  }

  /** Whether there is room for work that can wait, such as a backfill, and for more beside it. */
  public boolean hasRoomToSpare() {
    return hasRoom() && inFlight.size() < Held.WINDOW / 2 && bytesInFlight < windowBytes / 2;
  }

  /** From now on it has so many times the usual bytes under way, in no more messages. */
  public void scaleWindow(int scale) {
    windowBytes = (long) scale * WINDOW_BYTES;
  }

  /** The receiver's terms, as last heard. Empty if it has none. */
  public byte[] terms() {
    return terms;
  }

  public void send(byte[] body, long now) {
    if (isSettled()) {
      askedAt = now;
    }
    unsent.add(new Forward.Data(name, ++count, body));
    transmit(now);
  }

  public long nextSerial() {
    return serial + 1;
  }

  /** The serial of the newest seal that is known to have taken effect, or 0. */
  public long acknowledgedSerial() {
    return acknowledgedSerial;
  }

  /** States that everything given to {@link #send} so far makes the claim true. */
  public void seal(byte[] claim, long now) {
    unacknowledgedSeal = new Forward.Seal(name, ++serial, count, claim);
    sealHasLeft = false;
    releaseSeal(now);
  }

  public void receive(Reply.Ack ack, long now) {
    receive(ack, now, now);
  }

  /** For one that has lain unread since it came, which is no part of the round trip. */
  public void receive(Reply.Ack ack, long cameAt, long now) {
    Invariant.check(ack.flow().equals(name), "an acknowledgement counts only in its own flow");
    Invariant.check(
        ack.held() <= count && ack.serial() <= serial, "only what was sent is acknowledged");
    unanswered = 0;
    if (ack.serial() > acknowledgedSerial
        || (!inFlight.isEmpty() && inFlight.getFirst().data.number() <= ack.held())) {
      busyUntil = Long.MIN_VALUE;
    }
    acknowledgedSerial = Math.max(acknowledgedSerial, ack.serial());
    credit = ack.credit();
    terms = ack.terms();
    if (unacknowledgedSeal != null && ack.serial() == serial) {
      unacknowledgedSeal = null;
      roundTrip = (3 * roundTrip + Math.min(cameAt - sealedAt, MAX_RETRY_MILLIS / 2)) / 4;
    }
    while (!inFlight.isEmpty() && inFlight.getFirst().data.number() <= ack.held()) {
      bytesInFlight -= inFlight.removeFirst().data.body().length;
    }
    // A receiver with no room may have put them aside. It names them again with its credit.
    if (credit && !ack.missing().isEmpty()) {
      resend(ack, now);
    }
    transmit(now);
  }

  /** The receiver has messages of this flow in a queue, so repeats are useless until that moves. */
  public void heardBusy(long now) {
    unanswered = 0;
    busyUntil = isSettled() ? busyUntil : now + BUSY_MILLIS;
  }

  /** Its messages are known to be on their way, so the time for an answer has not begun to run. */
  public void heldUp(long now) {
    askedAt = now;
  }

  /** When to call {@link #repeat}; {@code Long.MAX_VALUE} if everything is acknowledged. */
  public long due() {
    if (isSettled()) {
      return Long.MAX_VALUE;
    }
    boolean urgent = unacknowledgedSeal != null || !hasRoomToSpare() || askedAt < waryUntil;
    long retry =
        Math.clamp(2 * roundTrip, MIN_RETRY_MILLIS, MAX_RETRY_MILLIS)
            << Math.min(unanswered / 2, 4);
    return Math.max(
        busyUntil, askedAt + (urgent ? Math.min(retry, MAX_RETRY_MILLIS) : CALM_MILLIS));
  }

  public void repeat(long now) {
    askedAt = now;
    unanswered++;
    Forward.Seal seal = sealHasLeft ? unacknowledgedSeal : null;
    // The probe goes first, since a receiver that still has the seal in its queue would drop it.
    if (seal == null || seal.count() < transmitted() || awaitsRepeat()) {
      probe();
    }
    if (seal != null) {
      wire.accept(seal);
    }
  }

  /** Whether the receiver has let several repeats pass, and so may have turned to another flow. */
  public boolean isIgnored() {
    return unanswered > 2;
  }

  private boolean isSettled() {
    // Terms may have come in an old acknowledgement, so a sender that has any keeps asking.
    return credit
        && terms.length == 0
        && unacknowledgedSeal == null
        && inFlight.isEmpty()
        && unsent.isEmpty();
  }

  private boolean windowIsOpen() {
    return credit && inFlight.size() < Held.WINDOW && bytesInFlight < windowBytes;
  }

  private void transmit(long now) {
    while (!unsent.isEmpty() && windowIsOpen()) {
      Forward.Data data = unsent.removeFirst();
      inFlight.add(new Sent(data, now));
      bytesInFlight += data.body().length;
      wire.accept(data);
    }
    releaseSeal(now);
  }

  /** A seal that overtook its messages would have the receiver name them as missing. */
  private void releaseSeal(long now) {
    if (!sealHasLeft && unacknowledgedSeal != null && unacknowledgedSeal.count() <= transmitted()) {
      sealHasLeft = true;
      sealedAt = now;
      // New seals must not put off the probe that a lost repeat needs.
      askedAt = awaitsRepeat() ? askedAt : now;
      wire.accept(unacknowledgedSeal);
    }
  }

  private boolean awaitsRepeat() {
    for (Sent sent : inFlight) {
      if (sent.probe > 0) {
        return true;
      }
    }
    return false;
  }

  private long transmitted() {
    return count - unsent.size();
  }

  private void probe() {
    wire.accept(new Forward.Probe(name, transmitted(), ++probes));
  }

  private void resend(Reply.Ack ack, long now) {
    boolean hasResent = false;
    for (Sent sent : inFlight) {
      if (ack.missing().contains(sent.data.number())) {
        waryUntil = now + WARY_MILLIS;
        // A message that left less than a round trip ago has more likely been overtaken than lost.
        if (now - sent.at > roundTrip && ack.probe() >= sent.probe) {
          sent.at = now;
          sent.probe = probes + 1;
          hasResent = true;
          wire.accept(sent.data);
        }
      }
    }
    if (hasResent) {
      probe();
    }
  }
}
