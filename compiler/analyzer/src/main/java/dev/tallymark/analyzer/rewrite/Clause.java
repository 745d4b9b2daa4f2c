package dev.tallymark.analyzer.rewrite;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Optional;

/**
 * A rule on its way to becoming steps.
 *
 * @param source the analyst's rule that it is, or is a part of
 * @param order the time that falls, if it recurses through a point
 */
public record Clause(Rule rule, Rule source, Optional<Term> order) {

  /** Another part of the same source rule. */
  public Clause part(Literal.Atom head, List<Literal> body) {
    return new Clause(new Rule(head, List.copyOf(body), rule.span()), source, order);
  }

  /** A name for a relation that is made up for this rule. */
  public String name(String purpose) {
    return source.head().relation() + "/" + purpose;
  }

  /** Where the steps that come from this rule say that they were written. */
  public Span span() {
    return source.head().span();
  }
}
