package dev.tallymark.engine.arrange;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** Pages on a disk that are read as memory. Each has the size that {@code Pages} gives. */
public interface SpillPages {
  /** Empty if the disk is full. */
  Optional<MemorySegment> take();

  /** Nobody touches the page again. */
  void give(MemorySegment page);
}
