package dev.tallymark.input;

import java.io.IOException;

/** Input that is wrong or ambiguous. */
public final class BadInput extends IOException {
  private final long line;
  private final String reason;

  /** {@code reason} completes a sentence that begins with "This line", and has no full stop. */
  public BadInput(long line, String reason) {
    super("line " + line + " " + reason);
    this.line = line;
    this.reason = reason;
  }

  /** Counted from 1. */
  public long line() {
    return line;
  }

  public String reason() {
    return reason;
  }

  BadInput withAdvice(String sentence) {
    return new BadInput(line, reason + ". " + sentence);
  }

  /** Such as {@code scans.csv:3: this line lacks the column `at`}. */
  public String describe(Object file) {
    return file + ":" + line + ": this line " + reason;
  }
}
