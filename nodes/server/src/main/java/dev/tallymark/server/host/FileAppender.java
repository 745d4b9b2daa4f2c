package dev.tallymark.server.host;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;

/** Writes one write-once file, under a name that the next start deletes. */
final class FileAppender implements FileStore.Writer {
  private static final int BUFFER_BYTES = 128 << 10;

  /** What may wait to be written: a stint of merging, if that is a small part of heap and disk. */
  private static final int MOST_WAITING_BUFFERS = 512;

  private static final int WAITING_PART = 128;

  private final Volume volume;
  private final FileFolder folder;
  private final long id;
  private final Path path;
  private final WriteBehind channel;
  private final Executor threads;
  private final List<EarlySyncs.Sync> syncs = new ArrayList<>();
  private final CRC32C sum = new CRC32C();
  private byte[] buffer = new byte[BUFFER_BYTES];
  private int buffered;
  private long size;
  private long reserved;
  private long unsyncedBytes;
  private boolean finished;

  FileAppender(Volume volume, FileFolder folder, long id, Executor threads) {
    this.volume = volume;
    this.folder = folder;
    this.id = id;
    this.threads = threads;
    path = folder.unsyncedPath(volume);
    long room = Math.min(Runtime.getRuntime().maxMemory(), volume.room());
    int buffers = Math.clamp(room / WAITING_PART / BUFFER_BYTES, 1, MOST_WAITING_BUFFERS);
    try {
      channel = new WriteBehind(FileChannel.open(path, CREATE_NEW, WRITE), threads, buffers);
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
  }

  @Override
  public void append(MemorySegment bytes) {
    for (long at = 0; at < bytes.byteSize(); ) {
      int length = (int) Math.min(buffer.length - buffered, bytes.byteSize() - at);
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, at, buffer, buffered, length);
      at += length;
      buffered += length;
      if (buffered == buffer.length) {
        flush();
      }
    }
    size += bytes.byteSize();
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public void reserve(long bytes) {
    volume.reserve(bytes - reserved);
    reserved = bytes;
  }

  @Override
  public void awaitWrites() {
    try {
      channel.writeLast(ByteBuffer.allocate(0));
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
  }

  @Override
  public StoredFile finish() {
    try {
      channel.writeLast(takeBuffered());
      if (unsyncedBytes >= EarlySyncs.LEAST_BYTES) {
        syncEarly();
      }
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
    finished = true;
    close();
    var file = new StoredFile(id, size, (int) sum.getValue());
    folder.finished(file, path, syncs);
    return file;
  }

  @Override
  public void close() {
    reserve(0);
    try {
      channel.close();
      if (!finished) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
  }

  private void flush() {
    try {
      channel.write(takeBuffered());
      if (unsyncedBytes >= EarlySyncs.STRETCH_BYTES) {
        volume.earlySyncs().keepUp();
        syncEarly();
      }
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
    buffer = channel.spareArray(BUFFER_BYTES);
  }

  /** With a channel of its own, since the file may be finished, renamed or deleted meanwhile. */
  private void syncEarly() throws IOException {
    unsyncedBytes = 0;
    FileChannel own = FileChannel.open(path);
    EarlySyncs.Work work =
        () -> {
          try (own) {
            channel.writeWaiting();
            own.force(false);
          }
        };
    syncs.add(volume.earlySyncs().begin(work, threads));
  }

  private ByteBuffer takeBuffered() {
    unsyncedBytes += buffered;
    sum.update(buffer, 0, buffered);
    volume.wrote(buffered);
    reserve(Math.max(0, reserved - buffered));
    var taken = ByteBuffer.wrap(buffer, 0, buffered);
    buffered = 0;
    return taken;
  }
}
