package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Log;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * What is left to compare two copies by, if one has expired all that the other has.
 *
 * @param start the entries before this one have expired
 * @param newestExpired the latest clock or close among those
 * @param newestCommitted the same among all that it knows to be committed. It may be too low.
 */
record Extent(long start, long newestExpired, long newestCommitted) {
  /** Of a copy that does not say. */
  static final Extent UNKNOWN = new Extent(0, Time.NEVER, Time.NEVER);

  /** Only the shorter copy needs to read an entry for it. */
  static Extent of(Log log, boolean isShorter) {
    return new Extent(
        log.start(), log.base().newest(), isShorter ? log.newestCommitted() : Time.NEVER);
  }

  void write(Out out) {
    out.natural(start).signed(newestExpired).signed(newestCommitted);
  }

  static Extent read(In in) {
    return new Extent(in.natural(), in.signed(), in.signed());
  }
}
