package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The open waits of one output that no fact ties to the old version, and that the next one would
 * take for past. The old version keeps them.
 *
 * @param lastTick it keeps the ticks up to this one, as {@link TickWindow} says
 * @param nextTables it keeps the {@linkplain MovedDeadlines deadlines} that these tables move
 * @param changedAt the time to which, or before which, they move them
 * @param lastDeadline the latest of those, as the old tables have it
 */
public record PassedOver(
    long lastTick, List<String> nextTables, long changedAt, long lastDeadline) {
  static final PassedOver NONE = ticksUpTo(Time.NEVER);

  static PassedOver ticksUpTo(long lastTick) {
    return new PassedOver(lastTick, List.of(), Time.NEVER, Time.NEVER);
  }

  static void writeAll(SortedMap<String, PassedOver> byOutput, Out out) {
    out.list(byOutput.entrySet(), (one, o) -> one.getValue().write(o.text(one.getKey())));
  }

  static SortedMap<String, PassedOver> readAll(In in) {
    var byOutput = new TreeMap<String, PassedOver>();
    for (int left = in.index(); left > 0; left--) {
      byOutput.put(
          in.text(),
          new PassedOver(in.signed(), List.copyOf(in.list(In::text)), in.signed(), in.signed()));
    }
    return Collections.unmodifiableSortedMap(byOutput);
  }

  private void write(Out out) {
    out.signed(lastTick).list(nextTables, (table, o) -> o.text(table));
    out.signed(changedAt).signed(lastDeadline);
  }
}
