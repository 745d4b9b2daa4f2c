package dev.tallymark.server.config;

/** Something that the operator has to put right. The message says what, and needs no stack. */
public final class BadConfig extends RuntimeException {
  public BadConfig(String message) {
    super(message);
  }
}
