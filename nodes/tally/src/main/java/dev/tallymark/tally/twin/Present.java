package dev.tallymark.tally.twin;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.Arrays;
import java.util.List;

/**
 * How far each stream is closed for the programs that are furthest ahead. It tells live programs
 * from those that work through history, with no regard to the time of day.
 */
final class Present {
  /** The seals of live programs do not all come at once. */
  private static final long LIVE_MILLIS = 60_000;

  private long[] closes = {};

  Present(List<StageCuts> ofPrograms) {
    for (StageCuts cuts : ofPrograms) {
      if (cuts.at(1) instanceof Cut cut) {
        int known = closes.length;
        closes = known < cut.streams() ? Arrays.copyOf(closes, cut.streams()) : closes;
        for (int stream = 0; stream < cut.streams(); stream++) {
          closes[stream] =
              Math.max(stream < known ? closes[stream] : Time.NEVER, cut.through(stream));
        }
      }
    }
  }

  /** Whether a program that has finished those cuts has history to work through. */
  boolean isFarAheadOf(StageCuts finished) {
    if (finished.at(1) instanceof Cut cut) {
      for (int stream = 0; stream < closes.length; stream++) {
        if (Saturating.add(cut.through(stream), LIVE_MILLIS) < closes[stream]) {
          return true;
        }
      }
    }
    return false;
  }
}
