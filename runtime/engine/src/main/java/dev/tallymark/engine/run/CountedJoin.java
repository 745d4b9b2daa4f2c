package dev.tallymark.engine.run;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Recognizes the joins whose bindings a rank can count as they are found, without a table of them.
 * In a sliding count that table would have a row for each pair of scans.
 *
 * <p>The table only tells repeats, and such a join has none. Its atoms are different tables that it
 * searches, which the engine keeps as sets. So it finds each binding once, with the last of its
 * rows. And no two bindings give the same member, since that has all their variables.
 */
final class CountedJoin {
  private CountedJoin() {}

  /** The tables that are searched {@code inPlace} may have a row more than once. */
  static Optional<Step.Rank> rankOf(Step.Join join, Shape shape, Set<String> inPlace) {
    String members = join.head().relation();
    List<String> read = shape.changingAtoms(join).stream().map(Atom::relation).toList();
    return shape.joinsOwnSets(join, inPlace)
            && shape.soleReader(members).orElse(null) instanceof Step.Rank rank
            && shape.hasOneSource(members)
            && Set.copyOf(read).size() == read.size()
            && showsItsBindings(join)
            && rank.members().arguments().size() == Variables.of(rank.members()).size()
        ? Optional.of(rank)
        : Optional.empty();
  }

  private static boolean showsItsBindings(Step.Join join) {
    return join.head().arguments().stream().allMatch(Variable.class::isInstance)
        && join.body().stream()
            .allMatch(
                literal ->
                    literal instanceof Comparison
                        || (literal instanceof Atom
                            && join.head().arguments().containsAll(Variables.of(literal))));
  }
}
