package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Magic sets, for a recursion that a point asks about by columns which its rules pass on unchanged.
 * Its base cases are joined with the point's candidates, so it derives nothing about other parcels.
 *
 * @param use the point's atom of the recursion
 * @param kept the columns that every recursive rule passes on
 * @param demand the candidates, and what the point tests of them and those columns
 */
record RecursionOnDemand(List<Step> rules, Atom use, List<Integer> kept, List<Literal> demand) {

  /**
   * Empty unless the candidates name a symbol in one of those columns.
   *
   * @param rules those of a relation that is recursive through no other
   * @param body literals that hold in every binding of the point
   */
  static Optional<RecursionOnDemand> of(
      List<Step> rules, Atom use, Atom candidate, List<Literal> body) {
    List<Integer> kept =
        IntStream.range(0, use.arguments().size())
            .filter(column -> use.arguments().get(column) instanceof Variable)
            .filter(column -> use.arguments().get(column).type() != Type.FLOAT)
            .filter(column -> rules.stream().allMatch(rule -> passesOn(rule, column)))
            .boxed()
            .toList();
    List<Term> asked = kept.stream().map(use.arguments()::get).toList();
    if (asked.stream()
        .noneMatch(t -> t.type() == Type.SYMBOL && candidate.arguments().contains(t))) {
      return Optional.empty();
    }
    var known = new HashSet<>(Variables.ofTerms(asked));
    known.addAll(Variables.of(candidate));
    var demand = new ArrayList<Literal>(List.of(candidate));
    body.stream()
        .filter(test -> test instanceof Comparison && known.containsAll(Variables.of(test)))
        .forEach(demand::add);
    return Optional.of(new RecursionOnDemand(rules, use, kept, demand));
  }

  /** Adds the rules of a new relation, and returns the atom that can stand for the point's. */
  Atom addCopy(List<Step> steps, Namespace names) {
    String name = use.relation();
    String copy = names.declareLike(name + "/asked", name);
    for (Step rule : rules) {
      var join =
          (Step.Join)
              Steps.mapAtoms(
                  rule, atom -> atom.relation().equals(name) ? Steps.renamed(atom, copy) : atom);
      var body = new ArrayList<>(join.body());
      if (!Steps.inputs(rule).contains(name)) {
        body.addAll(demandOf(join.head(), names));
      }
      steps.add(new Step.Join(Steps.renamed(join.head(), copy), List.copyOf(body)));
    }
    return Steps.renamed(use, copy);
  }

  private List<Literal> demandOf(Atom head, Namespace names) {
    Substitution apart = names.apart(List.of());
    return Substitution.by(
            variable ->
                kept.stream()
                    .filter(column -> use.arguments().get(column).equals(variable))
                    .findFirst()
                    .map(head.arguments()::get)
                    .orElseGet(() -> apart.apply(variable)))
        .body(demand);
  }

  /** The rule has a variable in that column of its head, and the same in its recursive atoms. */
  private static boolean passesOn(Step rule, int column) {
    Term value = rule.head().arguments().get(column);
    return rule instanceof Step.Join
        && value instanceof Variable
        && Steps.atoms(rule).stream()
            .filter(atom -> atom.relation().equals(rule.head().relation()))
            .allMatch(atom -> atom.arguments().get(column).equals(value));
  }
}
