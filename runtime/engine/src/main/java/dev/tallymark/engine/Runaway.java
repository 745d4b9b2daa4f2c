package dev.tallymark.engine;

/**
 * A program has passed a hard bound of the engine, which cannot be used after it. The message
 * quotes no value.
 */
public final class Runaway extends RuntimeException {
  public Runaway(String message) {
    super(message);
  }
}
