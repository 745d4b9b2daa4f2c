package dev.tallymark.depot.disclose;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.analyzer.share.Outline;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.RowOrder;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the tuples and bytes that one flow sends, until the ledger collects them. What programs
 * share is sent once, and counts in full for each of the flow's programs that reads it.
 */
public final class FlowTraffic {
  /** Takes what one program is charged. */
  interface Charges {
    void add(Deployment program, long tuples, long bytes);
  }

  private static final class Count {
    long tuples;
    long bytes;
  }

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

  private final List<Long> programs;
  private final List<RowOrder.Wanted> arrangements;
  private final Consumer<FlowTraffic> collector;

  /** Null while there is nothing to collect. The feed's thread and the ledger's share it. */
  private @Nullable Counts counts;

  /** The collector is told, on the feed's thread, when there is something again. */
  FlowTraffic(List<Long> programs, RowOrder rows, Consumer<FlowTraffic> collector) {
    this.programs = programs;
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
  void collect(
      Map<Long, Deployment> runs, Function<Deployment, Outline> outlines, Charges charges) {
    if (!(take() instanceof Counts taken)) {
      return;
    }
    for (long id : programs) {
      if (runs.get(id) instanceof Deployment program) {
        charge(program, taken.byProgram.get(id), charges);
        outlines.apply(program).extracts().stream()
            .mapToLong(Extract::id)
            .distinct()
            .forEach(extract -> charge(program, taken.byExtract.get(extract), charges));
      }
    }
    for (RowOrder.Wanted wanted : arrangements) {
      for (long id : wanted.readers()) {
        if (runs.get(id) instanceof Deployment program) {
          charge(program, taken.byArrangement.get(wanted.id()), charges);
        }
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
    Count count = counts.computeIfAbsent(id, _ -> new Count());
    count.tuples += tuples;
    count.bytes += bytes;
  }

  private static void charge(Deployment program, @Nullable Count count, Charges charges) {
    if (count != null) {
      charges.add(program, count.tuples, count.bytes);
    }
  }
}
