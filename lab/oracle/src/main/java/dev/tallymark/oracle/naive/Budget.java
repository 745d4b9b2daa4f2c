package dev.tallymark.oracle.naive;

/** Bounds the bindings that an evaluation may try. */
public final class Budget {
  /** The evaluation was given up. */
  public static final class Spent extends RuntimeException {}

  private long bindings;

  public Budget(long bindings) {
    this.bindings = bindings;
  }

  void spend(int tried) {
    bindings -= tried;
    if (bindings < 0) {
      throw new Spent();
    }
  }
}
