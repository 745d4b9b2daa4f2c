package dev.tallymark.node;

/** The protocols that share the network. The order is part of the wire format. */
public enum Topic {
  /** Between the members of one depot; never leaves the site. */
  PAIR,
  /** Raft, between the catalog's members. */
  RAFT,
  /** Between the catalog and the nodes that follow it. */
  CATALOG,
  /** Tuples and seals, from a flow's sender. */
  FLOW,
  /** Openings and acknowledgements, from a flow's receiver. */
  FLOW_REPLY,
  /** Between tally nodes: who holds a program back, and requests for evidence. */
  WAITING,
  /** Between tally nodes: copies of a twin, and of the answers. */
  COPY,
  /** From the receiver of an outbox: what it has on disk. */
  SAVED,
  /** Between tally nodes: how each is doing, when somebody looks. */
  VIEW,
  /** Between a depot's owner and the tally nodes: how the site is doing, and the time of day. */
  SITE,

  /** Between tally nodes: how far each has saved a program's answers. */
  PROGRESS,

  /** Between tally nodes and depots: the values behind the tokens in answers. */
  DISCLOSURE,

  /** A depot's ledger, between its nodes, and to and from the tally nodes that keep a copy. */
  LEDGER,

  /** From a depot's node that lacks the fleet's blinding key, to the tally nodes. */
  WRONG_KEY,

  /** Between tally nodes: how far subscribers have come, while a program is being replaced. */
  VERSIONS,

  /** Between a tally node and a depot's owner: where its log ends, when a question is asked. */
  LOG_END,
  /** Between tally nodes: whether a question is complete, and that its node lives. */
  QUESTION,
  /** From a tally node to any other node, and back: which replacements that one has heard of. */
  REVISIONS,
  /** Between tally nodes: the outputs of a plan that one of them cannot run. */
  OUTPUTS,
  /** Between a tally node and a depot's owner: questions about a few facts, and their tuples. */
  LOOKUP,
  /** Between a tally node and a depot's owner: how much of its log has been seen. */
  SEEN,
  /** Between tally nodes: long messages of {@link #RAFT} and {@link #CATALOG}, in parts. */
  PARTS,
  /**
   * From a depot's node, marks and the pieces of long messages. To it, the receipts. Both ways,
   * bundles of short messages.
   */
  LINE,
  /** Between tally nodes: how much of each log has been heard of. */
  POINTS
}
