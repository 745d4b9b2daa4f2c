package dev.tallymark.tally.copy;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.link.LaneShard;

/**
 * Pulls a copy from one node, a piece at a time. So the lender holds nothing for it, and never has
 * more than one piece in the way of its seals.
 */
public final class Fetch {
  public interface Taker {
    /** False if it cannot use the piece yet, which is then asked for again. */
    boolean take(byte[] piece);

    /** Called once. If the copy is not whole, the lender has changed or gone silent. */
    void ended(boolean whole);
  }

  private static final long BREATH_MILLIS = 1;
  private static final long RETRY_MILLIS = 500;

  /** How long it waits for a piece: as long as the copy has taken so far, within these bounds. */
  private static final long LEAST_PATIENCE_MILLIS = 6_000;

  private static final long MOST_PATIENCE_MILLIS = 60_000;

  private final Host host;
  private final LaneShard part;
  private final String lender;
  private final Taker taker;
  private final Alarm pull;
  private final long since;
  private long patienceMillis = LEAST_PATIENCE_MILLIS;
  private byte[] cursor = new byte[0];
  private long name;
  private int tries;
  private long bytes;
  private boolean over;

  public Fetch(Host host, LaneShard part, String lender, Taker taker) {
    this.host = host;
    this.part = part;
    this.lender = lender;
    this.taker = taker;
    name = host.random().nextLong();
    since = host.clock().steadyMillis();
    pull = new Alarm(host.clock(), this::pull);
    pull.within(0);
  }

  /** A copy of gigabytes must not begin again because its lender has paused for some seconds. */
  static long patienceAfter(long millis) {
    return Math.clamp(millis, LEAST_PATIENCE_MILLIS, MOST_PATIENCE_MILLIS);
  }

  public String lender() {
    return lender;
  }

  public long bytes() {
    return bytes;
  }

  public void receive(Note.Piece piece) {
    if (over || piece.name() != name || !taker.take(piece.body())) {
      return;
    }
    bytes += piece.body().length;
    cursor = piece.next();
    name++;
    tries = 0;
    patienceMillis = patienceAfter(host.clock().steadyMillis() - since);
    if (cursor.length == 0) {
      end(true);
    } else {
      pull.within(BREATH_MILLIS);
    }
  }

  public void receive(Note.Withdrawn withdrawn) {
    if (!over && withdrawn.name() == name) {
      end(false);
    }
  }

  /** The taker hears no more. */
  public void stop() {
    over = true;
    pull.stop();
  }

  private void pull() {
    if (tries++ * RETRY_MILLIS >= patienceMillis) {
      end(false);
    } else {
      new Note.Pull(name, cursor).send(host, lender, part);
      pull.within(RETRY_MILLIS);
    }
  }

  private void end(boolean whole) {
    stop();
    taker.ended(whole);
  }
}
