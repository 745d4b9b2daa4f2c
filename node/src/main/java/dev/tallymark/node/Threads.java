package dev.tallymark.node;

/** Lets a node run further state machines beside its first, so that a busy one delays no other. */
@FunctionalInterface
public interface Threads {
  /**
   * A host with a thread of its own, on the same disk, that ends with the node. It can send but not
   * listen. The machines share only what is immutable, and hand each other work through {@link
   * Clock#after}, which may be called from any thread and keeps tasks without delay in order.
   */
  Host start(String purpose);
}
