package dev.tallymark.depot.feed;

import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Collects an arrangement's rows from old facts, in blocks for each shard. */
final class RowCollector implements Selector.Collector {
  /** Each is a message, and a flow's window should hold several. */
  private static final int BLOCK_BYTES = 64 << 10;

  private record Block(int shard, SharedBlock rows) {}

  private final RowProjection projection;
  private final long since;
  private final Out[] open;
  private final int[] counts;
  private final List<Block> blocks = new ArrayList<>();

  RowCollector(RowProjection projection, long since, int shards) {
    this.projection = projection;
    this.since = since;
    open = Stream.generate(Out::new).limit(shards).toArray(Out[]::new);
    counts = new int[shards];
  }

  @Override
  public long take(HistoryScanner scanner) {
    OutgoingFact fact = scanner.fact();
    long clock = scanner.clock();
    if (clock < since || !projection.selects(fact.stored(), clock)) {
      return 0;
    }
    int shard = projection.shardOf(fact, open.length);
    Out out = open[shard];
    int before = out.size();
    projection.write(fact, clock, out);
    counts[shard]++;
    int after = out.size();
    if (after >= BLOCK_BYTES) {
      endBlock(shard);
    }
    return after - before;
  }

  @Override
  public void finish(HistoryPiece.Writer piece) {
    IntStream.range(0, open.length).filter(shard -> counts[shard] > 0).forEach(this::endBlock);
    blocks.forEach(block -> piece.add(block.shard, block.rows));
  }

  private void endBlock(int shard) {
    blocks.add(new Block(shard, new SharedBlock(open[shard].take(), 0, counts[shard])));
    counts[shard] = 0;
  }
}
