package dev.tallymark.depot.feed;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * What some extracts give for a run of entries. The tuples lie in the bytes of the job that made
 * the piece: for each shard the blocks, and then a directory of them.
 */
final class ExtractPiece {
  /** Facts of one entry for which an extract's functor had no value. */
  record UndefinedResults(int slot, long position, long count, long latestClock) {}

  private static final int BOUNDS_A_SHARD = 2;
  private static final int OVERHEAD_BYTES = 128;
  private static final int BYTES_A_REMARK = 48;

  final long from;
  final long to;

  /** The slots of the extracts that were too heavy. Their readers evaluate these entries alone. */
  final BitSet heavy;

  final List<UndefinedResults> undefined;

  /** Where each shard's directory starts and ends. */
  private final int[] bounds;

  private ExtractPiece(
      long from, long to, BitSet heavy, List<UndefinedResults> undefined, int[] bounds) {
    this.from = from;
    this.to = to;
    this.heavy = heavy;
    this.undefined = undefined;
    this.bounds = bounds;
  }

  /** For entries that were not evaluated at all. */
  static ExtractPiece allHeavy(long from, long to, BitSet slots, int shards) {
    return new ExtractPiece(from, to, slots, List.of(), new int[BOUNDS_A_SHARD * shards]);
  }

  /** Appends the outputs' blocks to {@code bytes}, and compresses the large ones. */
  static ExtractPiece write(
      long from,
      long to,
      Collection<ExtractOutput> outputs,
      List<UndefinedResults> undefined,
      int shards,
      Out bytes,
      Fuel fuel) {
    int[] bounds = new int[BOUNDS_A_SHARD * shards];
    var directory = new Out();
    for (int shard = 0; shard < shards; shard++) {
      for (ExtractOutput output : outputs) {
        for (SharedBlock block : output.finish(shard)) {
          byte[] stored = FlowWriter.sendsApart(block) ? block.compressed(fuel) : block.items();
          directory.natural(output.extract().slot()).natural(bytes.size()).natural(stored.length);
          directory.natural(FlowWriter.sendsApart(block) ? block.length() : 0);
          directory.fixed(block.extract()).natural(block.tuples());
          bytes.raw(stored);
        }
      }
      bounds[BOUNDS_A_SHARD * shard] = bytes.size();
      bounds[BOUNDS_A_SHARD * shard + 1] = bytes.raw(directory.toBytes()).size();
      directory.clear();
    }
    var heavy = new BitSet(0);
    outputs.stream().filter(ExtractOutput::isHeavy).forEach(one -> heavy.set(one.extract().slot()));
    var counted = new ArrayList<>(undefined);
    counted.removeIf(results -> heavy.get(results.slot));
    return new ExtractPiece(from, to, heavy, List.copyOf(counted), bounds);
  }

  /** Calls back with the shard's blocks of the extracts in these slots. */
  void read(SpooledBytes bytes, int shard, BitSet slots, Fuel fuel, Consumer<SharedBlock> each) {
    int start = bounds[BOUNDS_A_SHARD * shard];
    var directory = new In(bytes.read(start, bounds[BOUNDS_A_SHARD * shard + 1] - start));
    while (directory.hasMore()) {
      int slot = directory.index();
      int offset = directory.index();
      int length = directory.index();
      int expanded = directory.index();
      long extract = directory.fixed();
      int tuples = directory.index();
      fuel.spend(1);
      if (slots.get(slot)) {
        boolean compressed = expanded > 0;
        each.accept(
            new SharedBlock(
                bytes.read(offset, length),
                compressed ? expanded : length,
                compressed,
                extract,
                tuples));
      }
    }
  }

  long heapBytes() {
    return OVERHEAD_BYTES
        + (long) Integer.BYTES * bounds.length
        + (long) BYTES_A_REMARK * undefined.size();
  }
}
