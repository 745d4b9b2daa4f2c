package dev.tallymark.depot.log;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** A place in one history: after this many entries, which have this digest. */
public record Point(long position, long digest) {

  public void write(Out out) {
    out.natural(position).fixed(digest);
  }

  public static Point read(In in) {
    return new Point(in.natural(), in.fixed());
  }
}
