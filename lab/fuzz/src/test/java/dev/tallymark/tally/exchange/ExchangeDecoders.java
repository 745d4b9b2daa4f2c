package dev.tallymark.tally.exchange;

import dev.tallymark.seal.In;

/** Lets the fuzzer into this package. */
public final class ExchangeDecoders {
  private ExchangeDecoders() {}

  public static void floor(byte[] bytes) {
    Floor.read(new In(bytes));
  }
}
