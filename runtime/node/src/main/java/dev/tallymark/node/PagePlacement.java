package dev.tallymark.node;

import static java.util.Objects.requireNonNull;

import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Where the pages of a node's programs lie: on the heap up to a budget, and beyond it on the disk.
 * A page that the disk has no room for is on the heap after all, where the {@link MemoryPool} sees
 * it. For any thread.
 */
final class PagePlacement {
  private static final int CROWDING_PART = 4;

  private final Scratch scratch;
  private final long heapBudget;
  private final AtomicLong onHeap = new AtomicLong();
  private final AtomicLong onDisk = new AtomicLong();

  PagePlacement(Scratch scratch, long heapBudget) {
    this.scratch = scratch;
    this.heapBudget = heapBudget;
  }

  /** Whether the pages on the disk take more than this share of what they could. */
  boolean fillsDisk(int percent) {
    long bytes = onDisk.get();
    return bytes > 0 && bytes > (bytes + scratch.roomBytes()) / 100 * percent;
  }

  /**
   * @param heapBytes all that the programs have on the heap, in pages or not
   */
  Room room(LongSupplier heapBytes, BooleanSupplier maySpill) {
    return new Room(heapBytes, maySpill);
  }

  /**
   * The pages of one program. Its engines may use them at once, and otherwise one thread at a time.
   */
  final class Room implements Pages {
    private final LongSupplier allOnHeap;
    private final BooleanSupplier maySpill;
    private final Map<Page, MemorySegment> spilled = new LinkedHashMap<>(0);

    /** The pages on the heap that can be moved, oldest first, and whom to tell. */
    private final Map<Page, Consumer<Page>> movable = new LinkedHashMap<>(0);

    private long heapBytes;
    private long smallArrayBytes;

    private Room(LongSupplier allOnHeap, BooleanSupplier maySpill) {
      this.allOnHeap = allOnHeap;
      this.maySpill = maySpill;
    }

    @Override
    public synchronized Page take() {
      if (spills() && scratch.take().orElse(null) instanceof MemorySegment zeros) {
        return spill(zeros);
      }
      heapBytes += Pages.pageBytes();
      onHeap.addAndGet(Pages.pageBytes());
      return HEAP.take();
    }

    @Override
    public synchronized Page take(Consumer<Page> moved) {
      Page page = take();
      if (!spilled.containsKey(page)) {
        movable.put(page, moved);
      }
      return page;
    }

    private boolean spills() {
      return Math.max(onHeap.get(), allOnHeap.getAsLong()) >= heapBudget && maySpill.getAsBoolean();
    }

    @Override
    public boolean isCrowdedBy(long bytes) {
      return bytes > heapBudget / CROWDING_PART && spills();
    }

    private Page spill(MemorySegment zeros) {
      Page page = Page.inFile(zeros);
      spilled.put(page, zeros);
      onDisk.addAndGet(Pages.pageBytes());
      return page;
    }

    /** Moves some pages that were taken early to the disk. No engine may be running. */
    void moveToDisk(long bytes) {
      for (long left = bytes;
          left > 0
              && !movable.isEmpty()
              && maySpill.getAsBoolean()
              && scratch.take().orElse(null) instanceof MemorySegment zeros;
          left -= Pages.pageBytes()) {
        Page page = movable.keySet().iterator().next();
        Page copy = spill(zeros);
        copy.write(page.array());
        requireNonNull(movable.get(page)).accept(copy);
        give(page);
      }
    }

    @Override
    public synchronized void give(Page page) {
      movable.remove(page);
      if (spilled.remove(page) instanceof MemorySegment memory) {
        onDisk.addAndGet(-Pages.pageBytes());
        scratch.give(memory);
      } else {
        heapBytes -= Pages.pageBytes();
        onHeap.addAndGet(-Pages.pageBytes());
      }
    }

    long heapBytes() {
      return heapBytes;
    }

    @Override
    public synchronized void countSmallArrays(long bytes) {
      smallArrayBytes += bytes;
    }

    long smallArrayBytes() {
      return smallArrayBytes;
    }

    long diskBytes() {
      return spilled.size() * Pages.pageBytes();
    }

    /** No page will be moved any more, so this no longer keeps those of dropped engines alive. */
    void stopMoving() {
      movable.clear();
    }

    /** The program's engines have been dropped. */
    void vacate() {
      onHeap.addAndGet(-heapBytes);
      onDisk.addAndGet(-diskBytes());
      heapBytes = 0;
      smallArrayBytes = 0;
      spilled.values().forEach(scratch::give);
      spilled.clear();
      movable.clear();
    }
  }
}
