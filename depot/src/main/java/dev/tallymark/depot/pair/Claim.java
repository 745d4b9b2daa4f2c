package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Point;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;
import java.util.OptionalLong;

/**
 * What a copy of the log has to say for itself. If either of two copies has all that was committed,
 * the stronger one does: a commit needs both members synced in its term, and copies of one term
 * differ only in length.
 */
record Claim(long log, boolean registered, long synced, Point end) {
  static final Comparator<Claim> STRENGTH =
      Comparator.comparing(Claim::registered)
          .thenComparingLong(Claim::synced)
          .thenComparingLong(claim -> claim.end().position());

  /** The catalog may have registered the log without its holder's knowing. */
  Claim given(OptionalLong registeredLog) {
    return new Claim(log, registered || registeredLog.equals(OptionalLong.of(log)), synced, end);
  }

  void write(Out out) {
    out.fixed(log).flag(registered).natural(synced);
    end.write(out);
  }

  static Claim read(In in) {
    return new Claim(in.fixed(), in.flag(), in.natural(), Point.read(in));
  }
}
