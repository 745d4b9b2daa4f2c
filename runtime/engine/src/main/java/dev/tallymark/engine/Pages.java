package dev.tallymark.engine;

import dev.tallymark.engine.store.Words;
import java.util.function.Consumer;

/**
 * Where an engine's large state lies. It asks for one page at a time, and does not care whether the
 * page is on the heap or in a file. Nothing in a page outlasts the process.
 */
public interface Pages {
  Pages HEAP =
      new Pages() {
        @Override
        public Page take() {
          return Page.onHeap();
        }

        @Override
        public void give(Page page) {}
      };

  static long pageBytes() {
    return (long) Words.inAPage() * Long.BYTES;
  }

  /**
   * A page of zeros. This never fails, since an engine cannot stop halfway through a change:
   * whoever gives it pages stops it between two runs.
   */
  Page take();

  /**
   * The same, for a page that may be moved between two runs. {@code moved} is then given a copy,
   * which takes its place.
   */
  default Page take(Consumer<Page> moved) {
    return take();
  }

  /** Its arrays on the heap that are too small to be pages have grown, or shrunk, by so much. */
  default void countSmallArrays(long bytes) {}

  /**
   * Whether new pages would go to a file, and so much of the heap beside them is a good part of
   * why.
   */
  default boolean isCrowdedBy(long heapBytes) {
    return false;
  }

  /** The engine has done with a page. One that is dropped gives nothing back. */
  void give(Page page);
}
