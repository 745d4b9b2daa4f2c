package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Base;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.node.Clock;
import dev.tallymark.seal.Invariant;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Brings this node's log to a point of the peer's, one bounded chunk at a time.
 *
 * <p>A chunk that is overdue may still be on a slow line, which its copies would fill. So this asks
 * for an empty one, and for the chunk again only if the empty one comes first.
 */
final class CatchUp {
  private static final long MAX_RESEND_MILLIS = 1600;
  private static final int STRIDE_GROWTH = 16;

  private final Session session;
  private final Log log;
  private final Point target;

  /** Is told instead, if the log would have to be cut back to a position that it has committed. */
  private final LongConsumer blocked;

  /** It syncs the last chunk, together with what it saves itself. A slow disk would take two. */
  private final Runnable done;

  /** Where the two logs are thought to agree. The peer's digest will tell. */
  private long position;

  private long stride = STRIDE_GROWTH;
  private long step;
  private boolean finished;
  private boolean isInDoubt;
  private Clock.Timer doubt = Clock.Timer.NONE;

  CatchUp(Session session, Point target, LongConsumer blocked, Runnable done) {
    this.blocked = blocked;
    this.session = session;
    this.target = target;
    this.done = done;
    log = session.self.log;
    position = Math.clamp(target.position(), log.start(), log.length());
  }

  /** Answers another node's catching up, from the first {@code limit} entries. */
  static void serve(Self self, String to, Message.Fetch fetch, long limit) {

    if (fetch.from() < self.log.start()) {
      self.send(to, new Message.Rebase(fetch.session(), self.log.base()));
    } else if (fetch.from() <= fetch.to() && fetch.to() <= limit) {
      List<Entry> entries = self.log.chunk(fetch.from(), fetch.to());
      self.send(to, new Message.Chunk(fetch.session(), self.log.point(fetch.from()), entries));
    }
  }

  void proceed() {
    step++;
    doubt.dismiss();
    finished = log.passesThrough(target);
    if (target.position() < log.start()) {
      blockAt(target.position());
    } else if (finished) {
      done.run();
    } else {
      fetch();
      doubtLater(step, Session.RESEND_MILLIS);
    }
  }

  /** Whether it may take this as the reply to its first fetch, which it then need not send. */
  boolean isJustWhatItLacks(Message.Chunk chunk) {
    return chunk.from().equals(log.end())
        && position < target.position()
        && position + chunk.entries().size() == target.position();
  }

  void receive(Message.Chunk chunk) {
    if (finished || chunk.from().position() != position) {
      return;
    }
    if (chunk.entries().isEmpty() && position < target.position()) {
      // It says nothing of the target's history, since even an emptied disk can give it.
      if (isInDoubt) {
        fetch();
      }
    } else if (!log.passesThrough(chunk.from())) {
      Invariant.check(position > 0, "copies of one log start alike");
      if (position == log.start()) {
        blockAt(position - 1);
        return;
      }
      position = Math.max(log.start(), position - stride);
      stride *= STRIDE_GROWTH;
      proceed();
    } else if (!chunk.entries().isEmpty()) {
      long agreed = log.agreesUntil(position, chunk.entries());
      if (agreed < Math.min(position + chunk.entries().size(), log.committed())) {
        blockAt(agreed);
        return;
      }
      log.merge(position, chunk.entries());
      position = Math.min(position + chunk.entries().size(), target.position());
      if (position < target.position()) {
        session.afterSync(() -> {}); // so that a power cut does not undo a long copy
      }
      proceed();
    }
  }

  void receive(Base base) {
    if (finished || base.log() != log.name() || base.point().position() <= position) {
      return;
    }
    if (!log.passesThrough(base.point())) {
      // Until the copy is finished it must not pass for one that was ever whole.
      session.self.save(session.self.standing().unsynced());
      log.restart(base);
    }
    position = base.point().position();
    proceed();
  }

  private void blockAt(long partsAt) {
    step++;
    finished = true;
    blocked.accept(partsAt);
  }

  private void fetch() {
    isInDoubt = false;
    session.send(new Message.Fetch(session.name, position, target.position()));
  }

  private void doubtLater(long askingStep, long patience) {
    doubt =
        session.timer(
            patience,
            () -> {
              if (step == askingStep) {
                isInDoubt = true;
                session.send(new Message.Fetch(session.name, position, position));
                doubtLater(askingStep, Math.min(2 * patience, MAX_RESEND_MILLIS));
              }
            });
  }
}
