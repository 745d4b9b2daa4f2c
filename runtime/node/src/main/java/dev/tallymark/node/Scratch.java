package dev.tallymark.node;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * Pages on a node's disk that are read and written as memory, for state that outgrows the heap.
 * What is in them ends with the node, so it is never synced and never recovered. For any thread.
 */
public interface Scratch {
  Scratch NONE =
      new Scratch() {
        @Override
        public Optional<MemorySegment> take() {
          return Optional.empty();
        }

        @Override
        public void give(MemorySegment page) {}

        @Override
        public long roomBytes() {
          return 0;
        }
      };

  /**
   * Zeros, to be used only through a {@link dev.tallymark.engine.Page}, which checks what it reads.
   * Empty if the disk is full.
   */
  Optional<MemorySegment> take();

  /** Nobody touches the page again. */
  void give(MemorySegment page);

  /** About how much more can be taken. */
  long roomBytes();

  /** About how much of the disk is free, for these pages and for the store beside them. */
  default long freeDiskBytes() {
    return Long.MAX_VALUE;
  }
}
