package dev.tallymark.node;

import dev.tallymark.node.fleet.Priority;
import dev.tallymark.storage.Workers;

/** Lets a node run further state machines beside its first, so that a busy one delays no other. */
@FunctionalInterface
public interface Threads {
  /**
   * A host with a thread of its own, on the same disk, that ends with the node. It can send but not
   * listen. The machines share only what is immutable, and hand each other work through {@link
   * Clock#after}, which may be called from any thread and keeps tasks without delay in order.
   *
   * @param lane when the machine's CPU is full, the threads of higher lanes get it first
   */
  Host start(String purpose, Priority priority);

  /** For work that every lane may wait for. It has the priority of the node's first thread. */
  default Host start(String purpose) {
    return start(purpose, Priority.CRITICAL);
  }

  /** The cores that the calling state machine may borrow, at the priority of its lane. */
  default Workers workers() {
    return Workers.ALONE;
  }

  /** The same, for a state machine that has those workers. */
  default Threads with(Workers own) {
    Threads further = this;
    return new Threads() {
      @Override
      public Host start(String purpose, Priority priority) {
        return further.start(purpose, priority);
      }

      @Override
      public Workers workers() {
        return own;
      }
    };
  }
}
