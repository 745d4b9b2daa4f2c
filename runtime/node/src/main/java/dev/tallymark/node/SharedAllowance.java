package dev.tallymark.node;

/**
 * Heap beside the quota, for something of which every program has a little. What does not fit into
 * it is weighed, so thousands of programs cannot fill the heap with it. For any thread.
 */
final class SharedAllowance {
  private long left;

  SharedAllowance(long bytes) {
    left = bytes;
  }

  /** A program exchanges the part that it had for as much as it can get. */
  long exchange(long had, long wanted) {
    if (had == wanted) {
      return had;
    }
    synchronized (this) {
      long granted = Math.min(wanted, left + had);
      left += had - granted;
      return granted;
    }
  }
}
