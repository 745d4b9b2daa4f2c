package dev.tallymark.analyzer.privacy;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks what one rule does with private values, wherever it runs. They may be copied to private
 * columns, and tested for equality with constants and with each other. So nothing but a private
 * column or a constant may bind or test a variable that holds one.
 */
final class PrivateUses {
  private final PrivateColumns columns;
  private final Map<Variable, String> secrets;
  private final List<Diagnostic> refusals = new ArrayList<>();

  private PrivateUses(Rule rule, PrivateColumns columns) {
    this.columns = columns;
    this.secrets = columns.variables(rule.body());
  }

  static List<Diagnostic> check(Rule rule, PrivateColumns columns, Program program) {
    var uses = new PrivateUses(rule, columns);
    uses.head(rule.head(), program);
    rule.body().forEach(uses::literal);
    return uses.refusals;
  }

  private void head(Atom head, Program program) {
    boolean output = program.outputs().contains(head.relation());
    for (int i = 0; i < head.arguments().size(); i++) {
      Term term = head.arguments().get(i);
      Optional<String> secret = secret(term);
      if (secret.isPresent() && term instanceof Term.Call) {
        refusals.add(Refusals.computed(secret.get(), head.span()));
      } else if (secret.isPresent() && output) {
        String column = program.relation(head.relation()).columns().get(i).name();
        refusals.add(Refusals.output(secret.get(), head.relation(), column, head.span()));
      } else if (secret.isEmpty() && !output && !constant(term)) {
        // Whoever joins on this column would match private values against these.
        columns
            .source(head.relation(), i)
            .ifPresent(source -> refusals.add(Refusals.matched(source, head.span())));
      }
    }
  }

  private void literal(Literal literal) {
    switch (literal) {
      case Atom atom -> {
        for (int i = 0; i < atom.arguments().size(); i++) {
          if (columns.source(atom.relation(), i).isEmpty()) {
            secret(atom.arguments().get(i))
                .ifPresent(source -> refusals.add(Refusals.matched(source, atom.span())));
          }
        }
      }
      case Literal.Comparison comparison -> {
        side(comparison, comparison.left(), comparison.right());
        side(comparison, comparison.right(), comparison.left());
      }
      case Literal.Range range -> computes(Variables.of(range), range.span());
      case Literal.Point point -> {
        if (point instanceof Literal.Aggregate aggregate) {
          aggregate.target().ifPresent(target -> computes(Variables.of(target), point.span()));
          // The result is public, and can be any value that the program likes.
          secret(aggregate.result())
              .ifPresent(source -> refusals.add(Refusals.matched(source, point.span())));
        }
        point.body().forEach(this::literal);
      }
    }
  }

  private void side(Literal.Comparison comparison, Term side, Term other) {
    Optional<String> secret = secret(side);
    if (secret.isEmpty()) {
      return;
    }
    Literal.Operator operator = comparison.operator();
    if (side instanceof Term.Call
        || (operator != Literal.Operator.EQUAL && operator != Literal.Operator.NOT_EQUAL)) {
      refusals.add(Refusals.computed(secret.get(), comparison.span()));
    } else if (!constant(other) && secret(other).isEmpty()) {
      refusals.add(Refusals.matched(secret.get(), comparison.span()));
    }
  }

  private void computes(Set<Variable> variables, Span span) {
    secret(variables).ifPresent(source -> refusals.add(Refusals.computed(source, span)));
  }

  private Optional<String> secret(Term term) {
    return secret(Variables.of(term));
  }

  private Optional<String> secret(Set<Variable> variables) {
    return variables.stream().filter(secrets::containsKey).findFirst().map(secrets::get);
  }

  private static boolean constant(Term term) {
    return Variables.of(term).isEmpty();
  }
}
