package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.Host;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Evaluates some extracts over a stretch of the log, for every shard, on a history worker. */
final class ExtractJob extends HistoryWorkers.Job {
  /** A twin keeps the depots in step by their closes, so a piece this large ends at the next. */
  private static final int FACTS_A_PIECE = 4_096;

  /** Beyond this, the rest is left to the readers, who have quotas and wait for their twins. */
  private static final long MAX_OUTPUT_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final long WORK_A_FACT = 2;
  private static final long WORK_A_MATCH = 2;

  final long from;
  final long to;
  final Extracts.Snapshot extracts;

  private final WorkerExtracts.Pool pool;
  private final BiConsumer<ExtractJob, byte[]> done;
  private final List<ExtractPiece> pieces = new ArrayList<>();
  private long facts;
  private long outputBytes;

  /** Null before it begins, and once it is finished. */
  private @Nullable Progress progress;

  /** {@code done} is given the bytes that the pieces refer to. */
  ExtractJob(
      long from,
      long to,
      Extracts.Snapshot extracts,
      WorkerExtracts.Pool pool,
      BiConsumer<ExtractJob, byte[]> done) {
    this.from = from;
    this.to = to;
    this.extracts = extracts;
    this.pool = pool;
    this.done = done;
  }

  /** In the order of the log. Entries that gave nothing may be in none. */
  List<ExtractPiece> pieces() {
    return pieces;
  }

  long facts() {
    return facts;
  }

  /** Before compression. */
  long outputBytes() {
    return outputBytes;
  }

  @Override
  boolean proceed(int worker, Host host, CommittedLog log, Fuel fuel) {
    if (progress == null) {
      progress = new Progress(pool.of(worker, host, log));
    }
    return progress.proceed(log, fuel);
  }

  @Override
  void finish() {
    if (progress instanceof Progress complete) {
      progress = null;
      done.accept(this, complete.bytes.toBytes());
    }
  }

  private final class Progress {
    final Out bytes = new Out();
    private final WorkerExtracts own;
    private final Map<SharedExtract, ExtractOutput> outputs = new LinkedHashMap<>();
    private final List<ExtractPiece.UndefinedResults> undefined = new ArrayList<>();
    private final List<SharedExtract> matched = new ArrayList<>();
    private final Consumer<SharedExtract> match = matched::add;
    private final Function<SharedExtract, ExtractOutput> outputOf = this::outputOf;
    private final LocatedFact fact = new LocatedFact();
    private Repeats.Reading reading = new Repeats.Reading(from);
    private long pieceFrom = from;
    private long factsBeforePiece;
    private long position = from;
    private int nextFact;

    Progress(WorkerExtracts own) {
      this.own = own;
    }

    boolean proceed(CommittedLog log, Fuel fuel) {
      GuardIndex<SharedExtract> index = own.prepare(extracts);
      do {
        fuel.spend(Fuel.A_READ);
        Entry entry = log.read(position);
        if (entry instanceof Entry.Facts some && !evaluate(some, index, fuel)) {
          break;
        }
        reading = new Repeats.Reading(++position);
        if (position == to
            || (entry instanceof Entry.Close && facts - factsBeforePiece >= FACTS_A_PIECE)) {
          endPiece(fuel);
        }
      } while (position < to && fuel.isLeft());
      if (position < to && outputBytes > MAX_OUTPUT_BYTES) {
        // What it has left out as a repeat was derived before, so the readers will have that too.
        pieces.add(ExtractPiece.allHeavy(pieceFrom, to, extracts.slots(), own.works().shards()));
        position = to;
      }
      return position == to;
    }

    /** Goes on with an entry, and says whether it is complete. */
    private boolean evaluate(Entry.Facts entry, GuardIndex<SharedExtract> index, Fuel fuel) {
      FactBatch batch = FactBatch.of(entry.rows());
      Relation stream = own.works().genesis().schema().streams().get(entry.stream());
      int clock = stream.indexOf(Column.Role.CLOCK);
      int[] privateColumns = stream.columnsWith(Column.Role.PRIVATE);
      Consumer<SharedExtract> charge = _ -> fuel.spend(1);
      nextFact = index.hasAny(entry.stream()) ? nextFact : batch.size();
      for (boolean first = true;
          nextFact < batch.size() && (first || fuel.isLeft());
          first = false) {
        fact.open(batch, nextFact++, own.works().added().get(entry.stream()));
        index.find(entry.stream(), fact, match, charge);
        fuel.spend(WORK_A_FACT);
        if (!matched.isEmpty()) {
          apply(entry.stream(), fact.number(clock), fact.sizeWithout(privateColumns), fuel);
        }
      }
      for (ExtractOutput output : outputs.values()) {
        output.extract().putDown();
        if (output.takeUndefined() instanceof Long count) {
          SharedExtract extract = output.extract();
          noteUndefined(extract.slot(), count, extract.latestUndefinedClock());
        }
      }
      if (nextFact < batch.size()) {
        return false;
      }
      facts += batch.size();
      nextFact = 0;
      return true;
    }

    private void apply(int stream, long clock, int publicBytes, Fuel fuel) {
      long before = own.extractor().work();
      own.extractor().show(stream, fact.toBytes());
      for (int i = 0; i < matched.size(); i++) {
        outputBytes += matched.get(i).apply(own.extractor(), outputOf, publicBytes, clock);
      }
      fuel.spend(WORK_A_MATCH * matched.size() + own.extractor().work() - before);
      matched.clear();
    }

    /** An entry is counted once for each extract, also if it took several slices. */
    private void noteUndefined(int slot, long count, long latestClock) {
      long earlier = 0;
      for (int i = undefined.size() - 1; i >= 0 && undefined.get(i).position() == position; i--) {
        earlier += undefined.get(i).slot() == slot ? undefined.remove(i).count() : 0;
      }
      undefined.add(
          new ExtractPiece.UndefinedResults(slot, position, earlier + count, latestClock));
    }

    private ExtractOutput outputOf(SharedExtract extract) {
      ExtractOutput output =
          outputs.computeIfAbsent(
              extract, _ -> new ExtractOutput(extract, reading, own.works().shards()));
      output.continueWith(reading);
      return output;
    }

    private void endPiece(Fuel fuel) {
      for (ExtractOutput output : outputs.values()) {
        if (!output.isHeavy()) {
          output.extract().succeeded(pieceFrom, 0);
        }
      }
      if (!outputs.isEmpty()) {
        int shards = own.works().shards();
        pieces.add(
            ExtractPiece.write(
                pieceFrom, position, outputs.values(), undefined, shards, bytes, fuel));
      }
      outputs.clear();
      undefined.clear();
      pieceFrom = position;
      factsBeforePiece = facts;
    }
  }
}
