package dev.tallymark.engine.query;

import dev.tallymark.engine.store.Index;
import dev.tallymark.engine.store.Rows;
import org.jspecify.annotations.Nullable;

/** Holds once if its body has no binding. */
final class Absence extends Level {
  private final Query body;

  Absence(Query body) {
    this.body = body;
  }

  @Override
  @Nullable Index expect(long[] registers) {
    return body.expect(Rows.NONE);
  }

  @Override
  void open(long[] registers) {
    body.start();
  }

  @Override
  Outcome next(long[] registers) {
    Outcome outcome = body.next();
    finished = outcome != Outcome.PAUSED;
    return switch (outcome) {
      case FOUND -> Outcome.DONE;
      case DONE -> Outcome.FOUND;
      case PAUSED -> Outcome.PAUSED;
    };
  }
}
