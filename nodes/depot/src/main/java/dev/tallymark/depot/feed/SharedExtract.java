package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.share.Form;
import dev.tallymark.engine.Extractor;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.token.Blinder;
import dev.tallymark.node.Watchdog;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One extract at this depot, and the programs that read it. It is evaluated once for them all, for
 * as long as a fact costs less than the fact earns under the smallest quota. For an entry that
 * costs more, each reader evaluates it alone, under its own runaway guard.
 */
final class SharedExtract implements Selector {
  private static final long WORK_A_FACT = 500;
  private static final long OUTPUT_A_FACT = 1_024;
  private static final int TUPLE_OVERHEAD_BYTES = 16;
  private static final int MOST_ENTRIES_UNTRIED = 1_024;

  /** Its part of the {@link ExtractCosts}. */
  long chargedWork;

  private final Works works;
  private final int slot;
  private final Form form;
  private final Guard guard;
  private final List<Program> readers = new ArrayList<>(1);
  private final Undefined undefined;
  private long earliestSince = Time.FOR_EVER;
  private long latestSince = Time.NEVER;
  private long latestUndefinedClock = Time.NEVER;

  // These are made when a fact first passes the guard, and for most extracts none does.
  private Extractor.@Nullable Lens lens;
  private @Nullable Send send;
  private int[] blindedColumns = {};
  private @Nullable Repeats repeats;

  private @Nullable ExtractOutput current;
  private long output;
  private int failures;
  private int untried;

  SharedExtract(Works works, int slot, Form form, Guard guard) {
    this.slot = slot;
    this.works = works;
    this.form = form;
    this.guard = guard;
    undefined = new Undefined(works);
  }

  /** On a history worker's thread. The copy has no readers, and is told whom to {@link #serve}. */
  SharedExtract copyFor(Works worker) {
    return new SharedExtract(worker, slot, form, guard);
  }

  @Override
  public Collector collector(Subscription subscription, HistoryScanner scanner) {
    return new ExtractCollector(this, subscription, scanner);
  }

  @Override
  public Subscription widen(Subscription wanted) {
    return wanted.union(new Subscription(this, earliestSince, latestSince));
  }

  @Override
  public boolean mayBeLeftToReaders() {
    return true;
  }

  void serve(Subscription readers) {
    earliestSince = readers.earliestSince();
    latestSince = readers.latestSince();
  }

  long latestUndefinedClock() {
    return latestUndefinedClock;
  }

  /** Counts what a copy has met. */
  void countUndefined(HistoryPiece.UndefinedResults results) {
    undefined.add(results.position(), results.count());
    latestUndefinedClock = Math.max(latestUndefinedClock, results.latestClock());
  }

  Form form() {
    return form;
  }

  @Override
  public Guard guard() {
    return guard;
  }

  /** A small number, which no other extract has for as long as this one has readers. */
  int slot() {
    return slot;
  }

  List<Program> readers() {
    return readers;
  }

  /** The count is shared, so a reader is spared it only if it can see none of those facts. */
  long undefinedResults(Program reader) {
    return reader.since() > latestUndefinedClock ? 0 : undefined.count();
  }

  void add(Program reader) {
    readers.add(reader);
    if (undefined.count() > 0) {
      works.undefinedChanges().note();
    }
    earliestSince = Math.min(earliestSince, reader.since());
    latestSince = Math.max(latestSince, reader.since());
  }

  void remove(Program reader) {
    readers.remove(reader);
    earliestSince = readers.stream().mapToLong(Program::since).min().orElse(Time.FOR_EVER);
    latestSince = readers.stream().mapToLong(Program::since).max().orElse(Time.NEVER);
  }

  /**
   * Adds what follows from the extractor's current fact to its output, and returns about how many
   * bytes that was.
   *
   * @param publicBytes the fact's size without its private values. Whether an extract is too costly
   *     shows on the wire, so it must not depend on their lengths (I1).
   */
  long apply(
      Extractor extractor,
      Function<SharedExtract, ExtractOutput> outputs,
      int publicBytes,
      long clock) {
    if (clock < earliestSince) {
      return 0;
    }
    if (current == null) {
      current = outputs.apply(this);
    }
    ExtractOutput into = current;
    if (into.isHeavy()) {
      return 0;
    }
    long undefinedBefore = extractor.undefinedResults();
    output = 0;
    if (!evaluate(extractor, WORK_A_FACT + publicBytes) || output > OUTPUT_A_FACT) {
      close();
      into.giveUp();
      untried = Math.min(MOST_ENTRIES_UNTRIED, (1 << Math.min(failures++, 30)) - 1);
    }
    if (extractor.undefinedResults() > undefinedBefore) {
      into.countUndefined(extractor.undefinedResults() - undefinedBefore);
      latestUndefinedClock = Math.max(latestUndefinedClock, clock);
    }
    return Math.min(output, OUTPUT_A_FACT);
  }

  /** Whether to try it on one more entry. Each failure in a row doubles the number left out. */
  boolean isWorthTrying() {
    if (untried == 0) {
      return true;
    }
    untried--;
    return false;
  }

  /** It has been evaluated for a whole entry. */
  void succeeded(long position, long undefinedResults) {
    failures = 0;
    undefined.add(position, undefinedResults);
  }

  /** To be called whenever a pass that it has taken part in pauses or ends. */
  void putDown() {
    current = null;
  }

  void close() {
    if (lens != null) {
      lens.close();
      lens = null;
    }
    if (repeats != null) {
      repeats.forget();
    }
  }

  /** An extract that the watchdog blames is left to its readers, who then answer for it. */
  private boolean evaluate(Extractor extractor, long fuel) {
    Watchdog watchdog = works.host().watchdog();
    return watchdog.verdict(form.id()).isEmpty()
        && watchdog.watch(form.id(), 0, () -> lens(extractor).apply(fuel));
  }

  private Extractor.Lens lens(Extractor extractor) {
    if (lens == null) {
      Fitting fitting = works.fitExtract(form);
      send = fitting.stage().sends().getFirst();
      blindedColumns = Blinder.columnsOf(fitting.stage())[0];
      repeats = repeats == null ? new Repeats(fitting.stage(), works.room()) : repeats;
      lens = extractor.lens(fitting.stage(), fitting.statics(), this::collect);
    }
    return lens;
  }

  private void collect(Tuple tuple) {
    ExtractOutput into = requireNonNull(current);
    output += tuple.values().length + TUPLE_OVERHEAD_BYTES;
    if (output <= OUTPUT_A_FACT
        && requireNonNull(repeats).isNews(into.reading(), tuple, latestSince)) {
      into.add(requireNonNull(send), works.blinder().blind(tuple, blindedColumns));
    }
  }
}
