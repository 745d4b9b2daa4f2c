package dev.tallymark.storage.run;

import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.BlockFile;
import dev.tallymark.storage.block.BlockImage;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Writes the file of one run, a step at a time. A spare thread may take the steps beside the owner,
 * who takes them on all workers when it cannot wait. Only the owner finishes the file, since a
 * finished file that nobody names may be deleted.
 */
final class RunWriter {
  /**
   * For each worker, where the owner waits for many steps anyway. A slow one then idles no other.
   */
  private static final int BLOCKS_A_LONG_STEP = 6;

  private final BlockSource source;
  private final Workers workers;
  private final BlockFile output;

  /** Fair, so that the owner waits for one step of a spare thread at most. */
  private final Lock stepping = new ReentrantLock(true);

  /** One worker writes the blocks of the last step, while the others make the next. */
  private List<BlockImage> ready = List.of();

  private int made;
  private boolean hasSpareThread;
  private volatile long bytes;
  private volatile boolean isOver;
  private volatile @Nullable Runnable failure;

  RunWriter(FileStore folder, Workers workers, BlockSource source) {
    this.source = source;
    this.workers = workers;
    output = new BlockFile(folder);
  }

  /** Keeps other files that begin meanwhile from counting on the same room. */
  void reserve(long mostBytes) {
    output.reserve(mostBytes);
  }

  /** Leaves the steps to a spare thread, and says whether there is one. */
  boolean goOnAlone() {
    hasSpareThread = workers.offer(this::writeAlone);
    return hasSpareThread;
  }

  /** Whether {@link #finish} would be quick. */
  boolean isOver() {
    return isOver;
  }

  /** Takes a short step, unless a spare thread does, and says whether it did. */
  boolean stepUnlessAlone() {
    if (!hasSpareThread) {
      step(workers, 1);
    }
    return !hasSpareThread;
  }

  /** Returns once so many bytes have been written in all, or all blocks. */
  void writeAtLeast(long wantedBytes) {
    while (!isOver && bytes < wantedBytes) {
      step(workers, BLOCKS_A_LONG_STEP);
    }
  }

  /** Makes all blocks, but may leave the last ones unwritten. No spare thread may have it yet. */
  void makeAll() {
    while (made < source.blocks()) {
      step(workers, BLOCKS_A_LONG_STEP);
    }
  }

  /** It throws what a spare thread has caught. */
  StoredFile finish() {
    writeAtLeast(Long.MAX_VALUE);
    if (failure instanceof Runnable rethrow) {
      rethrow.run();
    }
    return output.finish();
  }

  /** Discards the file, unless it is finished. No thread reads the source afterwards. */
  void close() {
    stepping.lock();
    try {
      isOver = true;
      output.close();
    } finally {
      stepping.unlock();
    }
  }

  private void writeAlone() {
    try {
      while (!isOver) {
        step(Workers.ALONE, 1);
      }
    } catch (RuntimeException | Error _) {
      // It is kept for the owner.
    }
  }

  private void step(Workers cores, int blocksEach) {
    stepping.lock();
    try {
      if (!isOver) {
        makeAndWrite(cores, blocksEach);
      }
    } catch (RuntimeException | Error thrown) {
      failure =
          () -> {
            throw thrown;
          };
      isOver = true;
      throw thrown;
    } finally {
      stepping.unlock();
    }
  }

  private void makeAndWrite(Workers cores, int blocksEach) {
    int writers = ready.isEmpty() ? 0 : 1;
    int left = source.blocks() - made;
    int most = blocksEach * cores.count();
    var images = new BlockImage[left <= most ? left : Math.max(1, most - writers)];
    cores.run(
        writers + images.length,
        (task, worker) -> {
          if (task < writers) {
            ready.forEach(output::add);
          } else {
            images[task - writers] = source.maker().make(made + task - writers, worker);
          }
        });
    made += images.length;
    ready = List.of(images);
    bytes = output.bytes();
    if (ready.isEmpty()) {
      output.awaitWrites();
      isOver = true;
    }
  }
}
