package dev.tallymark.analyzer.need;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The order in which a program's relations are worked out.
 *
 * @param components every relation is in one, after all that feed it
 * @param orders for each rule that recurses through a point, the term that orders its candidates
 */
public record Strata(List<Component> components, Map<Rule, Term> orders) {

  /**
   * Relations that feed each other.
   *
   * @param temporal whether they do so through a point, with time falling around the cycle
   */
  public record Component(
      List<String> relations, List<Rule> rules, boolean recursive, boolean temporal) {}

  public static Result<Strata> of(Program program) {
    throw new UnsupportedOperationException("not written yet");
  }

  /** Present if the rule recurses through a point. */
  public Optional<Term> order(Rule rule) {
    return Optional.ofNullable(orders.get(rule));
  }
}
