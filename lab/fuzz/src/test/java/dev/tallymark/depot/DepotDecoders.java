package dev.tallymark.depot;

/** Lets the fuzzer into this package. */
public final class DepotDecoders {
  private DepotDecoders() {}

  public static void request(byte[] bytes) {
    Request.decode(bytes);
  }

  public static void response(byte[] bytes) {
    Response.decode(bytes);
  }
}
