package dev.tallymark.depot.feed;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;

/**
 * What a job's subscriptions give for a run of entries. The blocks lie in the job's bytes, and
 * after them a directory for each destination: every shard, and then the depot itself.
 */
final class HistoryPiece {
  /** Facts of one entry for which an extract's functor had no value. */
  record UndefinedResults(SharedExtract extract, long position, long count, long latestClock) {}

  /** Takes the results of one subscription after another. */
  static final class Writer {
    private final HistoryPiece piece;
    private final Out[] directories;
    private final Out bytes;
    private final Fuel fuel;
    private int subscription;

    Writer(long from, long to, int shards, Out bytes, Fuel fuel) {
      piece = new HistoryPiece(from, to, shards + 1);
      directories = Stream.generate(Out::new).limit(shards + 1L).toArray(Out[]::new);
      this.bytes = bytes;
      this.fuel = fuel;
    }

    /** What follows is of the subscription with this number. */
    Writer of(int number) {
      subscription = number;
      return this;
    }

    long from() {
      return piece.from;
    }

    /** It compresses a large block. */
    void add(int destination, SharedBlock block) {
      boolean compresses = FlowWriter.sendsApart(block);
      byte[] stored = compresses ? block.compressed(fuel) : block.items();
      directories[destination]
          .natural(subscription)
          .natural(bytes.size())
          .natural(stored.length)
          .natural(compresses ? block.length() : 0)
          .fixed(block.extract())
          .natural(block.tuples());
      bytes.raw(stored);
    }

    void leaveToReaders() {
      piece.leftToReaders.set(subscription);
    }

    void countUndefined(List<UndefinedResults> results) {
      piece.undefined.addAll(results);
    }

    HistoryPiece finish() {
      piece.bounds[0] = bytes.size();
      for (int i = 0; i < directories.length; i++) {
        piece.bounds[i + 1] = bytes.raw(directories[i].toBytes()).size();
      }
      return piece;
    }
  }

  private static final int OVERHEAD_BYTES = 128;
  private static final int BYTES_A_REMARK = 48;

  final long from;
  final long to;

  /**
   * The numbers of the extracts that were too heavy. Their readers evaluate these entries alone.
   */
  final BitSet leftToReaders = new BitSet(0);

  final List<UndefinedResults> undefined = new ArrayList<>(0);

  /** Where each destination's directory starts, and then where the last ends. */
  private final int[] bounds;

  private HistoryPiece(long from, long to, int destinations) {
    this.from = from;
    this.to = to;
    bounds = new int[destinations + 1];
  }

  /** Calls back with a destination's blocks of the wanted subscriptions, and their numbers. */
  void read(
      SpooledBytes bytes,
      int destination,
      IntPredicate wanted,
      Fuel fuel,
      ObjIntConsumer<SharedBlock> each) {
    int start = bounds[destination];
    var directory = new In(bytes.read(start, bounds[destination + 1] - start));
    while (directory.hasMore()) {
      int number = directory.index();
      int offset = directory.index();
      int length = directory.index();
      int expanded = directory.index();
      long extract = directory.fixed();
      int tuples = directory.index();
      fuel.spend(1);
      if (wanted.test(number)) {
        boolean compressed = expanded > 0;
        each.accept(
            new SharedBlock(
                bytes.read(offset, length),
                compressed ? expanded : length,
                compressed,
                extract,
                tuples),
            number);
      }
    }
  }

  long heapBytes() {
    return OVERHEAD_BYTES
        + (long) Integer.BYTES * bounds.length
        + (long) BYTES_A_REMARK * undefined.size();
  }
}
