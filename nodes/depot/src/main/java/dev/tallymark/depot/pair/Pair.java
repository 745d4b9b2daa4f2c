package dev.tallymark.depot.pair;

import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * The two members of one epoch. The catalog decided it, whoever passed the news on.
 *
 * @param sparesSince the epoch since which the site has had the nodes that it has in this one
 */
record Pair(long epoch, String owner, String replica, long sparesSince) {

  static Pair of(Site site) {
    return new Pair(site.epoch(), site.owner(), site.replica(), site.status().sparesSince());
  }

  boolean has(String node) {
    return owner.equals(node) || replica.equals(node);
  }

  String partnerOf(String member) {
    return owner.equals(member) ? replica : owner;
  }

  /** Below every term of this epoch, and above every term of earlier ones. */
  long termZero() {
    return epoch << Integer.SIZE;
  }

  static long epochOf(long term) {
    return term >>> Integer.SIZE;
  }

  void write(Out out) {
    out.natural(epoch).text(owner).text(replica).natural(sparesSince);
  }

  static Pair read(In in) {
    return new Pair(in.natural(), in.text(), in.text(), in.natural());
  }
}
