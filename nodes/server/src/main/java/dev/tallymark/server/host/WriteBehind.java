package dev.tallymark.server.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Writes buffers to a channel in order, on another thread, while their owner makes the next. The
 * owner writes whatever that thread has not, so it never waits for a task to begin.
 */
final class WriteBehind implements AutoCloseable {
  private static final int MOST_SPARE_BUFFERS = 32;

  private final WritableByteChannel channel;
  private final Executor threads;
  private final Queue<ByteBuffer> unwritten;
  private final Queue<ByteBuffer> written = new ArrayBlockingQueue<>(MOST_SPARE_BUFFERS);
  private final AtomicBoolean hasThread = new AtomicBoolean();

  /** Fair, or an owner that wants room for one buffer would wait for all. */
  private final Lock writing = new ReentrantLock(true);

  private volatile @Nullable IOException failure;

  WriteBehind(WritableByteChannel channel, Executor threads, int mostBuffers) {
    this.channel = channel;
    this.threads = threads;
    unwritten = new LinkedBlockingQueue<>(mostBuffers);
  }

  /** Takes the buffer over. It may throw for an earlier one. */
  void write(ByteBuffer bytes) throws IOException {
    queue(bytes);
    if (hasThread.compareAndSet(false, true)) {
      threads.execute(
          () -> {
            writeAll();
            hasThread.set(false);
          });
    }
    requireNoFailure();
  }

  /** Returns once the channel has all buffers, and then this one. */
  void writeLast(ByteBuffer bytes) throws IOException {
    queue(bytes);
    writeAll();
    requireNoFailure();
  }

  /** Writes the buffers that it has now. Any thread may help so. */
  void writeWaiting() {
    for (int left = unwritten.size(); left > 0 && writeNext(); left--) {}
  }

  /**
   * An array of this length, with any contents. It is that of a written buffer, if there is one.
   */
  byte[] spareArray(int length) {
    return written.poll() instanceof ByteBuffer spare && spare.array().length == length
        ? spare.array()
        : new byte[length];
  }

  /** Drops what is unwritten. */
  @Override
  public void close() throws IOException {
    unwritten.clear();
    channel.close();
  }

  private void queue(ByteBuffer bytes) {
    while (!unwritten.offer(bytes)) {
      var _ = writeNext();
    }
  }

  private void writeAll() {
    while (writeNext()) {}
  }

  /** False if none was left. After a failure it only drops them, so the file has no hole. */
  private boolean writeNext() {
    writing.lock();
    try {
      ByteBuffer next = unwritten.poll();
      if (next == null) {
        return false;
      }
      while (failure == null && next.hasRemaining()) {
        channel.write(next);
      }
      var _ = written.offer(next);
      return true;
    } catch (IOException e) {
      failure = e;
      return true;
    } catch (RuntimeException | Error e) {
      failure = new IOException(e);
      throw e;
    } finally {
      writing.unlock();
    }
  }

  private void requireNoFailure() throws IOException {
    if (failure instanceof IOException earlier) {
      throw earlier;
    }
  }
}
