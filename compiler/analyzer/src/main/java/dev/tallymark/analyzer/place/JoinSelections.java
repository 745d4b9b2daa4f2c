package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;

/**
 * Finds the joins that want only some rows of a relation which the shards derive. A join keeps its
 * inputs, so the others would be sent to it, and kept for its longest window.
 */
final class JoinSelections {
  private JoinSelections() {}

  /** A test of a time does not count: nearly all rows pass the guards of a start. */
  static boolean selects(Step step, String relation, Feeds feeds) {
    Dependencies dependencies = feeds.dependencies();
    return step instanceof Step.Join join
        && feeds.feed(relation) == Feeds.Feed.STREAMS
        && !isRecursive(relation, dependencies)
        && !isRecursive(join.head().relation(), dependencies)
        && join.body().stream()
            .anyMatch(
                literal ->
                    literal instanceof Atom atom
                        && atom.relation().equals(relation)
                        && join.body().stream().anyMatch(test -> testsANumber(test, atom))
                        && join.body().stream().anyMatch(other -> sharesAKey(atom, other, feeds)));
  }

  /** A summary with no key goes to every shard, and would no longer be known for one. */
  private static boolean sharesAKey(Atom atom, Literal other, Feeds feeds) {
    return other instanceof Atom partner
        && !partner.equals(atom)
        && !feeds.fixed(partner)
        && atom.arguments().stream()
            .anyMatch(term -> isA(Type.SYMBOL, term) && partner.arguments().contains(term));
  }

  private static boolean testsANumber(Literal literal, Atom atom) {
    return literal instanceof Comparison(_, Term left, Term right, _)
        && ((isNumberOf(atom, left) && right instanceof Term.Numeric)
            || (isNumberOf(atom, right) && left instanceof Term.Numeric));
  }

  private static boolean isNumberOf(Atom atom, Term term) {
    return isA(Type.NUMBER, term) && atom.arguments().contains(term);
  }

  private static boolean isA(Type type, Term term) {
    return term instanceof Term.Variable && term.type() == type;
  }

  private static boolean isRecursive(String relation, Dependencies dependencies) {
    return dependencies.recursive(
        dependencies.components().get(dependencies.componentOf(relation)));
  }
}
