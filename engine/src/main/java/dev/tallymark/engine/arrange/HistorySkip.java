package dev.tallymark.engine.arrange;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;

/**
 * Spares a new program the joins among rows from before its start, whose answers nobody asked for.
 *
 * <p>An answer that is asked for has a row from after the start, and that row finds its older
 * partners if they are there when it is sifted. So older rows need no sifting for as long as no
 * newer one has come. One that arrives after that may have been missed, and is sifted as usual.
 */
final class HistorySkip {
  private final long start;
  private boolean active;

  /** {@code start} is {@link Time#NEVER} if nothing may be skipped. */
  HistorySkip(long start) {
    this.start = start;
    active = start != Time.NEVER;
  }

  /** The least clock that a row which is queued now must have, to be sifted. */
  long firstClock() {
    return active ? Saturating.add(start, 1) : Time.NEVER;
  }

  /** To be called for each of the program's arrangements, before rows are sifted. */
  void beforeSifting(Arrangement arrangement) {
    active &= arrangement.greatestClock() <= start;
  }
}
