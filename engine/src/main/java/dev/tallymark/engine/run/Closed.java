package dev.tallymark.engine.run;

import dev.tallymark.engine.store.Symbols;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import org.jspecify.annotations.Nullable;

/** Tells the facts that a finished cut has closed over. They can only be repeats. */
final class Closed {
  private final Cuts cuts;
  private final Symbols symbols;
  private final int stream;
  private @Nullable Cut seen;
  private long furthest;

  Closed(Cuts cuts, Symbols symbols, int stream) {
    this.cuts = cuts;
    this.symbols = symbols;
    this.stream = stream;
  }

  boolean covers(long owner, long clock) {
    Cut chain = cuts.chain;
    if (chain == null) {
      return false;
    }
    if (chain != seen) {
      seen = chain;
      furthest = Time.NEVER;
      for (String depot : chain.roster().names()) {
        furthest = Math.max(furthest, chain.through(stream, depot));
      }
    }
    if (clock > furthest) {
      return false;
    }
    long closed = chain.through(stream, symbols.text(owner));
    return clock <= closed && closed != Time.NEVER;
  }
}
