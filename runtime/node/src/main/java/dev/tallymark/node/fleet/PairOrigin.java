package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * The last change of a site's pair. The numbers of epochs recur if the catalog is rolled back, but
 * the random ids of terms do not.
 *
 * @param epoch the one that it began
 * @param termId the last term of the copy whose holder asked for it
 */
public record PairOrigin(long epoch, long termId) {
  void write(Out out) {
    out.natural(epoch).fixed(termId);
  }

  static PairOrigin read(In in) {
    return new PairOrigin(in.natural(), in.fixed());
  }
}
