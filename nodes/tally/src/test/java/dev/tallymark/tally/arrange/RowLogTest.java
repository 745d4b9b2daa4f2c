package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowLogTest {
  private static final byte[] PREFIX = {9};

  private final Disk disk = new World(0).start("a", Host::disk).node();
  private final List<Batch.Edit> edits = new ArrayList<>();

  /** A twin that lends a copy scans from the first key, and must not read all the dropped rows. */
  @Test
  void droppedPiecesAreGoneAndAllButTheLastFewLieInDeletedRanges() {
    var log = new RowLog(recording(), PREFIX, 1);
    for (int piece = 0; piece < 1000; piece++) {
      log.append(new byte[] {1}, new RowLog.Extent(piece, piece + 1));
    }
    for (int floor : List.of(3, 10, 70, 71, 900)) {
      log.save(new RowLog.Floor(floor, 0), new Out());
      log.trim();
      assertThat(disk.scan(PREFIX, new byte[] {10}, 2000, 1 << 20)).hasSize(1000 - floor);
      long leapt = 0;
      for (Batch.Edit edit : edits) {
        if (edit instanceof Batch.DeleteRange(byte[] from, byte[] to) && pieceOf(from) <= leapt) {
          leapt = pieceOf(to);
        }
      }
      assertThat(floor - leapt).isLessThan(RowLog.PIECES_PER_RANGE);
    }
  }

  private static long pieceOf(byte[] key) {
    return new In(Arrays.copyOfRange(key, PREFIX.length, key.length)).fixed();
  }

  private Disk recording() {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("write")) {
                edits.addAll(((Batch) arguments[0]).edits());
              }
              return method.invoke(disk, arguments);
            });
  }
}
