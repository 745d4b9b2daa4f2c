package dev.tallymark.engine;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Need;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * A tuple that is in the model for good, with what one derivation of it relied on.
 *
 * @param values in the form of {@link Values}
 * @param stamp no fact, tick or need of that derivation is later than this
 * @param need the union of the needs of the points that the derivation passed
 */
public record Tuple(byte[] values, long stamp, Need need) {

  /** For a tuple that only selects others, and so must add nothing to their stamps and needs. */
  public Tuple withoutOrigin() {
    return new Tuple(values, Time.NEVER, Need.NOTHING);
  }

  public void write(Out out) {
    out.bytes(values).signed(stamp);
    need.write(out);
  }

  public static Tuple read(In in) {
    return new Tuple(in.bytes(), in.signed(), Need.read(in));
  }
}
