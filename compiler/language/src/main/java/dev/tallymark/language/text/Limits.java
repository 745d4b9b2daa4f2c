package dev.tallymark.language.text;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;

/** Bounds on a source, so that none can exhaust the stack, the memory or the patience of a node. */
public final class Limits {
  public static final int CHARACTERS = 4 << 20;
  public static final int TOKENS_IN_A_STATEMENT = 10_000;
  public static final int NESTING = 100;
  public static final int COLUMNS = 1_000;
  public static final int COLUMNS_IN_ALL = 200_000;
  public static final int TYPES = 500;
  public static final int OPTIONS = 16;

  /** The conjunctions that the {@code ;} of one body may expand to. */
  public static final int ALTERNATIVES = 1024;

  /** The steps spent on a whole program. Sugar can make them far more than its text suggests. */
  public static final int STEPS = 20_000_000;

  private Limits() {}

  public static Diagnostic exceeded(String message, Span span, String help) {
    return Diagnostic.error("too-large", message, span, "the limit is reached here").help(help);
  }
}
