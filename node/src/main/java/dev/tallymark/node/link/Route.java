package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** Which part of the sending node talks to which part of the receiving one. */
public record Route(int from, int to) {
  /** As {@code from}: a depot, rather than a shard. */
  public static final int DEPOT = -1;

  /** As {@code to}: a tally node's answers, rather than a shard. */
  public static final int ANSWERS = -1;

  Out start() {
    return new Out().signed(from).signed(to);
  }

  public static Route read(In in) {
    return new Route((int) in.signed(), (int) in.signed());
  }
}
