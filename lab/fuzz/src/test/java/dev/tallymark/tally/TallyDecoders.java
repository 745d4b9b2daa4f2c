package dev.tallymark.tally;

import dev.tallymark.seal.In;

/** Lets the fuzzer into this package. */
public final class TallyDecoders {
  private TallyDecoders() {}

  public static void meters(byte[] bytes) {
    Meters.read(new In(bytes));
  }
}
