package dev.tallymark.engine.run;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The tasks that have work. The first in the order that they were added always goes first. */
final class Agenda {
  /** Work that can be interrupted. */
  @FunctionalInterface
  interface Task {
    /** False if the fuel ran out; then no other task runs until this one has returned true. */
    boolean work();
  }

  private final List<Task> tasks = new ArrayList<>();
  private final BitSet awake = new BitSet();
  private int current = -1;

  /** Returns the number to wake it by. */
  int add(Task task) {
    tasks.add(task);
    return tasks.size() - 1;
  }

  int size() {
    return tasks.size();
  }

  void wake(int task) {
    awake.set(task);
  }

  void cancelAll() {
    awake.clear();
  }

  boolean isIdle() {
    return current < 0 && awake.isEmpty();
  }

  /** Runs until no task below {@code limit} is awake, or returns false when the fuel runs out. */
  boolean drain(int limit) {
    while (true) {
      if (current < 0) {
        int first = awake.nextSetBit(0);
        if (first < 0 || first >= limit) {
          return true;
        }
        current = first;
        awake.clear(current);
      }
      if (!tasks.get(current).work()) {
        return false;
      }
      current = -1;
    }
  }
}
