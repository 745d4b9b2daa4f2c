package dev.tallymark.depot.pair;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;

/**
 * Finds out, on evidence, that another node has stopped. It sends nothing while every word that is
 * due comes in time. A wrong verdict costs a failover, and never a fact.
 */
final class PartnerWatch {
  /** In the order in which they follow each other. Any word of the partner's leads to the first. */
  enum State {
    TRUSTED,
    /** A word is late, and the partner is being pinged. */
    ASKED,
    /** A ping is unanswered. The rest of the patience is about a round trip to the catalog. */
    DOUBTED,
    /** It has answered no ping, or its socket has closed. */
    SILENT
  }

  interface Listener {
    void ping();

    /** How long the pings may go unanswered. */
    long patienceMillis();

    /** The partner is now doubted, or silent. */
    void worsened();
  }

  /** A word may be this late before anything is asked. */
  static final long LEEWAY_MILLIS = 30;

  /** Several, so that a lost message decides nothing. */
  private static final int PINGS = 4;

  private final Clock clock;
  private final Patience patience;
  private final Listener listener;
  private final Alarm alarm;
  private State state = State.TRUSTED;
  private long askedAt;
  private int pings;

  PartnerWatch(Clock clock, Patience patience, Listener listener) {
    this.clock = clock;
    this.patience = patience;
    this.listener = listener;
    alarm = new Alarm(clock, this::ask);
  }

  boolean isDoubted() {
    return state == State.DOUBTED || state == State.SILENT;
  }

  boolean isSilent() {
    return state == State.SILENT;
  }

  void expectWordIn(long millis) {
    if (state == State.TRUSTED) {
      alarm.within(millis + LEEWAY_MILLIS);
    }
  }

  void heard() {
    if (pings > 0) {
      patience.noteDelay(clock.steadyMillis() - askedAt);
    }
    reset();
  }

  void hungUp() {
    reset();
    state = State.SILENT;
    listener.ping(); // if only the connection broke, the answer may still come in time
    listener.worsened();
  }

  void reset() {
    state = State.TRUSTED;
    pings = 0;
    alarm.cancel();
  }

  /** Counts pings instead of time, so that a pause of this node is not held against the other. */
  private void ask() {
    if (pings == PINGS) {
      state = State.SILENT;
    } else {
      askedAt = pings == 0 ? clock.steadyMillis() : askedAt;
      state = pings == 0 ? State.ASKED : State.DOUBTED;
      pings++;
      listener.ping();
      alarm.within(listener.patienceMillis() / PINGS);
    }
    if (isDoubted()) {
      listener.worsened();
    }
  }
}
