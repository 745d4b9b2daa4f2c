package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Literal.Comparison;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Guesses which relations are about a small part of the facts, such as one depot, route or parcel.
 * A plan may not depend on the traffic, so this goes by the rules' constants alone. A wrong guess
 * costs time or memory, and never an answer.
 */
public final class Narrowness {
  private final Feeds feeds;
  private final Namespace names;
  private final Set<String> namedInTables = new HashSet<>();
  private final Set<String> narrow = new HashSet<>();

  public Narrowness(Feeds feeds, Namespace names) {
    this.feeds = feeds;
    this.names = names;
    names
        .schema()
        .statics()
        .forEach(
            table ->
                namedInTables.addAll(table.columns().stream().limit(1).map(Column::name).toList()));
    for (List<String> component : feeds.dependencies().components()) {
      String first = component.getFirst();
      if (feeds.feed(first) == Feeds.Feed.STREAMS && !names.isStream(first)) {
        // A recursion is as narrow as its base cases.
        narrow.addAll(component);
        if (!component.stream()
            .flatMap(name -> feeds.dependencies().rules(name).stream())
            .allMatch(rule -> isNarrow(rule.body()))) {
          component.forEach(narrow::remove);
        }
      }
    }
  }

  public boolean isNarrow(String relation) {
    return narrow.contains(relation);
  }

  /** One narrow atom makes a join narrow. */
  public boolean isNarrow(List<Literal> body) {
    return body.stream().anyMatch(literal -> literal instanceof Atom atom && isNarrow(atom, body));
  }

  private boolean isNarrow(Atom atom, List<Literal> body) {
    if (!names.isStream(atom.relation())) {
      return narrow.contains(atom.relation());
    }
    List<Column> columns = names.relation(atom.relation()).columns();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      Term value = atom.arguments().get(i);
      if (namesOneOfMany(value, column)
          || (value instanceof Variable
              && CompileBudget.read(body).stream()
                  .anyMatch(test -> picksFew(test, value, column, body)))) {
        return true;
      }
    }
    return false;
  }

  private boolean picksFew(Literal test, Term value, Column column, List<Literal> body) {
    return switch (test) {
      case Comparison(Operator operator, Term left, Term right, _) ->
          operator == Operator.EQUAL
              && ((left.equals(value) && namesOneOfMany(right, column))
                  || (right.equals(value) && namesOneOfMany(left, column)));
      case Atom table ->
          table.arguments().contains(value)
              && feeds.fixed(table)
              && hasManyValues(column)
              && (isShort(table) || body.stream().anyMatch(other -> shortens(other, table, value)));
      default -> false;
    };
  }

  /**
   * True of {@code region(d, "north")}, and of a list that the program spells out or selects so.
   */
  private boolean isShort(Atom table) {
    List<Rule> rules = feeds.dependencies().rules(table.relation());
    return hasSymbol(table)
        || (!rules.isEmpty()
            && rules.stream()
                .allMatch(
                    rule ->
                        rule.body().isEmpty()
                            || rule.body().stream()
                                .anyMatch(one -> one instanceof Atom atom && hasSymbol(atom))));
  }

  /**
   * True of {@code g = "north"} and of a short list {@code ours(g)}, beside {@code region(d, g)}.
   */
  private boolean shortens(Literal test, Atom table, Term joined) {
    Set<Variable> tested = Variables.of(test);
    return tested.size() == 1
        && !tested.contains(joined)
        && table.arguments().containsAll(tested)
        && switch (test) {
          case Comparison(Operator operator, Term left, Term right, _) ->
              operator == Operator.EQUAL
                  && (left instanceof Term.Symbol || right instanceof Term.Symbol);
          case Atom list -> feeds.fixed(list) && isShort(list);
          default -> false;
        };
  }

  private static boolean hasSymbol(Atom atom) {
    return atom.arguments().stream().anyMatch(Term.Symbol.class::isInstance);
  }

  /** Identifiers such as "C0042" have digits, and kinds such as "delivered" have none. */
  private boolean namesOneOfMany(Term term, Column column) {
    return term instanceof Term.Symbol(String text)
        && (hasManyValues(column) || text.chars().anyMatch(Character::isDigit));
  }

  private boolean hasManyValues(Column column) {
    return column.role() == Column.Role.OWNER
        || column.role() == Column.Role.BLINDED
        || namedInTables.contains(column.name());
  }
}
