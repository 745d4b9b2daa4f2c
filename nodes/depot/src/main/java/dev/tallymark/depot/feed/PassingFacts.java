package dev.tallymark.depot.feed;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.BitSet;

/**
 * Selects the facts that pass an engine's guard. It gives only their places in the log, so a fact
 * that many engines read is not copied for each.
 */
final class PassingFacts implements Selector {
  /** Is told which facts pass, of one entry after another. */
  interface Reader {
    void take(long position, BitSet rows);
  }

  private final Guard guard;

  PassingFacts(Guard guard) {
    this.guard = guard;
  }

  static void read(SharedBlock block, Reader reader) {
    for (var in = new In(block.items()); in.hasMore(); ) {
      reader.take(in.natural(), BitSet.valueOf(in.bytes()));
    }
  }

  @Override
  public Guard guard() {
    return guard;
  }

  @Override
  public Collector collector(Subscription subscription, HistoryScanner worker) {
    return new Collector() {
      private final Out places = new Out();
      private final BitSet rows = new BitSet();

      @Override
      public long take(HistoryScanner scanner) {
        int before = rows.length() / Byte.SIZE;
        rows.set(scanner.row());
        return rows.length() / Byte.SIZE - before;
      }

      @Override
      public void pause(long position) {
        if (!rows.isEmpty()) {
          places.natural(position).bytes(rows.toByteArray());
          rows.clear();
        }
      }

      @Override
      public void finish(HistoryPiece.Writer piece) {
        piece.add(worker.shards(), new SharedBlock(places.toBytes()));
      }
    };
  }
}
