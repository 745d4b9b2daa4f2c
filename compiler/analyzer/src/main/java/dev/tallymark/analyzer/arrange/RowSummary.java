package dev.tallymark.analyzer.arrange;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A {@link Compaction.Summarized} in terms of the arranged rows that its relation is selected from.
 * A row that passes the filters is wanted only if its group has too few members so far, or if it
 * has a new extreme. All terms are sums, products and the like of the row's variables.
 *
 * <p>Whatever else the selection tests or computes, such as a join with a static table, depends
 * only on terms of the group. So it has the same outcome for a row and for those that stand in for
 * it.
 *
 * @param row a variable for each column of the arranged table
 * @param member rows that differ in these give different tuples
 */
public record RowSummary(
    String relation,
    List<Variable> row,
    List<Comparison> filters,
    List<Term> group,
    List<Term> member,
    long enough,
    List<Term> least,
    List<Term> greatest) {

  private static final int MAX_TERMS = 32;

  /** Empty unless one step reads the table, and the stage summarizes what that selects. */
  static Optional<RowSummary> of(Table arranged, List<Step> readers, Stage stage, Schema schema) {
    if (readers.size() != 1 || !(readers.getFirst() instanceof Step.Join selection)) {
      return Optional.empty();
    }
    return stage.compactions().stream()
        .filter(
            one ->
                one instanceof Compaction.Summarized
                    && one.relation().equals(selection.head().relation()))
        .filter(
            _ ->
                Steps.inputs(selection).getFirst().equals(arranged.relation().name())
                    && stage.tables().stream()
                        .allMatch(
                            table ->
                                table.equals(arranged)
                                    || table.complete().isEmpty()
                                    || !Steps.inputs(selection).contains(table.relation().name())))
        .findFirst()
        .flatMap(
            wanted ->
                of(
                    selection,
                    arranged.arranged().orElseThrow(),
                    (Compaction.Summarized) wanted,
                    rowOf(wanted.relation(), stage),
                    schema));
  }

  private static List<Variable> rowOf(String relation, Stage stage) {
    return stage.tables().stream()
        .filter(table -> table.relation().name().equals(relation))
        .findFirst()
        .orElseThrow()
        .row();
  }

  /**
   * Empty if nearly every row would be a group by itself.
   *
   * @param selection its body begins with the arranged table, and reads nothing else that changes
   * @param columns the variables by which {@code wanted} names the selection's columns
   */
  public static Optional<RowSummary> of(
      Step.Join selection,
      ArrangementSpec spec,
      Compaction.Summarized wanted,
      List<Variable> columns,
      Schema schema) {
    if (!(selection.body().getFirst() instanceof Atom atom)) {
      return Optional.empty();
    }
    var terms =
        new RowTerms(atom, spec, schema, selection.body().subList(1, selection.body().size()));
    var inHead =
        Substitution.by(
            column ->
                terms.defined().apply(selection.head().arguments().get(columns.indexOf(column))));
    inHead.terms(wanted.group()).forEach(terms::addInputsOf);
    List<Term> least = terms.computedOrElseInputs(inHead.terms(wanted.least()));
    List<Term> greatest = terms.computedOrElseInputs(inHead.terms(wanted.greatest()));
    List<Term> member =
        wanted.enough() <= 1
            ? List.of()
            : inHead.terms(columns).stream()
                .filter(
                    term ->
                        !terms.inputs.contains(term)
                            && (term.equals(terms.key) || terms.isComputed(term)))
                .toList();
    var summary =
        new RowSummary(
            wanted.relation(),
            List.copyOf(terms.row),
            terms.filtersBeside(
                Stream.of(terms.inputs, member, least, greatest)
                    .flatMap(Collection::stream)
                    .toList()),
            List.copyOf(terms.inputs),
            member,
            wanted.enough(),
            least,
            greatest);
    return terms.inputs.contains(terms.key)
            || terms.inputs.contains(terms.clock)
            || summary.values().size() + summary.filters.size() > MAX_TERMS
        ? Optional.empty()
        : Optional.of(summary);
  }

  /** The group, the member, and the terms that are wanted least and greatest, in that order. */
  public List<Term> values() {
    return Stream.of(group, member, least, greatest).flatMap(List::stream).toList();
  }
}
