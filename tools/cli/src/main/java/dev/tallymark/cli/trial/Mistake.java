package dev.tallymark.cli.trial;

/** A test that cannot be read or run, as opposed to one that fails. */
final class Mistake extends RuntimeException {
  final int line;

  Mistake(int line, String message) {
    super(message);
    this.line = line;
  }
}
