package dev.tallymark.seal;

/** Checks that stay on in production: a node stops rather than emit a doubtful answer. */
public final class Invariant {
  /** An error, so that no handler for bad input swallows it. */
  public static final class Broken extends AssertionError {
    private Broken(String message) {
      super(message);
    }
  }

  private Invariant() {}

  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new Broken(what);
    }
  }
}
