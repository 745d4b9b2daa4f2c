package dev.tallymark.analyzer;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Lets the data say how long a minimum waits. "The next scan", {@code m = min u : { scan{at: u}, u
 * > t }}, has no bound on its clock, so no close would ever settle it as it is written. But it is
 * the same as a scan at {@code m} before which there is none, and that is final once the depots
 * have closed up to the scan that was found.
 */
public final class EarliestByNegation {
  private EarliestByNegation() {}

  /** The program with each minimum that no close can settle written in that way. */
  static Program rewrite(Program program, List<Analysis.Verdict> verdicts) {
    var unsettled = new HashSet<Literal>();
    for (Analysis.Verdict verdict : verdicts) {
      if (verdict instanceof Analysis.Waits(_, Literal.Aggregate least, var need)
          && least.fold() == Literal.Fold.MIN
          && Linear.isInteger(least.result().type())
          && need.stream().anyMatch(wait -> wait.through().isEmpty())) {
        unsettled.add(least);
      }
    }
    return unsettled.isEmpty()
        ? program
        : new Program(
            program.schema(),
            program.relations(),
            program.rules().stream().map(rule -> rewrite(rule, unsettled)).toList(),
            program.outputs(),
            program.directives());
  }

  static Rule rewrite(Rule rule, Set<? extends Literal> unsettled) {
    return rewrite(rule, unsettled, Set.of());
  }

  /**
   * Those {@code byMember} compare a plain target with the member's own variable. A result of
   * another type would be a further column, by which the engine could not skip pairs.
   */
  static Rule rewrite(
      Rule rule, Set<? extends Literal> unsettled, Set<? extends Literal> byMember) {
    var body = new ArrayList<Literal>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Aggregate least && unsettled.contains(least)) {
        if (valueOfAWitness(rule, least).orElse(null) instanceof Term value) {
          body.add(noneBelow(least, value));
          continue;
        }
        body.addAll(oneMember(least));
        body.add(
            noneBelow(
                least,
                byMember.contains(least) && least.target().orElseThrow() instanceof Variable time
                    ? found(time)
                    : least.result()));
      } else {
        body.add(literal);
      }
    }
    return new Rule(rule.head(), List.copyOf(body), rule.span());
  }

  /**
   * A rule with witnesses has a member already, whose value it equates with the result. A second
   * would be joined with it on that value, and the engine could then skip no pairs.
   */
  private static Optional<Term> valueOfAWitness(Rule rule, Literal.Aggregate least) {
    var copies = new HashMap<Variable, Term>();
    for (Literal own : least.body()) {
      for (Literal other : rule.body()) {
        if (own.span().equals(other.span()) && own.getClass() == other.getClass()) {
          pair(List.copyOf(Variables.of(own)), List.copyOf(Variables.of(other)), copies);
        }
      }
    }
    copies.keySet().removeAll(least.outer());
    Substitution copy = Substitution.of(copies);
    Term value = copy.apply(least.target().orElseThrow());
    boolean isEquated =
        rule.body().stream()
            .anyMatch(
                one ->
                    one instanceof Literal.Comparison(var operator, Term left, Term right, _)
                        && operator == Literal.Operator.EQUAL
                        && left.equals(value)
                        && right.equals(least.result()));
    List<Literal> member = copy.body(least.body());
    return Optional.of(value)
        .filter(_ -> isEquated && rule.body().containsAll(member))
        .filter(_ -> !Variables.of(member).contains(least.result()));
  }

  private static void pair(List<Variable> own, List<Variable> others, Map<Variable, Term> copies) {
    for (int i = 0; own.size() == others.size() && i < own.size(); i++) {
      copies.putIfAbsent(own.get(i), others.get(i));
    }
  }

  private static List<Literal> oneMember(Literal.Aggregate least) {
    Term target = least.target().orElseThrow();
    Substitution copy =
        Substitution.by(variable -> least.outer().contains(variable) ? variable : found(variable));
    var member = new ArrayList<>(copy.body(least.body()));
    member.add(Literals.equal(least.result(), copy.apply(target)));
    return member;
  }

  private static Variable found(Variable own) {
    return new Variable(own.name() + "#found", own.type());
  }

  /** Holds if the minimum has no member below the limit. */
  public static Literal.Negation noneBelow(Literal.Aggregate least, Term limit) {
    var outer = new LinkedHashSet<>(least.outer());
    outer.addAll(Variables.of(limit));
    var body = new ArrayList<>(least.body());
    body.add(
        new Literal.Comparison(
            Literal.Operator.LESS, least.target().orElseThrow(), limit, least.span()));
    return new Literal.Negation(List.copyOf(outer), List.copyOf(body), least.span());
  }
}
