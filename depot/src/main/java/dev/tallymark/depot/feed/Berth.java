package dev.tallymark.depot.feed;

import dev.tallymark.node.Leash;

/** What the feed lends one part. */
interface Berth {
  Leash leash();

  /** Differs from one turn of the feed to the next. */
  long turn();

  /** Asks for {@link Part#work} to be called, in a later turn. */
  void wake();
}
