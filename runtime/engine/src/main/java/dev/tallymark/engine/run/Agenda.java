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

    /** Whether it has begun on a row and not finished that, or its work has no rows. */
    default boolean isWithinRow() {
      return true;
    }
  }

  private final List<Task> tasks = new ArrayList<>();
  private final BitSet awake = new BitSet();
  private int current = -1;
  private boolean isInterrupted;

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

  boolean isBetweenRows() {
    return (current < 0 || !tasks.get(current).isWithinRow())
        && awake.stream().noneMatch(task -> tasks.get(task).isWithinRow());
  }

  /** While it is, a task begins no further row, as if the fuel had run out. */
  void setInterrupted(boolean interrupted) {
    isInterrupted = interrupted;
  }

  boolean isInterrupted() {
    return isInterrupted;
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
