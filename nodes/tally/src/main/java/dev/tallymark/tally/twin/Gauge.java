package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.Planned;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.StageCuts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a program's progress is read off its cuts. Most programs share one of a few ways. */
record Gauge(int lastStage, List<Integer> streams, boolean ticks) {
  static Gauge of(Planned planned) {
    Stream<Integer> streams =
        planned.streams().isEmpty()
            ? IntStream.range(0, planned.genesis().schema().streams().size()).boxed()
            : planned.streams().stream();
    return new Gauge(
        planned.plan().stages().size() - 1, streams.sorted().toList(), planned.plan().ticks());
  }

  /** With these cuts finished, every answer with a derivation stamped up to this time has left. */
  long read(StageCuts finished) {
    long through = Time.FOR_EVER;
    for (int stage = 1; stage <= lastStage; stage++) {
      Cut cut = finished.at(stage);
      if (cut == null) {
        return Time.NEVER;
      }
      through = ticks ? Math.min(through, cut.ticksKnownThrough()) : through;
      for (int stream : streams) {
        through = Math.min(through, cut.through(stream));
      }
    }
    return through;
  }
}
