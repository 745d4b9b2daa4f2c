package dev.tallymark.oracle;

/** A promise of docs/language.md or of the engine's contract that a run broke. */
final class Violation extends RuntimeException {
  enum Promise {
    /** The final answers are the model. */
    SOUND,
    COMPLETE,
    /** An answer stays in the model whatever facts its need allows. */
    FINAL,
    NOT_EARLY,
    NOT_OVERDUE,
    /** What is out depends on the facts and closes so far, and not on their order or place. */
    CONFLUENT,
    HONEST_STAMP,
    LEAST_NEED,
    PRIVATE,
    ENDS
  }

  final Promise promise;

  Violation(Promise promise, String detail) {
    super(promise + ": " + detail);
    this.promise = promise;
  }
}
