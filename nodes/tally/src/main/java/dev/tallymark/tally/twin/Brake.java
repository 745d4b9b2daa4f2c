package dev.tallymark.tally.twin;

/** What keeps a program from getting on, at one moment. */
enum Brake {
  /** It has work, and needs only the twin's thread or a worker. */
  THREAD,

  /** It has had its share of an outbox that no receiver has read to its end. */
  OUTBOX,

  /** Too many of its answers have yet to be disclosed. */
  DISCLOSURE,

  /** It has overrun its budget of work, and gets nothing more until it has rested. */
  BUDGET,

  /** The lane is short of memory, so the depots that are ahead wait for the slowest. */
  MEMORY,

  /** It has rows to read, above the ceiling of its {@link ReadWindow}. */
  WINDOW,

  /** The twin gives some sender no credit. */
  CREDIT,

  /** Its later stages wait for what a shard has yet to finish or to state. */
  SHARDS,

  /** It has worked through all that the depots have sent. */
  DEPOTS
}
