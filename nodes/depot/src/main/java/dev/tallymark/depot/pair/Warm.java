package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Point;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A spare's copying of what is committed, so that there is little left to copy when it is needed.
 */
final class Warm extends Session {
  enum Outcome {
    WARM,
    /** It has committed entries that the owner lacks. They may be the true ones, so they stay. */
    OF_ANOTHER_HISTORY
  }

  private final CatchUp catchUp;
  private final long began = self.host.clock().steadyMillis();
  private boolean isStale;

  Warm(Self self, String owner, Message.Beat beat, Consumer<Outcome> done) {
    super(self, owner, Message.NO_SESSION);
    Point committed = beat.committed();
    boolean lacksEntries = !self.log.passesThrough(committed);
    catchUp =
        new CatchUp(
            this,
            committed,
            _ -> done.accept(Outcome.OF_ANOTHER_HISTORY),
            () -> {
              self.log.commit(committed.position());
              if (self.log.length() == committed.position()) {
                self.save(self.standing().warmedIn(beat.termId()));
              }
              if (lacksEntries) {
                afterSync(() -> {});
              }
              done.accept(Outcome.WARM);
            });
  }

  /** It still lacks something that was committed this long ago. */
  long ageMillis() {
    return self.host.clock().steadyMillis() - began;
  }

  /** It is not ended for that, since a long chunk may be what keeps the line busy. */
  void ownerFellSilent() {
    isStale = true;
  }

  /** Whether the owner may have another log by now, so that its next beat is to go by. */
  boolean isStale() {
    return isStale;
  }

  void start(Optional<Message.Chunk> unasked) {
    unasked.filter(catchUp::isJustWhatItLacks).ifPresentOrElse(catchUp::receive, catchUp::proceed);
  }

  @Override
  void receive(Message.InSession message) {
    if (message instanceof Message.Chunk chunk) {
      long before = self.log.length();
      catchUp.receive(chunk);
      isStale &= self.log.length() == before;
    } else if (message instanceof Message.Rebase rebase) {
      catchUp.receive(rebase.base());
    }
  }
}
