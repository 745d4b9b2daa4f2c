package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** A place in one history of a depot's log: after so many entries, which have this digest. */
public record LogPoint(long position, long digest) {
  public static final LogPoint START = new LogPoint(0, 0);

  public void write(Out out) {
    out.natural(position).fixed(digest);
  }

  public static LogPoint read(In in) {
    return new LogPoint(in.natural(), in.fixed());
  }
}
