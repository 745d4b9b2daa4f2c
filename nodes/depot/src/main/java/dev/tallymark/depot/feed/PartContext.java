package dev.tallymark.depot.feed;

import dev.tallymark.node.RunawayGuard;

/** What a program lends its parts. */
interface PartContext {
  long id();

  /** Names its states in the log. */
  long mark();

  long since();

  /** It needs nothing that an expiry or a purge through an earlier time has taken. */
  default long neededFrom() {
    return since();
  }

  RunawayGuard guard();

  /** Differs from one turn of the feed to the next. */
  long turn();

  /** Asks for its parts to be given time, in a later turn. */
  void wake();

  /** Tells the runaway guard how much its parts hold now. */
  void weigh();

  /** A part has put so much more of what it derives on the disk. */
  void stored(long bytes);
}
