package dev.tallymark.server.host;

/** The one verdict at a node's start on whether its store is old. {@link StoreWitness} gives it. */
enum StoreAge {
  /** It cannot have gone back since the host last vouched for it. */
  CURRENT,
  /** Nothing speaks against it, but the machine may have been rolled back whole. */
  UNKNOWN,
  /** It is a copy, or another store than the last, or older than it was. */
  PUT_BACK
}
