package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.node.Host;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stretch of the log on a history worker, and evaluates some subscriptions over it, for
 * every shard.
 */
final class HistoryJob extends HistoryWorkers.Job {
  /**
   * What a job should give, before compression. It ends early at twice that. More would not fit
   * where a depot's collector keeps young objects, and would swell its heap.
   */
  static final long USUAL_OUTPUT_BYTES =
      Math.min(512 << 10, Runtime.getRuntime().maxMemory() / 512);

  /** A twin keeps the depots in step by their closes, so a piece this large ends at the next. */
  private static final int FACTS_A_PIECE = 4_096;

  private static final int BYTES_A_PIECE = 192 << 10;
  private static final int MOST_FACTS_A_PIECE = 32_768;

  /** Beyond this, extracts are left to their readers, who have quotas and wait for their twins. */
  private static final long MAX_OUTPUT_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final long WORK_A_FACT = 2;
  private static final long WORK_A_MATCH = 2;

  final long from;
  final SubscriptionList subscriptions;

  /** How many passes have taken its results. For the lane's thread. */
  int takers;

  private final HistoryScanner.Pool pool;
  private final BiConsumer<HistoryJob, byte[]> done;
  private final List<HistoryPiece> pieces = new ArrayList<>();
  private long to;
  private long facts;
  private long outputBytes;

  /** Null before it begins, and once it is finished. */
  private @Nullable Progress progress;

  /** {@code done} is given the bytes that the pieces refer to. */
  HistoryJob(
      long from,
      long to,
      SubscriptionList subscriptions,
      HistoryScanner.Pool pool,
      BiConsumer<HistoryJob, byte[]> done) {
    this.from = from;
    this.to = to;
    this.subscriptions = subscriptions;
    this.pool = pool;
    this.done = done;
  }

  /** Once it is finished, the entry after its last. */
  long to() {
    return to;
  }

  /** In the order of the log. Entries that gave nothing may be in none. */
  List<HistoryPiece> pieces() {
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
    private final HistoryScanner scanner;

    /** By the number of a subscription, for those that have had a fact of the current piece. */
    private final Selector.@Nullable Collector[] collectors;

    private final IntArrayList collecting = new IntArrayList();
    private final Consumer<Integer> offer = this::offer;

    /** The subscriptions whose readers must evaluate the current piece themselves. */
    private final BitSet leftToReaders = new BitSet(0);

    private Repeats.Reading reading = new Repeats.Reading(from);
    private long pieceFrom = from;
    private long factsBeforePiece;
    private long bytesBeforePiece;
    private long position = from;
    private int nextFact;
    private int matches;

    Progress(HistoryScanner scanner) {
      this.scanner = scanner;
      collectors = new Selector.Collector[subscriptions.all().size()];
    }

    boolean proceed(CommittedLog log, Fuel fuel) {
      GuardIndex<Integer> index = scanner.indexOf(subscriptions);
      do {
        OptionalInt stream = log.knownStream(position);
        boolean isOfUse = stream.isEmpty() || index.hasAny(stream.getAsInt());
        fuel.spend(isOfUse ? Fuel.A_READ : 1);
        Entry entry = isOfUse ? log.read(position) : null;
        if (entry instanceof Entry.Facts some && !evaluate(some, index, fuel)) {
          break;
        }
        reading = new Repeats.Reading(++position);
        if (outputBytes > 2 * USUAL_OUTPUT_BYTES || !leftToReaders.isEmpty()) {
          to = position;
        }
        long inPiece = facts - factsBeforePiece;
        boolean isLarge =
            inPiece >= FACTS_A_PIECE || outputBytes - bytesBeforePiece >= BYTES_A_PIECE;
        if (position == to
            || inPiece >= MOST_FACTS_A_PIECE
            || (isLarge && entry instanceof Entry.Close)) {
          endPiece(fuel);
        }
      } while (position < to && fuel.isLeft());
      if (position < to && outputBytes > MAX_OUTPUT_BYTES) {
        // What it has left out as a repeat was derived before, so the readers will have that too.
        for (int number = 0; number < collectors.length; number++) {
          leftToReaders.set(number, subscriptions.selector(number).mayBeLeftToReaders());
        }
      }
      return position == to;
    }

    /** Goes on with an entry, and says whether it is complete. */
    private boolean evaluate(Entry.Facts entry, GuardIndex<Integer> index, Fuel fuel) {
      FactBatch batch = FactBatch.of(entry.rows());
      if (index.hasAny(entry.stream())) {
        scanner.enter(reading, entry.stream());
        Consumer<Integer> charge = _ -> fuel.spend(1);
        for (int first = nextFact;
            nextFact < batch.size() && (nextFact == first || fuel.isLeft()); ) {
          long before = scanner.work();
          matches = 0;
          index.find(entry.stream(), scanner.open(batch, nextFact++), offer, charge);
          fuel.spend(WORK_A_FACT + WORK_A_MATCH * matches + scanner.work() - before);
        }
        collecting.forEach(number -> requireNonNull(collectors[number]).pause(position));
        if (nextFact < batch.size()) {
          return false;
        }
      }
      facts += batch.size();
      nextFact = 0;
      return true;
    }

    private void offer(int number) {
      if (leftToReaders.get(number)) {
        return;
      }
      Selector.Collector collector = collectors[number];
      if (collector == null) {
        collector =
            subscriptions.selector(number).collector(subscriptions.all().get(number), scanner);
        collectors[number] = collector;
        collecting.add(number);
      }
      matches++;
      outputBytes += collector.take(scanner);
    }

    private void endPiece(Fuel fuel) {
      if (!collecting.isEmpty() || !leftToReaders.isEmpty()) {
        var piece = new HistoryPiece.Writer(pieceFrom, position, scanner.shards(), bytes, fuel);
        leftToReaders.stream().forEach(number -> piece.of(number).leaveToReaders());
        collecting.forEach(
            number -> {
              if (!leftToReaders.get(number)) {
                requireNonNull(collectors[number]).finish(piece.of(number));
              }
              collectors[number] = null;
            });
        collecting.clear();
        pieces.add(piece.finish());
      }
      pieceFrom = position;
      factsBeforePiece = facts;
      bytesBeforePiece = outputBytes;
    }
  }
}
