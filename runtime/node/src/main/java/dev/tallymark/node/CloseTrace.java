package dev.tallymark.node;

import dev.tallymark.node.fleet.Priority;

/**
 * Notes when a close passes each step on its way to an answer, so that an operator can see where
 * the wait goes. A close is known by the time that it closes through. For any thread.
 */
@FunctionalInterface
public interface CloseTrace {
  /** In the order in which a close passes them. */
  enum Step {
    /** The owner has woken up for it. */
    BEGUN,
    /** It is in the owner's log, and not yet synced. */
    LOGGED,
    /** The owner's disk has it. */
    SYNCED,
    /** The replica has said that its disk has it too. */
    COMMITTED,
    /** A lane's feed has made the seal for a twin. */
    SEALED,
    /** A depot's seal has taken effect at a twin. */
    IN_EFFECT,
    /** The twin has done all that its seals allow. */
    DECIDED
  }

  CloseTrace NONE = (_, _, _) -> {};

  /** Of several notes of one step and lane, the last counts. */
  void passed(Step step, Priority priority, long through);

  /** A flow has handed a seal to the network, for the first time or again. */
  default void sealSent() {}

  /** For the steps up to the commit, which all lanes share. */
  default void passed(Step step, long through) {
    passed(step, Priority.NORMAL, through);
  }
}
