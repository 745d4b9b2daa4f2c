package dev.tallymark.language;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lowered rules as text. A point shows the variables that it takes, and those it ranges over. */
final class Printed {
  private Printed() {}

  static String of(Program program) {
    return program.rules().stream()
        .map(
            rule ->
                literal(rule.head())
                    + (rule.body().isEmpty() ? "" : " :-\n    " + body(rule.body(), ",\n    "))
                    + ".\n")
        .collect(Collectors.joining());
  }

  private static String body(List<Literal> body, String separator) {
    return body.stream().map(Printed::literal).collect(Collectors.joining(separator));
  }

  private static String literal(Literal literal) {
    return switch (literal) {
      case Literal.Atom a -> a.relation() + "(" + terms(a.arguments()) + ")";
      case Literal.Comparison c ->
          term(c.left()) + " " + operator(c.operator()) + " " + term(c.right());
      case Literal.Range r ->
          term(r.value())
              + " in range("
              + terms(Stream.concat(Stream.of(r.from(), r.to()), r.step().stream()).toList())
              + ")";
      case Literal.Negation n -> "not [" + terms(n.outer()) + "] { " + body(n.body(), ", ") + " }";
      case Literal.Aggregate a ->
          "%s := %s(%s) [%s] over [%s] { %s }"
              .formatted(
                  term(a.result()),
                  lower(a.fold()),
                  terms(a.target().stream().toList()),
                  terms(a.outer()),
                  terms(a.over()),
                  body(a.body(), ", "));
    };
  }

  private static String operator(Literal.Operator operator) {
    List<String> signs = List.of("=", "!=", "<", "<=", ">", ">=");
    return operator.ordinal() < signs.size() ? signs.get(operator.ordinal()) : lower(operator);
  }

  private static String terms(List<? extends Term> terms) {
    return terms.stream().map(Printed::term).collect(Collectors.joining(", "));
  }

  private static String term(Term term) {
    return switch (term) {
      case Term.Variable v -> v.name();
      case Term.Symbol s -> '"' + s.value() + '"';
      case Term.Numeric n when n.type() == Type.FLOAT ->
          Double.toString(Double.longBitsToDouble(n.bits()));
      case Term.Numeric n when n.type() == Type.UNSIGNED -> Long.toUnsignedString(n.bits()) + "u";
      case Term.Numeric n -> Long.toString(n.bits());
      case Term.Call c -> lower(c.functor()) + "(" + terms(c.arguments()) + ")";
    };
  }

  private static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
