package dev.tallymark.server.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * A small file in a store with the number of the last write that was reported as durable.
 *
 * <p>A write-ahead log cannot say whether a bad record was torn by a power cut or damaged later.
 * This file can. A power cut takes only writes after this number, so a store that ends before it is
 * damaged.
 */
final class SyncMark implements AutoCloseable {
  static final String FILE = "SYNCED";

  /** The number and its complement, so that no damage passes for another number. */
  private static final int BYTES = 2 * Long.BYTES;

  private final FileChannel file;
  private long number = -1;

  private SyncMark(FileChannel file) {
    this.file = file;
  }

  /** Empty for a store of an earlier build, for a snapshot, and if the file itself is damaged. */
  static OptionalLong read(Path store) throws IOException {
    try {
      var content = ByteBuffer.wrap(Files.readAllBytes(store.resolve(FILE)));
      return content.capacity() == BYTES && content.getLong(0) == ~content.getLong(Long.BYTES)
          ? OptionalLong.of(content.getLong(0))
          : OptionalLong.empty();
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  static SyncMark open(Path store, long durable) throws IOException {
    var mark = new SyncMark(FileChannel.open(store.resolve(FILE), CREATE, WRITE));
    try (var directory = FileChannel.open(store)) {
      mark.file.truncate(BYTES);
      mark.raiseTo(durable);
      directory.force(true);
      return mark;
    } catch (IOException e) {
      mark.close();
      throw e;
    }
  }

  /** Only once that write is durable, and before anybody is told so. */
  synchronized void raiseTo(long durable) throws IOException {
    if (durable > number) {
      write(durable);
      file.force(false);
      number = durable;
    }
  }

  /** The same for a mark that a power cut may set back. */
  synchronized void raiseUnsyncedTo(long durable) throws IOException {
    if (durable > number) {
      write(durable);
      number = durable;
    }
  }

  private void write(long durable) throws IOException {
    var content = ByteBuffer.allocate(BYTES).putLong(durable).putLong(~durable).flip();
    while (content.hasRemaining()) {
      file.write(content, content.position());
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // All that matters has been synced.
    }
  }
}
