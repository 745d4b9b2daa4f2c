package dev.tallymark.engine.arrange;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** Pages on a disk that are read as memory. Each has the size that {@code Pages} gives. */
public interface SpillPages {
  /** For arrangements that stay on the heap. */
  SpillPages NONE =
      new SpillPages() {
        @Override
        public Optional<MemorySegment> take() {
          return Optional.empty();
        }

        @Override
        public void give(MemorySegment page) {}
      };

  /** Empty if the disk is full. */
  Optional<MemorySegment> take();

  /** Nobody touches the page again. */
  void give(MemorySegment page);
}
