package dev.tallymark.depot.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Collects an extract's tuples from old facts, with a worker's copy of it. */
final class ExtractCollector implements Selector.Collector {
  private final SharedExtract original;
  private final SharedExtract copy;
  private final Subscription subscription;
  private final ExtractOutput output;
  private final Function<SharedExtract, ExtractOutput> outputOf;
  private final int shards;
  private final List<HistoryPiece.UndefinedResults> undefined = new ArrayList<>(0);

  ExtractCollector(SharedExtract original, Subscription subscription, HistoryScanner scanner) {
    this.original = original;
    this.subscription = subscription;
    copy = scanner.copyOf(original);
    shards = scanner.shards();
    output = new ExtractOutput(copy, scanner.reading(), shards);
    outputOf = _ -> output;
  }

  @Override
  public long take(HistoryScanner scanner) {
    copy.serve(subscription);
    output.continueWith(scanner.reading());
    return copy.apply(scanner.extractor(), outputOf, scanner.publicBytes(), scanner.clock());
  }

  /** An entry is counted once, also if it took several slices. */
  @Override
  public void pause(long position) {
    copy.putDown();
    if (output.takeUndefined() instanceof Long count) {
      boolean goesOn = !undefined.isEmpty() && undefined.getLast().position() == position;
      long all = count + (goesOn ? undefined.removeLast().count() : 0);
      undefined.add(
          new HistoryPiece.UndefinedResults(original, position, all, copy.latestUndefinedClock()));
    }
  }

  @Override
  public void finish(HistoryPiece.Writer piece) {
    if (output.isHeavy()) {
      piece.leaveToReaders();
      return;
    }
    copy.succeeded(piece.from(), 0);
    piece.countUndefined(undefined);
    for (int shard = 0; shard < shards; shard++) {
      for (SharedBlock block : output.finish(shard)) {
        piece.add(shard, block);
      }
    }
  }
}
