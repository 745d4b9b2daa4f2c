package dev.tallymark.engine.query;

import org.jspecify.annotations.Nullable;

/** Holds once if its body has no binding. */
final class Absence extends Level {
  private final Query body;

  Absence(Query body) {
    this.body = body;
  }

  @Override
  @Nullable Level expect(long[] registers, @Nullable Match known) {
    return body.expect(known);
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
