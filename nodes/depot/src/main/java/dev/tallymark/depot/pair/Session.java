package dev.tallymark.depot.pair;

import dev.tallymark.node.Clock;

/**
 * One side of a conversation between two running processes, under a name that is never used again.
 * A node is in at most one, and once that has ended nothing that it set going has any effect.
 */
abstract sealed class Session permits Reconcile, Lead, Follow, Warm {
  /** How long to wait for an answer before asking again. */
  static final long RESEND_MILLIS = 200;

  private static final long LEDGER_MILLIS = 20;

  final Self self;
  final String peer;
  long name;
  private boolean ended;

  Session(Self self, String peer, long name) {
    this.self = self;
    this.peer = peer;
    this.name = name;
  }

  abstract void receive(Message.InSession message);

  final boolean is(String from, long session) {
    return peer.equals(from) && name == session;
  }

  final void end() {
    ended = true;
  }

  final boolean ended() {
    return ended;
  }

  final void send(Message message) {
    self.send(peer, message);
  }

  final void after(long millis, Runnable task) {
    self.host.clock().after(millis, unlessEnded(task));
  }

  final Clock.Timer timer(long millis, Runnable task) {
    return self.host.clock().timer(millis, unlessEnded(task));
  }

  final void afterSync(Runnable task) {
    self.fitness.sync(unlessEnded(task));
  }

  /** A member on an empty disk is not whole, and lets nothing be acknowledged, before that. */
  final Runnable onceLedgerIsCopied(Runnable task) {
    return () -> {
      if (self.awaitsLedger()) {
        after(LEDGER_MILLIS, onceLedgerIsCopied(task));
      } else {
        task.run();
      }
    };
  }

  private Runnable unlessEnded(Runnable task) {
    return () -> {
      if (!ended) {
        task.run();
      }
    };
  }
}
