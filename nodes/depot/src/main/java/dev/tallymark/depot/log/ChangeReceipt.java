package dev.tallymark.depot.log;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;

/**
 * The lines of one call that the office has taken, whether or not their rows are still there. It
 * has no value of theirs.
 *
 * @param request a hash of the key that the call came under
 * @param nonce tells it from the receipts of other calls under that key
 * @param time it is kept until the reference is purged through this
 * @param lines a hash of each line, and the line's place among those of its key
 */
public record ChangeReceipt(long request, long nonce, long time, byte[] lines) {
  void addPlacesTo(Map<Long, Long> places) {
    for (var in = new In(lines); in.hasMore(); ) {
      places.merge(in.fixed(), in.natural(), Math::max);
    }
  }

  public void write(Out out) {
    out.fixed(request).fixed(nonce).signed(time).bytes(lines);
  }

  public static ChangeReceipt read(In in) {
    return new ChangeReceipt(in.fixed(), in.fixed(), in.signed(), in.bytes());
  }
}
