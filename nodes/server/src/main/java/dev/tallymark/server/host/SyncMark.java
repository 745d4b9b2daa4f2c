package dev.tallymark.server.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A small file in a store with the number of the last write that was reported as durable.
 *
 * <p>A write-ahead log cannot say whether a bad record was torn by a power cut or damaged later.
 * This file can. A power cut takes only writes after this number, so a store that ends before it is
 * damaged.
 *
 * <p>To be synced together with the log, and not after it, the mark has to name writes that a power
 * cut may yet take from the log. So it holds a copy of those, from which a start completes the log.
 * See journal/the-mark-is-synced-beside-the-log.md.
 */
final class SyncMark implements AutoCloseable {
  static final String FILE = "SYNCED";

  /** The number and its complement, so that no damage passes for another number. */
  private static final int BYTES = 2 * Long.BYTES;

  /** Syncs take two slots in turn, so that a torn one leaves the copies of the sync before. */
  static final int SLOT_BYTES = 64 << 10;

  private static final int FIRST_SLOT = 4 << 10;

  private final int[] bytesInSlot = new int[2];
  private int nextSlot;
  private final FileChannel file;
  private long number = -1;

  private SyncMark(FileChannel file) {
    this.file = file;
  }

  /** Empty for a store of an earlier build, for a snapshot, and if the file itself is damaged. */
  static OptionalLong read(Path store) throws IOException {
    try {
      var content = ByteBuffer.wrap(Files.readAllBytes(store.resolve(FILE)));
      return content.capacity() >= BYTES && content.getLong(0) == ~content.getLong(Long.BYTES)
          ? OptionalLong.of(
              copiesIn(content).keySet().stream().reduce(content.getLong(0), Math::max))
          : OptionalLong.empty();
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  /** The batches that the mark of a store holds, by their numbers. */
  static Map<Long, byte[]> copies(Path store) throws IOException {
    return copiesIn(ByteBuffer.wrap(Files.readAllBytes(store.resolve(FILE))));
  }

  private static Map<Long, byte[]> copiesIn(ByteBuffer content) {
    var copies = new HashMap<Long, byte[]>();
    for (int at = FIRST_SLOT; at < content.limit(); at += SLOT_BYTES) {
      if (WriteCopies.decode(content.slice(at, content.limit() - at)).orElse(null)
          instanceof WriteCopies(long first, List<byte[]> batches)) {
        for (int i = 0; i < batches.size(); i++) {
          copies.put(first + i, batches.get(i));
        }
      }
    }
    return copies;
  }

  static SyncMark open(Path store, long durable) throws IOException {
    var mark = new SyncMark(FileChannel.open(store.resolve(FILE), CREATE, WRITE));
    try (var directory = FileChannel.open(store)) {
      mark.raiseTo(durable);
      mark.file.truncate(BYTES).force(false);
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
      for (int slot = 0; slot < bytesInSlot.length; slot++) {
        fill(slot, new byte[0]);
      }
    }
  }

  /** While these writes are being made durable, as all before them are. */
  synchronized void raiseOver(WriteCopies writes) throws IOException {
    fill(nextSlot, writes.encode());
    raiseUnsyncedTo(writes.first() - 1);
    file.force(false);
    nextSlot ^= 1;
  }

  /** As {@link #raiseTo}, for a mark that a power cut may set back. */
  synchronized void raiseUnsyncedTo(long durable) throws IOException {
    if (durable > number) {
      write(durable);
      number = durable;
    }
  }

  /** Clears the rest of the slot, so that no value outlives its deletion there. */
  private void fill(int slot, byte[] content) throws IOException {
    byte[] padded = Arrays.copyOf(content, Math.max(content.length, bytesInSlot[slot]));
    write(ByteBuffer.wrap(padded), FIRST_SLOT + slot * SLOT_BYTES);
    bytesInSlot[slot] = content.length;
  }

  private void write(long durable) throws IOException {
    write(ByteBuffer.allocate(BYTES).putLong(durable).putLong(~durable).flip(), 0);
  }

  private void write(ByteBuffer content, int at) throws IOException {
    while (content.hasRemaining()) {
      file.write(content, at + content.position());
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
