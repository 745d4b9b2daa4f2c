package dev.tallymark.tally.twin;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.exchange.StageCuts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * How far every depot has closed each stream, for the programs that are furthest ahead. It tells
 * live programs from those that work through history, with no regard to the time of day. Most live
 * answers wait for it to move.
 *
 * @param byStage from stage 1 on, a close for each stream
 */
record Present(List<LongList> byStage) {
  /** The seals of live programs do not all come at once. */
  private static final long LIVE_MILLIS = 60_000;

  static Present of(List<StageCuts> ofPrograms) {
    var byStage = new ArrayList<LongList>();
    for (StageCuts cuts : ofPrograms) {
      for (int stage = 1; cuts.at(stage) instanceof Cut cut; stage++) {
        if (byStage.size() < stage) {
          byStage.add(new LongArrayList());
        }
        raise(byStage.get(stage - 1), cut);
      }
    }
    return new Present(byStage);
  }

  /** Whether the depots have moved it, and not only some shard's later stages. */
  boolean hasNewCloseSince(Present before) {
    return !byStage.isEmpty()
        && (before.byStage.isEmpty() || !byStage.getFirst().equals(before.byStage.getFirst()));
  }

  /** Whether a program that has finished those cuts has history to work through. */
  boolean isFarAheadOf(StageCuts finished) {
    for (int stage = 1; stage <= byStage.size() && finished.at(stage) instanceof Cut cut; stage++) {
      LongList closes = byStage.get(stage - 1);
      for (int stream = 0; stream < closes.size(); stream++) {
        if (Saturating.add(cut.through(stream), LIVE_MILLIS) < closes.getLong(stream)) {
          return true;
        }
      }
    }
    return false;
  }

  private static void raise(LongList closes, Cut cut) {
    for (int stream = 0; stream < cut.streams(); stream++) {
      if (stream == closes.size()) {
        closes.add(cut.through(stream));
      }
      closes.set(stream, Math.max(closes.getLong(stream), cut.through(stream)));
    }
  }
}
