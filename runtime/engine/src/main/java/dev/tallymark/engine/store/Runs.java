package dev.tallymark.engine.store;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A binary heap of runs that are not empty, earliest first. */
final class Runs {
  private static final Run[] NONE = {};

  private @Nullable Run[] heap = NONE;
  private int size;

  int size() {
    return size;
  }

  /** The children of a place are at twice that plus one and two. */
  Run at(int place) {
    return requireNonNull(heap[place]);
  }

  boolean startsWith(Run run) {
    return size > 0 && heap[0] == run;
  }

  void push(Run run) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, size + size / 2 + 2);
    }
    int place = size++;
    for (; place > 0 && at((place - 1) / 2).earliest() > run.earliest(); place = (place - 1) / 2) {
      heap[place] = heap[(place - 1) / 2];
    }
    heap[place] = run;
  }

  Run takeFirst() {
    Run first = at(0);
    Run last = at(--size);
    heap[size] = null;
    if (size > 0) {
      sink(last);
    }
    return first;
  }

  /** Puts the run in the first place, and lets it sink to its own. */
  void sink(Run run) {
    int place = 0;
    for (int child = 1; child < size; child = 2 * place + 1) {
      if (child + 1 < size && at(child + 1).earliest() < at(child).earliest()) {
        child++;
      }
      if (at(child).earliest() >= run.earliest()) {
        break;
      }
      heap[place] = heap[child];
      place = child;
    }
    heap[place] = run;
  }
}
