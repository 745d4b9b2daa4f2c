package dev.tallymark.language.rules;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.text.Findings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Warns of a variable that is used once where a symbol could stand, as in {@code status: arrive}.
 * It matches every value, so forgotten quotes or a misspelling would widen the rule in silence. See
 * journal/bugs/w55-the-console-misled.md for the names that are exempt. {@link RepeatedWords}
 * judges those that stand several times in such places, and nowhere else.
 */
final class LoneVariables {
  /**
   * Where a symbol could stand.
   *
   * @param matched the name of the column, or of the variable on the other side
   */
  record Place(Expr.Variable variable, String matched, Kind kind) {}

  enum Kind {
    STREAM_COLUMN,
    OTHER_COLUMN,
    EQUALITY
  }

  /** How often the clause has each name. */
  private final Map<String, Integer> uses;

  private final Map<String, List<Place>> places = new LinkedHashMap<>();

  private LoneVariables(Map<String, Integer> uses) {
    this.uses = uses;
  }

  static void check(
      Statement.Clause clause, List<Draft> drafts, RepeatedWords repeated, Findings findings) {
    var uses = new HashMap<String, Integer>();
    clause.heads().forEach(head -> count(head.atom(), uses));
    count(clause.body(), uses);
    for (Draft draft : drafts) {
      var pass = new LoneVariables(uses);
      draft.body().forEach(pass::visit);
      pass.places.forEach(
          (name, own) -> {
            int times = uses.getOrDefault(name, 0);
            if (times == 1) {
              own.forEach(place -> findings.add(warningOf(place.variable)));
            } else if (times
                == own.stream().map(place -> place.variable.span()).distinct().count()) {
              repeated.warningOf(own).ifPresent(findings::add);
            }
          });
    }
  }

  private void visit(Item item) {
    switch (item) {
      case Item.Read read -> {
        Relation relation = read.signature().relation();
        Kind kind =
            relation.kind() instanceof Relation.Stream ? Kind.STREAM_COLUMN : Kind.OTHER_COLUMN;
        List<Column> columns = relation.columns();
        for (int i = 0; i < columns.size(); i++) {
          if (columns.get(i).type() == Type.SYMBOL) {
            note(read.arguments().get(i), columns.get(i).name(), kind);
          }
        }
      }
      case Item.Test test -> {
        if (test.operator() == Literal.Operator.EQUAL
            && test.left() instanceof Expr.Variable left
            && test.right() instanceof Expr.Variable right
            && uses.containsKey(left.name())
            && uses.containsKey(right.name())) {
          note(left, right.name(), Kind.EQUALITY);
          note(right, left.name(), Kind.EQUALITY);
        }
      }
      case Item.Absent absent -> absent.body().forEach(this::visit);
      case Item.Fold fold -> fold.body().forEach(this::visit);
      case Item.Each _ -> {}
    }
  }

  private void note(Expr value, String matched, Kind kind) {
    if (value instanceof Expr.Variable variable && !isPlaceholder(variable.name(), matched)) {
      places
          .computeIfAbsent(variable.name(), _ -> new ArrayList<>())
          .add(new Place(variable, matched, kind));
    }
  }

  private static Diagnostic warningOf(Expr.Variable lone) {
    String name = lone.name();
    return Diagnostic.warning(
            "lone-variable",
            "the variable `%s` is used only once, so it matches every value".formatted(name),
            lone.span(),
            "a variable, not a symbol")
        .help("for the symbol, write `\"%s\"`; for any value, write `_%s`".formatted(name, name));
  }

  /** As in {@code depot: d}, {@code depot: depot} or {@code depot: x}, which nobody misreads. */
  private static boolean isPlaceholder(String name, String matched) {
    return name.startsWith("_")
        || (name.length() == 1 && Character.isLowerCase(name.charAt(0)))
        || matched.regionMatches(true, 0, name, 0, name.length());
  }

  private static void count(Goal goal, Map<String, Integer> uses) {
    switch (goal) {
      case Goal.Atom atom -> {
        atom.arguments().forEach(argument -> count(argument, uses));
        atom.time().ifPresent(time -> count(time, uses));
      }
      case Goal.Comparison comparison -> {
        count(comparison.left(), uses);
        count(comparison.right(), uses);
      }
      case Goal.All all -> all.goals().forEach(part -> count(part, uses));
      case Goal.Any any -> {
        // One use in each alternative joins nothing.
        var most = new HashMap<String, Integer>();
        for (Goal alternative : any.goals()) {
          var own = new HashMap<String, Integer>();
          count(alternative, own);
          own.forEach((name, times) -> most.merge(name, times, Math::max));
        }
        most.forEach((name, times) -> uses.merge(name, times, Integer::sum));
      }
      case Goal.Not not -> count(not.goal(), uses);
      case Goal.NoneOf none -> count(none.body(), uses);
    }
  }

  private static void count(Expr expr, Map<String, Integer> uses) {
    switch (expr) {
      case Expr.Variable variable -> uses.merge(variable.name(), 1, Integer::sum);
      case Expr.Cast cast -> count(cast.value(), uses);
      case Expr.Call call -> call.arguments().forEach(argument -> count(argument, uses));
      case Expr.Range range -> {
        count(range.from(), uses);
        count(range.to(), uses);
        range.step().ifPresent(step -> count(step, uses));
      }
      case Expr.Aggregate aggregate -> {
        aggregate.target().ifPresent(target -> count(target, uses));
        count(aggregate.body(), uses);
      }
      default -> {}
    }
  }
}
