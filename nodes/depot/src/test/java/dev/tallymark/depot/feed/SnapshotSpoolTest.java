package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Readers;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A state on its way into the log is never in memory as a whole (N5). */
class SnapshotSpoolTest {
  private static final int PIECE = SnapshotSpool.PIECE_BYTES;
  private static final byte[] PREFIX = Space.LOG.key().octet(99).toBytes();

  private final Disk disk = new World(1).start("d", host -> host).node().disk();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, PIECE, PIECE + 1, 5 * PIECE, 5 * PIECE + 77})
  void allButTheLastPieceWaitOnTheDiskUntilTheyAreRead(int length) throws IOException {
    byte[] state = new byte[length];
    new Random(1).nextBytes(state);
    var spool = new SnapshotSpool(disk, PREFIX);
    spool.write(state, 0, length / 3);
    spool.write(state, length / 3, length - length / 3);
    Readers.Snapshot snapshot = spool.finish(5);

    assertThat(snapshot.pieces()).isEqualTo(Math.ceilDiv(length, PIECE));
    assertThat(onDisk()).hasSize(Math.max(0, snapshot.pieces() - 1));
    assertThat(snapshot.open().readAllBytes()).isEqualTo(state);
    assertThat(onDisk()).isEmpty();
  }

  private List<Disk.Item> onDisk() {
    return disk.scan(PREFIX, Space.after(PREFIX), 100, Integer.MAX_VALUE);
  }
}
