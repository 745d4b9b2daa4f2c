package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Compaction;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Aggregate;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Finds how few of a relation's tuples its readers want: one of each group if they only ask which
 * groups there are, the extremes for a minimum or a maximum, and k for a count that must reach k.
 */
final class Summaries {
  private final List<Step> steps;
  private final List<String> answers;
  private final List<Variable> row;
  private final Set<Variable> group = new HashSet<>();
  private final Set<Term> least = new LinkedHashSet<>();
  private final Set<Term> greatest = new LinkedHashSet<>();
  private long enough = 1;

  private Summaries(List<Outline> outlines, List<Variable> row) {
    this.row = row;
    steps = outlines.stream().skip(1).flatMap(outline -> outline.steps.stream()).toList();
    answers =
        outlines.stream()
            .flatMap(outline -> outline.sends.stream())
            .filter(Send.Answer.class::isInstance)
            .map(Send::relation)
            .toList();
  }

  static Compaction.Summarized of(String relation, List<Outline> outlines, Namespace names) {
    var wanted = new Summaries(outlines, names.row(relation));
    if (wanted.answers.contains(relation)) {
      wanted.group.addAll(wanted.row);
    }
    for (Step step : wanted.steps) {
      Steps.atoms(step).stream()
          .filter(atom -> atom.relation().equals(relation))
          .forEach(atom -> wanted.add(step, atom));
    }
    return new Compaction.Summarized(
        relation,
        wanted.row.stream().filter(wanted.group::contains).toList(),
        wanted.enough,
        List.copyOf(wanted.least),
        List.copyOf(wanted.greatest));
  }

  /** The greatest rank that a step asks for. Empty if one asks for any. */
  static OptionalLong thresholdOf(Step.Rank rank, List<Step> steps) {
    List<Term> asked =
        steps.stream()
            .flatMap(step -> Steps.atoms(step).stream())
            .filter(atom -> atom.relation().equals(rank.head().relation()))
            .map(atom -> atom.arguments().getLast())
            .toList();
    return asked.stream().allMatch(Term.Numeric.class::isInstance)
        ? asked.stream().mapToLong(count -> ((Term.Numeric) count).bits()).max()
        : OptionalLong.empty();
  }

  private void add(Step step, Atom atom) {
    switch (step) {
      case Step.Join(Atom head, List<Literal> body) when body.contains(atom) ->
          groupBy(Variables.of(head), body, atom);
      case Step.Decide decide
          when !decide.candidate().equals(atom) && decide.point().body().contains(atom) ->
          add(decide.point(), atom);
      case Step.Rank rank
          when !answers.contains(rank.head().relation())
              && thresholdOf(rank, steps).isPresent() -> {
        enough = Math.max(enough, thresholdOf(rank, steps).orElseThrow());
        groupBy(Steps.group(rank), List.of(atom), atom);
      }
      default -> group.addAll(row);
    }
  }

  private void add(Literal.Point point, Atom atom) {
    if (point instanceof Aggregate extreme
        && Points.isExtreme(extreme)
        && Variables.of(atom).containsAll(Variables.of(extreme.target().orElseThrow()))) {
      Term target =
          Substitution.by(variable -> row.get(atom.arguments().indexOf(variable)))
              .apply(extreme.target().orElseThrow());
      (extreme.fold() == Literal.Fold.MIN ? least : greatest).add(target);
      groupBy(point.outer(), point.body(), atom);
    } else {
      Set<Variable> used = Points.read(point);
      used.addAll(Points.counted(point));
      groupBy(used, point.body(), atom);
    }
  }

  /** Adds the atom's columns that the body tests, or whose values are used outside it. */
  private void groupBy(Collection<Variable> usedOutside, List<Literal> body, Atom atom) {
    var others = new ArrayList<>(body);
    others.remove(atom);
    Set<Variable> used = Variables.of(others);
    used.addAll(usedOutside);
    for (int column = 0; column < row.size(); column++) {
      if (!(atom.arguments().get(column) instanceof Variable variable)
          || used.contains(variable)
          || Collections.frequency(atom.arguments(), variable) > 1) {
        group.add(row.get(column));
      }
    }
  }
}
