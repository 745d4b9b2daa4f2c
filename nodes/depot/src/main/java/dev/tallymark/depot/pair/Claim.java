package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Point;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.OptionalLong;

/** What a copy of the log has to say for itself. {@link CopyChoice} compares two. */
record Claim(long log, boolean registered, long synced, Ancestry ancestry, Point end) {
  /** Which of two copies of one history is the later. It cannot tell two histories apart. */
  static final Comparator<Claim> STRENGTH =
      Comparator.comparing(Claim::registered)
          .thenComparingLong(Claim::synced)
          .thenComparingLong(claim -> claim.end().position());

  /** The catalog may have registered the log without its holder's knowing. */
  Claim given(OptionalLong registeredLog) {
    return new Claim(
        log, registered || registeredLog.equals(OptionalLong.of(log)), synced, ancestry, end);
  }

  /** Whether it has all of the depot's log as that once was. */
  boolean isWhole() {
    return registered && synced > 0;
  }

  /** The epoch of its last term. */
  long epoch() {
    return Pair.epochOf(synced);
  }

  void write(Out out) {
    out.fixed(log).flag(registered).natural(synced);
    ancestry.write(out);
    end.write(out);
  }

  static Claim read(In in) {
    return new Claim(in.fixed(), in.flag(), in.natural(), Ancestry.read(in), Point.read(in));
  }
}
