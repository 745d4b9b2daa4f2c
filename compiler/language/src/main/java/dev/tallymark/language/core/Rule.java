package dev.tallymark.language.core;

import java.util.List;

/** One head and one conjunction. A fact is a rule with an empty body. */
public record Rule(Literal.Atom head, List<Literal> body, Span span) {
  public Rule {
    CompileBudget.make(body);
  }

  @Override
  public List<Literal> body() {
    return CompileBudget.read(body);
  }
}
