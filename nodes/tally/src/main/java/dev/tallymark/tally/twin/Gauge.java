package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How a program's progress is read off its cuts. Most programs share one of a few ways. */
public record Gauge(int lastStage, List<Integer> streams, boolean ticks) {
  public static Gauge of(Planned planned) {
    return new Gauge(
        planned.plan().stages().size() - 1,
        planned.streams().stream().sorted().toList(),
        planned.plan().ticks());
  }

  /** With these cuts finished, every answer with a derivation stamped up to this time has left. */
  long read(StageCuts finished) {
    long through = Time.FOR_EVER;
    for (int stage = 1; stage <= lastStage; stage++) {
      Cut cut = finished.at(stage);
      if (cut == null) {
        return Time.NEVER;
      }
      through = Math.min(through, under(cut));
    }
    return through;
  }

  /**
   * The cut of the stage that is furthest behind, or null if one has none. That need not be the
   * last, since a stage goes on with what the faster twin of each shard has sent it.
   */
  @Nullable Cut hindmost(StageCuts finished) {
    Cut hindmost = finished.at(lastStage);
    for (int stage = lastStage - 1; stage >= 1 && hindmost != null; stage--) {
      Cut cut = finished.at(stage);
      hindmost = cut == null || under(cut) < under(hindmost) ? cut : hindmost;
    }
    return hindmost;
  }

  boolean lagsInLaterStages(StageCuts cuts) {
    return cuts.at(1) instanceof Cut first && read(cuts) < under(first);
  }

  /** The progress once every stage has finished this cut. */
  public long under(Cut cut) {
    long through = streams.isEmpty() ? furthestOpenStream(cut) : Time.FOR_EVER;
    for (int stream : streams) {
      through = Math.min(through, cut.through(stream));
    }
    return ticks ? Math.min(through, cut.ticksKnownThrough()) : through;
  }

  /** A program of tables needs no close, but a progress of "for ever" would bar its next table. */
  private static long furthestOpenStream(Cut cut) {
    return IntStream.range(0, cut.streams())
        .filter(stream -> !cut.roster().isReference(stream))
        .mapToLong(cut::through)
        .filter(through -> through != Time.FOR_EVER)
        .max()
        .orElse(Time.FOR_EVER);
  }
}
