package dev.tallymark.server.host;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Pages;
import dev.tallymark.node.Scratch;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pages of mapped files in a node's data directory. The operating system keeps those that are in
 * use in its cache for as long as it has memory to spare. A file that has emptied goes back to the
 * disk.
 */
public final class MappedScratch implements Scratch, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MappedScratch.class);

  /** The store, which cannot be recomputed, keeps this and as much again as the scratch takes. */
  private static final long RESERVE_BYTES = 256 << 20;

  /** On a large disk it needs no more than this, or a tenth of what is free. */
  private static final long LARGE_RESERVE_BYTES = 3L << 30;

  private static final int LARGE_RESERVE_PART = 10;
  private static final long MOST_IDLE_BYTES = 2 << 20;

  private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path directory;
  private final LongSupplier freeBytes;

  // The oldest are filled first, so that the newest can empty.
  private final List<Extent> extents = new ArrayList<>();
  private final TreeMap<Long, Extent> byAddress = new TreeMap<>();
  private int firstWithRoom;
  private @Nullable ByteBuffer zeros;
  private long takenBytes;
  private long limitBytes;
  private long freeDiskBytes;
  private long lookAt = System.nanoTime();
  private long freeLookAt = System.nanoTime();
  private boolean closed;

  public MappedScratch(Path directory) {
    this(directory, () -> directory.toFile().getUsableSpace());
  }

  MappedScratch(Path directory, LongSupplier freeBytes) {
    this.directory = directory;
    this.freeBytes = freeBytes;
  }

  /** What this process has on its disk in scratch files. */
  public static long bytesOfProcess() {
    return Extent.ALL_BYTES.get();
  }

  @Override
  public synchronized Optional<MemorySegment> take() {
    if (roomBytes() < Pages.pageBytes()) {
      return Optional.empty();
    }
    try {
      zeros = zeros == null ? ByteBuffer.allocateDirect((int) Pages.pageBytes()) : zeros;
      MemorySegment page = withRoom().take(zeros);
      takenBytes += Pages.pageBytes();
      return Optional.of(page);
    } catch (IOException e) {
      LOG.warn("no more state can go to the disk for now: {}", e.toString());
      limitBytes = 0;
      lookAt = System.nanoTime() + LOOK_NANOS;
      return Optional.empty();
    }
  }

  @Override
  public synchronized void give(MemorySegment page) {
    if (closed) {
      return;
    }
    Extent extent = requireNonNull(byAddress.floorEntry(page.address())).getValue();
    extent.give(page);
    takenBytes -= Pages.pageBytes();
    firstWithRoom = 0;
    // One stays, or a state that wavers around a boundary would make a file each time.
    if (extent.isEmpty() && extents.stream().filter(Extent::isEmpty).count() > 1) {
      remove(extent);
    }
    // But its pages stay in memory, of which a small depot has little.
    if (takenBytes == 0 && extents.getFirst().writtenBytes() > MOST_IDLE_BYTES) {
      remove(extents.getFirst());
    }
  }

  private void remove(Extent extent) {
    extents.remove(extent);
    byAddress.remove(extent.address());
    // Unmapping takes tens of milliseconds.
    Thread.startVirtualThread(() -> close(extent));
  }

  /** Overwrites one page that has been given back, and says whether there was one. */
  synchronized boolean wipeFreedPage() {
    return !closed && extents.stream().anyMatch(Extent::wipeFreedPage);
  }

  @Override
  public synchronized long roomBytes() {
    lookIfDue();
    return closed ? 0 : Math.max(0, limitBytes - takenBytes);
  }

  @Override
  public synchronized long freeDiskBytes() {
    // Answers can take much of a small disk in a second.
    if (System.nanoTime() - freeLookAt >= 0) {
      freeLookAt = System.nanoTime() + LOOK_NANOS / 10;
      freeDiskBytes = freeBytes.getAsLong();
    }
    return freeDiskBytes;
  }

  private void lookIfDue() {
    if (System.nanoTime() - lookAt >= 0) {
      lookAt = System.nanoTime() + LOOK_NANOS;
      freeDiskBytes = freeBytes.getAsLong();
      long usable = freeDiskBytes + extents.stream().mapToLong(Extent::writtenBytes).sum();
      limitBytes =
          Math.max(
              (usable - RESERVE_BYTES) / 2,
              usable - Math.max(LARGE_RESERVE_BYTES, usable / LARGE_RESERVE_PART));
    }
  }

  /** A thread that touches a page afterwards gets an exception. */
  @Override
  public synchronized void close() {
    closed = true;
    extents.forEach(MappedScratch::close);
    extents.clear();
  }

  private Extent withRoom() throws IOException {
    while (firstWithRoom < extents.size() && extents.get(firstWithRoom).isFull()) {
      firstWithRoom++;
    }
    if (firstWithRoom == extents.size()) {
      var extent = new Extent(directory);
      extents.add(extent);
      byAddress.put(extent.address(), extent);
    }
    return extents.get(firstWithRoom);
  }

  private static void close(Extent extent) {
    try {
      extent.close();
    } catch (IOException e) {
      LOG.warn("a scratch file could not be closed: {}", e.toString());
    }
  }
}
