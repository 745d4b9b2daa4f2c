package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Point;

/**
 * A spare's copying of what is committed, so that there is little left to copy when it is needed.
 */
final class Warm extends Session {
  private final CatchUp catchUp;

  Warm(Self self, String owner, Point committed, Runnable done) {
    super(self, owner, Message.NO_SESSION);
    catchUp =
        new CatchUp(
            this,
            committed,
            () -> {
              self.log.commit(committed.position());
              done.run();
            });
  }

  void start() {
    catchUp.proceed();
  }

  @Override
  void receive(Message.InSession message) {
    if (message instanceof Message.Chunk chunk) {
      catchUp.receive(chunk);
    } else if (message instanceof Message.Rebase rebase) {
      catchUp.receive(rebase.base());
    }
  }
}
