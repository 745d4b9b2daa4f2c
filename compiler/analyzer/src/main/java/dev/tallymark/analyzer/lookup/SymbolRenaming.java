package dev.tallymark.analyzer.lookup;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives some of a program's symbols other names, and drops its places in the source. Programs that
 * differ only in those symbols are then equal.
 */
final class SymbolRenaming {
  private final Map<String, String> newNames;
  private boolean areNamesFree = true;

  private SymbolRenaming(Map<String, String> newNames) {
    this.newNames = newNames;
  }

  /** Empty if the rules already have one of the new names. */
  static Optional<Program> apply(Program program, Map<String, String> newNames) {
    var renaming = new SymbolRenaming(newNames);
    List<Rule> rules =
        program.rules().stream()
            .map(
                rule ->
                    new Rule(renaming.atom(rule.head()), renaming.body(rule.body()), Span.NOWHERE))
            .toList();
    var relations = new LinkedHashMap<>(program.relations());
    relations.replaceAll(
        (name, one) ->
            one.kind() instanceof Relation.Derived
                ? new Relation(name, one.columns(), one.kind(), Span.NOWHERE)
                : one);
    return Optional.of(
            new Program(
                program.schema(), Collections.unmodifiableMap(relations), rules, program.outputs()))
        .filter(_ -> renaming.areNamesFree);
  }

  private List<Literal> body(List<Literal> body) {
    return body.stream().map(this::literal).toList();
  }

  private Literal literal(Literal literal) {
    return switch (literal) {
      case Literal.Atom atom -> atom(atom);
      case Literal.Comparison(var operator, Term left, Term right, _) ->
          new Literal.Comparison(operator, term(left), term(right), Span.NOWHERE);
      case Literal.Range(var value, Term from, Term to, var step, _) ->
          new Literal.Range(value, term(from), term(to), step.map(this::term), Span.NOWHERE);
      case Literal.Negation(var outer, var body, _) ->
          new Literal.Negation(outer, body(body), Span.NOWHERE);
      case Literal.Aggregate(var result, var fold, var target, var over, var outer, var body, _) ->
          new Literal.Aggregate(
              result, fold, target.map(this::term), over, outer, body(body), Span.NOWHERE);
    };
  }

  private Literal.Atom atom(Literal.Atom atom) {
    return new Literal.Atom(
        atom.relation(), atom.arguments().stream().map(this::term).toList(), Span.NOWHERE);
  }

  private Term term(Term term) {
    return switch (term) {
      case Term.Symbol(String value) -> {
        areNamesFree &= !newNames.containsValue(value);
        yield new Term.Symbol(newNames.getOrDefault(value, value));
      }
      case Term.Call(var functor, var arguments, Type type) ->
          new Term.Call(functor, arguments.stream().map(this::term).toList(), type);
      case Term.Variable _, Term.Numeric _ -> term;
    };
  }
}
