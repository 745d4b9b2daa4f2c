package dev.tallymark.storage.run;

import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.BlockImage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Makes the blocks of a file, a few at a time. */
public interface BlockSource {
  /**
   * Makes or hands over a few, in order, perhaps on a worker. False once it has handed over all.
   */
  boolean step(Consumer<BlockImage> file);

  /** Each worker makes one block at a time, while one of them first hands over the last ones. */
  static BlockSource inParallel(Workers workers, int blocks, IntFunction<BlockImage> maker) {
    return new BlockSource() {
      private List<BlockImage> ready = List.of();
      private int made;

      @Override
      public boolean step(Consumer<BlockImage> file) {
        int writers = ready.isEmpty() ? 0 : 1;
        int left = blocks - made;
        var images =
            new BlockImage[left <= workers.count() ? left : Math.max(1, workers.count() - writers)];
        workers.run(
            writers + images.length,
            (task, _) -> {
              if (task < writers) {
                ready.forEach(file);
              } else {
                images[task - writers] = maker.apply(made + task - writers);
              }
            });
        made += images.length;
        ready = List.of(images);
        return !ready.isEmpty();
      }
    };
  }
}
