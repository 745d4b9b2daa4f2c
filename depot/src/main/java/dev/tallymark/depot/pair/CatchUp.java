package dev.tallymark.depot.pair;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Point;
import dev.tallymark.seal.Invariant;
import java.util.List;

/** Brings this node's log to a point of the peer's, one bounded chunk at a time. */
final class CatchUp {
  private static final long MAX_RESEND_MILLIS = 1600;
  private static final int STRIDE_GROWTH = 16;

  private final Session session;
  private final Log log;
  private final Point target;
  private final Runnable done;

  /** Where the two logs are thought to agree. The peer's digest will tell. */
  private long position;

  private long stride = STRIDE_GROWTH;
  private long step;
  private boolean finished;

  CatchUp(Session session, Point target, Runnable done) {
    this.session = session;
    this.target = target;
    this.done = done;
    log = session.self.log;
    position = Math.min(log.length(), target.position());
  }

  /** Answers another node's catching up, from the first {@code limit} entries. */
  static void serve(Self self, String to, Message.Fetch fetch, long limit) {
    if (fetch.from() <= fetch.to() && fetch.to() <= limit) {
      List<Entry> entries = self.log.chunk(fetch.from(), fetch.to());
      self.send(to, new Message.Chunk(fetch.session(), self.log.point(fetch.from()), entries));
    }
  }

  void proceed() {
    step++;
    finished = log.passesThrough(target);
    if (finished) {
      done.run();
    } else {
      ask(step, Session.RESEND_MILLIS);
    }
  }

  void receive(Message.Chunk chunk) {
    if (finished || chunk.from().position() != position) {
      return;
    }
    if (!log.passesThrough(chunk.from())) {
      Invariant.check(position > 0, "copies of one log start alike");
      position = Math.max(0, position - stride);
      stride *= STRIDE_GROWTH;
      proceed();
    } else if (!chunk.entries().isEmpty()) {
      log.merge(position, chunk.entries());
      position = Math.min(position + chunk.entries().size(), target.position());
      session.afterSync(() -> {}); // so that a power cut does not undo a long copy
      proceed();
    }
  }

  private void ask(long askingStep, long patience) {
    if (step == askingStep) {
      session.send(new Message.Fetch(session.name, position, target.position()));
      session.after(patience, () -> ask(askingStep, Math.min(2 * patience, MAX_RESEND_MILLIS)));
    }
  }
}
