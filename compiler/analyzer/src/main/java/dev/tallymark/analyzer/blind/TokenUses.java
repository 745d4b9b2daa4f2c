package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Finds what a step could not do with tokens in place of blinded values. A token may be copied,
 * counted, hashed to its shard and tested for equality with another token, and nothing else.
 */
public final class TokenUses {
  private final BiPredicate<String, Integer> holdsTokens;
  private final Set<Variable> tokens = new HashSet<>();
  private final List<Diagnostic> misuses = new ArrayList<>();
  private final Span place;

  private TokenUses(Rule rule, BiPredicate<String, Integer> holdsTokens) {
    this.holdsTokens = holdsTokens;
    place = rule.head().span();
    for (Atom atom : Literals.atoms(rule.body())) {
      for (int column = 0; column < atom.arguments().size(); column++) {
        if (holdsTokens.test(atom.relation(), column)) {
          tokens.addAll(Variables.of(atom.arguments().get(column)));
        }
      }
    }
    var literals = new ArrayList<>(rule.body());
    Literals.points(rule.body()).forEach(point -> literals.addAll(point.body()));
    for (int before = 0; before != tokens.size(); ) {
      before = tokens.size();
      literals.forEach(this::copy);
    }
    literals.forEach(this::check);
  }

  /** Whether a shard could run the step. {@code holdsTokens} takes a relation and a column. */
  public static boolean areAllowed(Step step, BiPredicate<String, Integer> holdsTokens) {
    return misuses(step, holdsTokens, false).isEmpty();
  }

  /**
   * The reasons why a shard cannot run the step.
   *
   * @param onlyAnswered whether nothing reads the head but the subscribers, who get values for all
   *     its tokens. It may then have open values among them.
   */
  static List<Diagnostic> misuses(
      Step step, BiPredicate<String, Integer> holdsTokens, boolean onlyAnswered) {
    var uses = new TokenUses(Steps.asRule(step), holdsTokens);
    uses.checkHead(step.head(), onlyAnswered);
    if (step instanceof Step.Decide decide) {
      Set<Variable> awaited = variables(decide.need());
      awaited.addAll(Variables.ofTerms(decide.order().stream().toList()));
      if (uses.misuses.isEmpty() && uses.anyToken(awaited)) {
        uses.misuses.add(TokenRefusals.awaited(uses.at(decide.point())));
      }
    }
    return uses.misuses;
  }

  static Set<Variable> variables(List<Wait> waits) {
    var found = new HashSet<Variable>();
    for (Wait wait : waits) {
      found.addAll(Variables.ofTerms(wait.through()));
      if (wait instanceof Wait.Close(_, Wait.One(Term depot), _)) {
        found.addAll(Variables.of(depot));
      } else if (wait instanceof Wait.Close(_, Wait.Group group, _)) {
        found.addAll(Variables.deep(group.body()));
      }
    }
    return found;
  }

  private void copy(Literal literal) {
    if (literal instanceof Comparison(Operator operator, Variable left, Variable right, _)
        && operator == Operator.EQUAL
        && anyToken(List.of(left, right))) {
      tokens.addAll(List.of(left, right));
    }
  }

  private void check(Literal literal) {
    switch (literal) {
      case Atom atom -> {
        for (int column = 0; column < atom.arguments().size(); column++) {
          if (holdsTokens.test(atom.relation(), column) != isToken(atom.arguments().get(column))) {
            misuses.add(TokenRefusals.mixed(at(atom)));
          }
        }
      }
      case Comparison comparison when anyToken(Variables.of(comparison)) -> compare(comparison);
      case Literal.Range range when anyToken(Variables.of(range)) ->
          misuses.add(TokenRefusals.computed(at(range)));
      case Literal.Aggregate aggregate -> {
        if (anyToken(Variables.ofTerms(aggregate.target().stream().toList()))) {
          misuses.add(TokenRefusals.folded(at(aggregate)));
        } else if (tokens.contains(aggregate.result())) {
          misuses.add(TokenRefusals.mixed(at(aggregate)));
        }
      }
      default -> {}
    }
  }

  private void compare(Comparison comparison) {
    Term left = comparison.left();
    Term right = comparison.right();
    if (right instanceof Term.Call call
        && call.functor() == Functor.SHARD_OF
        && isToken(call.arguments().getFirst())) {
      return;
    }
    if (computesFromToken(left) || computesFromToken(right)) {
      misuses.add(TokenRefusals.computed(at(comparison)));
      return;
    }
    switch (comparison.operator()) {
      case EQUAL, NOT_EQUAL -> {
        if (!isToken(left) || !isToken(right)) {
          misuses.add(TokenRefusals.mixed(at(comparison)));
        }
      }
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          misuses.add(TokenRefusals.ordered(at(comparison)));
      case MATCH, NOT_MATCH, CONTAINS, NOT_CONTAINS ->
          misuses.add(TokenRefusals.computed(at(comparison)));
    }
  }

  private void checkHead(Atom head, boolean onlyAnswered) {
    // A misuse in the body has already spoiled whatever follows from it.
    for (int column = 0; column < head.arguments().size() && misuses.isEmpty(); column++) {
      Term argument = head.arguments().get(column);
      if (computesFromToken(argument)) {
        misuses.add(TokenRefusals.computed(place));
      } else if (holdsTokens.test(head.relation(), column) != isToken(argument)
          && (isToken(argument) || !onlyAnswered)) {
        misuses.add(TokenRefusals.stored(place));
      }
    }
  }

  private boolean computesFromToken(Term term) {
    return term instanceof Term.Call && anyToken(Variables.of(term));
  }

  private boolean isToken(Term term) {
    return term instanceof Variable variable && tokens.contains(variable);
  }

  private boolean anyToken(Collection<Variable> variables) {
    return !Collections.disjoint(variables, tokens);
  }

  private Span at(Literal literal) {
    return literal.span().equals(Span.NOWHERE) ? place : literal.span();
  }
}
