package dev.tallymark.node.line;

import dev.tallymark.node.FullLine;
import dev.tallymark.node.Precedence;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells from periods of a few seconds whether a line is full. For people only. */
final class LineMeter {
  private static final long PERIOD_MILLIS = 5_000;

  /** Messages wait for a moment after each close, and that is no full line. */
  private static final int FULL_PERCENT = 75;

  private final long[] waitedMillis = new long[Precedence.values().length];
  private List<Precedence> waiting = List.of();
  private Optional<FullLine> last = Optional.empty();
  private long beganAt;
  private long notedAt;
  private long bytes;

  LineMeter(long now) {
    beganAt = now;
    notedAt = now;
  }

  void carried(long more) {
    bytes += more;
  }

  /** These wait for room from now on. */
  void note(List<Precedence> blocked, long now) {
    waiting.forEach(one -> waitedMillis[one.ordinal()] += now - notedAt);
    waiting = blocked;
    notedAt = now;
    long period = now - beganAt;
    if (period >= PERIOD_MILLIS) {
      List<Precedence> held =
          Stream.of(Precedence.values())
              .filter(one -> 100 * waitedMillis[one.ordinal()] >= FULL_PERCENT * period)
              .toList();
      last =
          held.isEmpty()
              ? Optional.empty()
              : Optional.of(new FullLine(1_000 * bytes / period, held));
      Arrays.fill(waitedMillis, 0);
      bytes = 0;
      beganAt = now;
    }
  }

  Optional<FullLine> fullness(long now) {
    note(waiting, now);
    return last;
  }
}
