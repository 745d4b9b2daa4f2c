package dev.tallymark.language.rules;

import dev.tallymark.language.core.Span;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Refusal;

/** Counts the work on a program, so that sugar that multiplies cannot hold up a node. */
final class Budget {
  /** Making a node costs memory too. */
  private static final int STEPS_FOR_A_NODE = 10;

  private long left = Limits.STEPS;

  void visit(long steps, Span span) {
    left -= steps;
    if (isSpent()) {
      throw new Refusal(
          Limits.exceeded(
              "this program is too large to check",
              span,
              "move its disjunctions and nested aggregates into relations of their own"));
    }
  }

  void make(long nodes, Span span) {
    visit(nodes * STEPS_FOR_A_NODE, span);
  }

  boolean isSpent() {
    return left < 0;
  }
}
