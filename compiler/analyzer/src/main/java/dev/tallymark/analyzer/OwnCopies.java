package dev.tallymark.analyzer;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Reference;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the tables in which a plan keeps its own rows of references, and what a deletion of every
 * key would add to them. That has to be known when the office is lost, and with it the keys.
 */
public final class OwnCopies {
  /**
   * @param send its place among those of the first stage
   * @param clock the column with the rows' times
   * @param hasDeletions if so, it has only the times at which one key has changed
   * @param ends what takes its ended rows away, if anything does
   */
  public record Copy(
      int send,
      int stream,
      int clock,
      boolean hasDeletions,
      Optional<Compaction.Superseded> ends) {}

  /** A relation with a tuple for some changes of a reference. A column that it lacks is -1. */
  private record Rows(int stream, int clock, int deleted, boolean hasDeletions) {}

  private static final Term ZERO = new Term.Numeric(0, Type.NUMBER);

  private final Plan plan;
  private final List<Step> steps;

  private OwnCopies(Plan plan) {
    this.plan = plan;
    steps = plan.stages().getFirst().strata().stream().flatMap(List::stream).toList();
  }

  /** Empty if the office derives anything else for it. */
  public static Optional<List<Copy>> of(Plan plan) {
    return new OwnCopies(plan).find();
  }

  private Optional<List<Copy>> find() {
    List<Compaction.Superseded> ends =
        plan.stages().stream()
            .flatMap(stage -> stage.compactions().stream())
            .filter(one -> one instanceof Compaction.Superseded it && !it.columns().isEmpty())
            .map(Compaction.Superseded.class::cast)
            .toList();
    Set<String> fed = fedBy(Relation::isReference);
    var copies = new ArrayList<Copy>();
    List<Send> sends = plan.stages().getFirst().sends();
    for (int send = 0; send < sends.size(); send++) {
      String name = sends.get(send).relation();
      if (!fed.contains(name)
          || isArranged(sends.get(send))
          || ends.stream().anyMatch(one -> one.by().equals(name))) {
        continue;
      }
      if (!(rowsOf(name, steps.size()).orElse(null) instanceof Rows rows)
          || rows.clock < 0
          || (rows.hasDeletions && !hasTimesOfOneKey(name))) {
        return Optional.empty();
      }
      copies.add(
          new Copy(
              send,
              rows.stream,
              rows.clock,
              rows.hasDeletions,
              ends.stream().filter(one -> one.relation().equals(name)).findFirst()));
    }
    return Optional.of(copies);
  }

  private boolean isArranged(Send send) {
    return IntStream.range(1, plan.stages().size())
        .filter(send::reaches)
        .mapToObj(plan.stages()::get)
        .map(Stage::tables)
        .flatMap(List::stream)
        .anyMatch(
            table ->
                table.relation().name().equals(send.relation()) && table.arranged().isPresent());
  }

  /** Those streams, and all that the first stage derives from them. */
  private Set<String> fedBy(Predicate<Relation> isSource) {
    var fed = new HashSet<String>();
    plan.schema().streams().stream().filter(isSource).map(Relation::name).forEach(fed::add);
    for (int before = -1; before != fed.size(); ) {
      before = fed.size();
      for (Step step : steps) {
        if (atomsOf(step).stream().map(Atom::relation).anyMatch(fed::contains)) {
          fed.add(step.head().relation());
        }
      }
    }
    return fed;
  }

  private static List<Atom> atomsOf(Step step) {
    return switch (step) {
      case Step.Join join -> Literals.atoms(join.body());
      case Step.Decide decide -> Literals.atoms(List.of(decide.candidate(), decide.point()));
      case Step.Rank rank -> List.of(rank.members());
    };
  }

  /** Empty unless each of its tuples follows from one change. */
  private Optional<Rows> rowsOf(String name, int depth) {
    int stream = plan.schema().streamNumber(name);
    if (stream >= 0) {
      return Optional.of(plan.schema().streams().get(stream))
          .filter(Relation::isReference)
          .map(Reference::of)
          .map(it -> new Rows(stream, it.clock(), it.deleted(), true));
    }
    List<Optional<Rows>> byRule =
        rulesOf(name).stream()
            .map(
                rule ->
                    rule instanceof Step.Join join && depth > 0
                        ? rowsOf(join, depth - 1)
                        : Optional.<Rows>empty())
            .distinct()
            .toList();
    return byRule.size() == 1 ? byRule.getFirst() : Optional.empty();
  }

  private Optional<Rows> rowsOf(Step.Join rule, int depth) {
    Set<String> changing = fedBy(_ -> true);
    List<Atom> sources =
        atomsOf(rule).stream().filter(atom -> changing.contains(atom.relation())).toList();
    if (sources.size() != 1
        || !(rowsOf(sources.getFirst().relation(), depth).orElse(null) instanceof Rows rows)
        || rows.clock < 0) {
      return Optional.empty();
    }
    List<Term> row = sources.getFirst().arguments();
    List<Term> head = rule.head().arguments();
    return Optional.of(
        new Rows(
            rows.stream,
            head.indexOf(row.get(rows.clock)),
            rows.deleted < 0 ? -1 : head.indexOf(row.get(rows.deleted)),
            rows.hasDeletions && (rows.deleted < 0 || !isZero(row.get(rows.deleted), rule))));
  }

  private static boolean isZero(Term term, Step.Join rule) {
    return term.equals(ZERO)
        || rule.body().stream()
            .anyMatch(
                literal ->
                    literal instanceof Literal.Comparison test
                        && test.operator() == Literal.Operator.EQUAL
                        && test.left().equals(term)
                        && test.right().equals(ZERO));
  }

  private boolean hasTimesOfOneKey(String name) {
    return rulesOf(name).stream()
        .allMatch(
            rule ->
                rule instanceof Step.Join(Atom head, List<Literal> body)
                    && head.arguments().size() == 1
                    && body.size() == 1
                    && body.getFirst() instanceof Atom change
                    && isAnyChangeOfOneKey(change));
  }

  private boolean isAnyChangeOfOneKey(Atom change) {
    if (!(plan.schema().find(change.relation()).orElse(null) instanceof Relation reference)) {
      return false;
    }
    List<Integer> key = Reference.of(reference).key();
    List<Term> row = change.arguments();
    return IntStream.range(0, row.size())
        .allMatch(
            column ->
                row.get(column) instanceof Term.Variable variable
                    ? !key.contains(column) && row.indexOf(variable) == column
                    : key.contains(column));
  }

  private List<Step> rulesOf(String name) {
    return steps.stream().filter(step -> step.head().relation().equals(name)).toList();
  }
}
