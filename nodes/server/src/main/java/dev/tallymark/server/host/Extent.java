package dev.tallymark.server.host;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallymark.engine.Pages;
import dev.tallymark.seal.Invariant;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** One mapped file of pages. It has no name once it is open, so a crash leaves nothing behind. */
final class Extent {
  private static final int PAGES = 512;

  /** Of all that this process has open. No listing of a directory shows them. */
  static final AtomicLong ALL_BYTES = new AtomicLong();

  private final FileChannel file;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment mapped;
  private final BitSet taken = new BitSet();

  /** The free pages that still hold what their last user wrote. */
  private final BitSet freed = new BitSet();

  private int written;

  Extent(Path directory) throws IOException {
    Path name = directory.resolve("scratch-" + UUID.randomUUID());
    file = FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    try {
      mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, PAGES * Pages.pageBytes(), arena);
    } catch (IOException e) {
      close();
      throw e;
    }
    ReadAhead.turnOff(mapped);
  }

  long address() {
    return mapped.address();
  }

  boolean isFull() {
    return taken.nextClearBit(0) == PAGES;
  }

  boolean isEmpty() {
    return taken.isEmpty();
  }

  /** What the disk has given it. */
  long writtenBytes() {
    return written * Pages.pageBytes();
  }

  /**
   * The zeros go through the file and not through the map. That makes the file system find room for
   * them now, when a full disk is an exception, and not at the first touch, when it is a signal.
   */
  MemorySegment take(ByteBuffer zeros) throws IOException {
    int page = taken.nextClearBit(0);
    long offset = page * Pages.pageBytes();
    zeros.clear();
    while (zeros.hasRemaining()) {
      file.write(zeros, offset + zeros.position());
    }
    taken.set(page);
    freed.clear(page);
    if (page == written) {
      written++;
      ALL_BYTES.addAndGet(Pages.pageBytes());
    }
    return mapped.asSlice(offset, Pages.pageBytes());
  }

  void give(MemorySegment page) {
    int number = (int) ((page.address() - address()) / Pages.pageBytes());
    Invariant.check(taken.get(number), "a page is given back once");
    taken.clear(number);
    freed.set(number);
  }

  /** Overwrites one page that has been given back, and says whether there was one. */
  boolean wipeFreedPage() {
    int number = freed.nextSetBit(0);
    if (number >= 0) {
      mapped.asSlice(number * Pages.pageBytes(), Pages.pageBytes()).fill((byte) 0);
      freed.clear(number);
    }
    return number >= 0;
  }

  void close() throws IOException {
    ALL_BYTES.addAndGet(-writtenBytes());
    arena.close();
    file.close();
  }
}
