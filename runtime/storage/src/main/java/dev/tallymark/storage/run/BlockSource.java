package dev.tallymark.storage.run;

import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.BlockImage;
import java.util.List;
import java.util.function.IntFunction;

/** Makes the blocks of a file, a few at a time. */
public interface BlockSource {
  /** Empty after the last. */
  List<BlockImage> next();

  /** Makes one block on each worker at a time. */
  static BlockSource inParallel(Workers workers, int blocks, IntFunction<BlockImage> maker) {
    return new BlockSource() {
      private int made;

      @Override
      public List<BlockImage> next() {
        var images = new BlockImage[Math.min(workers.count(), blocks - made)];
        workers.run(images.length, (task, _) -> images[task] = maker.apply(made + task));
        made += images.length;
        return List.of(images);
      }
    };
  }
}
