package dev.tallymark.storage.run;

import dev.tallymark.storage.Workers;
import dev.tallymark.storage.block.BlockImage;
import java.util.List;
import java.util.function.Consumer;

/** Makes the blocks of a file, a few at a time. */
public interface BlockSource {
  @FunctionalInterface
  interface Maker {
    /** See {@link Workers.Task} for the worker. */
    BlockImage make(int block, int worker);
  }

  /**
   * Makes up to so many blocks on each worker, and hands over some, in order and perhaps on a
   * worker. False once it has handed over all.
   */
  boolean step(int each, Consumer<BlockImage> file);

  /** One worker hands over the blocks of the last step, while the others begin the next. */
  static BlockSource inParallel(Workers workers, int blocks, Maker maker) {
    return new BlockSource() {
      private List<BlockImage> ready = List.of();
      private int made;

      @Override
      public boolean step(int each, Consumer<BlockImage> file) {
        int writers = ready.isEmpty() ? 0 : 1;
        int left = blocks - made;
        int most = each * workers.count();
        var images = new BlockImage[left <= most ? left : Math.max(1, most - writers)];
        workers.run(
            writers + images.length,
            (task, worker) -> {
              if (task < writers) {
                ready.forEach(file);
              } else {
                images[task - writers] = maker.make(made + task - writers, worker);
              }
            });
        made += images.length;
        ready = List.of(images);
        return !ready.isEmpty();
      }
    };
  }
}
