package dev.tallymark.node;

import dev.tallymark.node.fleet.Retention;

/** Where what has been deleted is to leave a store's files. Each covers those before it. */
public enum Erasure {
  /** The node's copy of the catalog, which has had the texts of questions. */
  CATALOG,

  /** Of the answers only whole ranges, such as a question's. That spares a rewrite of them all. */
  ALL_BUT_SINGLE_ANSWERS,

  ALL;

  public static Erasure atATallyNode(Retention retention) {
    return retention.answersMillis().isPresent() ? ALL : ALL_BUT_SINGLE_ANSWERS;
  }
}
