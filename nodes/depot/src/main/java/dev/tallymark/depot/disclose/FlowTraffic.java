package dev.tallymark.depot.disclose;

import dev.tallymark.depot.disclose.TrafficSums.Count;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.RowOrder;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the tuples and bytes that one flow sends, until the ledger collects them. What programs
 * share is sent once, and counts in full for each of the flow's programs that reads it.
 */
public final class FlowTraffic {
  private record Counts(
      Long2ObjectMap<Count> byProgram,
      Long2ObjectMap<Count> byExtract,
      Long2ObjectMap<Count> byArrangement) {
    Counts() {
      this(
          new Long2ObjectOpenHashMap<>(),
          new Long2ObjectOpenHashMap<>(),
          new Long2ObjectOpenHashMap<>());
    }
  }

  private final ProgramSet programs;
  private final List<RowOrder.Wanted> arrangements;
  private final Consumer<FlowTraffic> collector;

  /** Null while there is nothing to collect. The feed's thread and the ledger's share it. */
  private @Nullable Counts counts;

  /** The collector is told, on the feed's thread, when there is something again. */
  FlowTraffic(List<Long> programs, RowOrder rows, Consumer<FlowTraffic> collector) {
    this.programs = ProgramSet.of(programs);
    arrangements = rows.arrangements();
    this.collector = collector;
  }

  /** For a flow of which no ledger is kept. */
  public static FlowTraffic uncollected() {
    return new FlowTraffic(List.of(), RowOrder.NONE, _ -> {});
  }

  public synchronized void sentForProgram(long program, int tuples, int bytes) {
    add(counts().byProgram, program, tuples, bytes);
  }

  public synchronized void sentForExtract(long extract, int tuples, int bytes) {
    add(counts().byExtract, extract, tuples, bytes);
  }

  public synchronized void sentForArrangement(long arrangement, int rows, int bytes) {
    add(counts().byArrangement, arrangement, rows, bytes);
  }

  /** Hands over all that it has counted since the last time. */
  void collect(TrafficSums sums) {
    if (!(take() instanceof Counts taken)) {
      return;
    }
    sums.addDerived(taken.byProgram);
    sums.addExtracts(programs, taken.byExtract);
    for (RowOrder.Wanted wanted : arrangements) {
      if (taken.byArrangement.get(wanted.id()) instanceof Count count) {
        sums.addRows(wanted.readers(), count);
      }
    }
  }

  private synchronized @Nullable Counts take() {
    Counts taken = counts;
    counts = null;
    return taken;
  }

  private Counts counts() {
    if (counts == null) {
      counts = new Counts();
      collector.accept(this);
    }
    return counts;
  }

  private static void add(Long2ObjectMap<Count> counts, long id, int tuples, int bytes) {
    Count count = TrafficSums.countOf(counts, id);
    count.tuples += tuples;
    count.bytes += bytes;
  }
}
