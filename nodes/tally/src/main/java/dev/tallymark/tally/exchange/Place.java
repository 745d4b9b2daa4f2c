package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/** A position in a twin's outbox, with the life of the twin in which it was read. */
public record Place(long life, long position) {
  static final Place START = new Place(0, 0);

  public Out write(Out out) {
    return out.fixed(life).natural(position);
  }

  public static Place read(In in) {
    return new Place(in.fixed(), in.natural());
  }
}
