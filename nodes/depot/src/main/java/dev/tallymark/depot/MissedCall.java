package dev.tallymark.depot;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A call with facts that has not been taken, and may come again.
 *
 * @param wasRefused the site told it to try again. Otherwise its sender hung up, or is too slow.
 */
public record MissedCall(Depot.Origin sender, long ageMillis, boolean wasRefused) {
  public void write(Out out) {
    sender.write(out);
    out.natural(ageMillis).flag(wasRefused);
  }

  public static MissedCall read(In in) {
    return new MissedCall(Depot.Origin.read(in), in.natural(), in.flag());
  }
}
