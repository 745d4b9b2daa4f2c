package dev.tallymark.analyzer;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.rules.ShortSums;
import java.util.List;

/**
 * What a fleet refuses in rules that it does not run yet. The compiler accepts those, so a program
 * that is deployed can still be resumed, given a table and explained.
 */
public final class NewRules {
  private NewRules() {}

  public static List<Diagnostic> refusals(Program written) {
    return ShortSums.in(written);
  }
}
