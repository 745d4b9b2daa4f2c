package dev.tallymark.depot.pair;

/** Lets the fuzzer into this package. */
public final class PairDecoder {
  private PairDecoder() {}

  public static void read(byte[] body) {
    Wire.decode(body);
  }
}
