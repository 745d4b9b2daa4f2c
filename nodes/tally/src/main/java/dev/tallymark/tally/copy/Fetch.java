package dev.tallymark.tally.copy;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.link.LaneShard;

/**
 * Pulls a copy from one node, a piece at a time. So the lender never has more than one piece in the
 * way of its seals.
 */
public final class Fetch {
  public interface Taker {
    /** False if it cannot use the piece yet, which is then asked for again. */
    boolean take(byte[] piece);

    /** Called once. If the copy is not whole, the lender has changed or gone silent. */
    void ended(boolean whole);

    /** Whether the lender may make the next piece while this takes one, or refuses it. */
    default boolean asksAhead() {
      return false;
    }

    /** What it sends to get the piece at a cursor. The first cursor has no bytes. */
    default byte[] requestAt(byte[] cursor) {
      return cursor;
    }
  }

  private static final long BREATH_MILLIS = 1;
  private static final long RETRY_MILLIS = 500;

  private final Host host;
  private final LaneShard part;
  private final String lender;
  private final Taker taker;
  private final Alarm pull;
  private final long since;
  private final Patience patience;
  private long waitMillis;
  private byte[] cursor = new byte[0];
  private long name;
  private long lastName;
  private int tries;
  private long bytes;
  private boolean over;

  public Fetch(Host host, LaneShard part, String lender, Patience patience, Taker taker) {
    this.patience = patience;
    waitMillis = patience.millisAfter(0);
    this.host = host;
    this.part = part;
    this.lender = lender;
    this.taker = taker;
    name = host.random().nextLong();
    lastName = name;
    since = host.clock().steadyMillis();
    pull = new Alarm(host.clock(), this::pull);
    pull.within(0);
  }

  public String lender() {
    return lender;
  }

  public long bytes() {
    return bytes;
  }

  public void receive(Note.Piece piece) {
    if (over || piece.name() != name) {
      return;
    }
    // Two replies to one pull may end at different cursors, so each gets a successor of its own.
    long nextName = ++lastName;
    if (taker.asksAhead() && piece.next().length > 0) {
      new Note.Pull(nextName, taker.requestAt(piece.next())).send(host, lender, part);
    }
    tries = 0; // The lender is there, even if this node cannot use its piece yet.
    if (!taker.take(piece.body())) {
      return;
    }
    bytes += piece.body().length;
    cursor = piece.next();
    name = nextName;
    waitMillis = patience.millisAfter(host.clock().steadyMillis() - since);
    if (cursor.length == 0) {
      patience.copyIsWhole();
      end(true);
    } else if (taker.asksAhead()) {
      tries = 1;
      pull.moveTo(host.clock().steadyMillis() + RETRY_MILLIS);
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
    if (tries++ * RETRY_MILLIS >= waitMillis) {
      patience.gaveUp(name, waitMillis);
      end(false);
    } else {
      new Note.Pull(name, taker.requestAt(cursor)).send(host, lender, part);
      pull.within(RETRY_MILLIS);
    }
  }

  private void end(boolean whole) {
    stop();
    taker.ended(whole);
  }
}
