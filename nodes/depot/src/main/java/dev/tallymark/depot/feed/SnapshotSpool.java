package dev.tallymark.depot.feed;

import dev.tallymark.depot.Readers;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.Out;
import java.io.OutputStream;
import java.util.Optional;

/**
 * Takes a state on its way into the log. All but its last piece wait on the disk, among the keys of
 * the program, and each is deleted as it is read.
 */
final class SnapshotSpool extends OutputStream {
  static final int PIECE_BYTES = 256 << 10;

  private final Disk disk;
  private final byte[] prefix;
  private final Out piece = new Out();
  private int spooled;

  SnapshotSpool(Disk disk, byte[] prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  @Override
  public void write(int octet) {
    write(new byte[] {(byte) octet}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) {
    for (int done = 0; done < length; ) {
      if (piece.size() == PIECE_BYTES) {
        // An earlier snapshot may have been given up half read.
        Batch batch = spooled == 0 ? new Batch().deletePrefix(prefix) : new Batch();
        disk.write(batch.put(keyOf(spooled++), piece.toBytes()));
        piece.clear();
      }
      int step = Math.min(length - done, PIECE_BYTES - piece.size());
      piece.raw(bytes, from + done, step);
      done += step;
    }
  }

  /** Its pieces may be read on any thread, once each. */
  Readers.Snapshot finish(long position) {
    byte[] last = piece.toBytes();
    int before = spooled;
    return new Readers.Snapshot(
        position,
        last.length == 0 ? 0 : before + 1,
        number -> number == before ? Optional.of(last) : take(number));
  }

  private Optional<byte[]> take(int number) {
    Optional<byte[]> found = Optional.ofNullable(disk.get(keyOf(number)));
    disk.write(new Batch().delete(keyOf(number)));
    return found;
  }

  private byte[] keyOf(int number) {
    return new Out().raw(prefix).fixed(number).toBytes();
  }
}
