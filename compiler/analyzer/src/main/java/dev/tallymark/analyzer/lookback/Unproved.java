package dev.tallymark.analyzer.lookback;

/** It cannot be shown that no row falls between two versions. The message says why. */
public final class Unproved extends RuntimeException {
  private static final long serialVersionUID = 1;

  Unproved(String reason) {
    super(reason);
  }
}
