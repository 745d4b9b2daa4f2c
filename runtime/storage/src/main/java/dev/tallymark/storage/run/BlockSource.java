package dev.tallymark.storage.run;

import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.BlockImage;

/** The blocks of a file, which can be made in any order and on any thread. */
public record BlockSource(int blocks, Maker maker) {
  @FunctionalInterface
  public interface Maker {
    /** See {@link Workers.Task} for the worker. */
    BlockImage make(int block, int worker);
  }
}
