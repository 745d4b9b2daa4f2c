package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares rules, whatever their layout, their order and the names of their variables. */
public final class RuleTexts {
  private RuleTexts() {}

  /** Whether the same rules lie beneath this output in both programs. */
  public static boolean areSame(Program one, Program other, String output) {
    return one.outputs().contains(output)
        && other.outputs().contains(output)
        && beneath(one, output).equals(beneath(other, output));
  }

  /** The relations that have the same rules in both programs, as have all beneath them. */
  public static Set<String> shared(Program one, Program other, Predicate<String> hasItsTable) {
    Dependencies own = Dependencies.of(one);
    Dependencies others = Dependencies.of(other);
    var shared = new HashSet<String>();
    for (List<String> component : own.components()) {
      if (component.stream()
          .allMatch(
              name ->
                  hasItsTable.test(name)
                      && other.relations().containsKey(name)
                      && rulesOf(own, name).equals(rulesOf(others, name))
                      && own.reads(name).stream()
                          .allMatch(read -> shared.contains(read) || component.contains(read)))) {
        shared.addAll(component);
      }
    }
    return shared;
  }

  private static Set<Rule> rulesOf(Dependencies program, String relation) {
    return program.rules(relation).stream().map(RuleTexts::plain).collect(Collectors.toSet());
  }

  private static Set<Rule> beneath(Program program, String output) {
    Dependencies dependencies = Dependencies.of(program);
    return dependencies.beneath(List.of(output), _ -> false).stream()
        .flatMap(relation -> dependencies.rules(relation).stream())
        .map(RuleTexts::plain)
        .collect(Collectors.toSet());
  }

  /** With numbered variables, and no places in a text. */
  public static Rule plain(Rule rule) {
    var numbers = new HashMap<Variable, Term>();
    Rule named =
        Substitution.by(
                one ->
                    numbers.computeIfAbsent(
                        one, _ -> new Variable("v" + numbers.size(), one.type())))
            .apply(rule);
    return new Rule((Literal.Atom) plain(named.head()), plain(named.body()), Span.NOWHERE);
  }

  private static List<Literal> plain(List<Literal> body) {
    return body.stream().map(RuleTexts::plain).toList();
  }

  /** With no places in a text. */
  public static Literal plain(Literal literal) {
    return switch (literal) {
      case Literal.Atom(var relation, var arguments, _) ->
          new Literal.Atom(relation, arguments, Span.NOWHERE);
      case Literal.Comparison(var operator, var left, var right, _) ->
          Literals.compare(operator, left, right);
      case Literal.Range(var value, var from, var to, var step, _) ->
          new Literal.Range(value, from, to, step, Span.NOWHERE);
      case Literal.Negation(var outer, var body, _) ->
          new Literal.Negation(outer, plain(body), Span.NOWHERE);
      case Literal.Aggregate(var result, var fold, var target, var over, var outer, var body, _) ->
          new Literal.Aggregate(result, fold, target, over, outer, plain(body), Span.NOWHERE);
    };
  }
}
