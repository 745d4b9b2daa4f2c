package dev.tallymark.language.rules;

import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;

/** Makes up variable names. Each holds a {@code #}, which no analyst's name does. */
final class Names {
  private int made;

  Expr.Variable wildcard(Span span) {
    return new Expr.Variable(like("_"), span);
  }

  String like(String name) {
    return written(name) + "#" + ++made;
  }

  /** A variable of a copied body, which must not add to the bindings that an aggregate counts. */
  String copyOf(String name) {
    return like(name) + "'";
  }

  static boolean isCopy(String name) {
    return name.endsWith("'");
  }

  static boolean isWildcard(String name) {
    return name.startsWith("_#");
  }

  /** What the analyst wrote. */
  static String written(String name) {
    int mark = name.indexOf('#');
    return mark < 0 ? name : name.substring(0, mark);
  }
}
