package dev.tallymark.storage.run;

import dev.tallymark.storage.block.Block;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** What the blocks of some runs hold, and how they merge. */
public interface RunFormat<C> {
  C open(MemorySegment file, List<Block> blocks);

  /** The blocks of one run in place of these, oldest first, without the rows below the tail. */
  BlockSource merge(List<Run<C>> runs, long tail);

  /** A run is merged with the newer ones once they have so many times its bytes. */
  default double mergeRatio(long bytes) {
    return 1;
  }

  /** A run of this size is left as it is. */
  default long settledBytes() {
    return Long.MAX_VALUE;
  }

  /** The run has been added, or has replaced others, whose files may soon be deleted. */
  default void installed(Run<C> run) {}
}
