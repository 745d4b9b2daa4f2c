package dev.tallymark.analyzer;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;

/** Decides what each point of a program waits for, or refuses the program. */
public final class Analyzer {
  private Analyzer() {}

  public static Result<Analysis> analyze(Program program) {
    throw new UnsupportedOperationException("not written yet");
  }
}
