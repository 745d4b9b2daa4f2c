package dev.tallymark.language.text;

import dev.tallymark.language.core.Diagnostic;

/** Abandons one statement. The pass that reads statements records the reason and goes on. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Diagnostic diagnostic;

  public Refusal(Diagnostic diagnostic) {
    super(diagnostic.message(), null, false, false);
    this.diagnostic = diagnostic;
  }

  public Diagnostic diagnostic() {
    return diagnostic;
  }
}
