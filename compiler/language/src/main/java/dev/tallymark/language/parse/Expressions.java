package dev.tallymark.language.parse;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import dev.tallymark.language.grammar.RulesParser;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Name;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Refusal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds the subgoals and expressions of one clause, which the grammar does not tell apart. */
final class Expressions {
  private final Places places;
  private int depth;

  Expressions(Places places) {
    this.places = places;
  }

  static Refusal tooDeep(Span span) {
    return new Refusal(
        Limits.exceeded(
            "this is nested more than " + Limits.NESTING + " deep",
            span,
            "name some of its parts with variables or relations"));
  }

  Goal body(RulesParser.BodyContext node) {
    var alternatives = new ArrayList<Goal>();
    for (var conjunction : node.conjunction()) {
      var goals = new ArrayList<Goal>();
      for (var goal : conjunction.goal()) {
        enter(places.of(goal));
        goals.add(goal(goal));
        depth--;
      }
      alternatives.add(
          goals.size() == 1
              ? goals.getFirst()
              : new Goal.All(List.copyOf(goals), places.of(conjunction)));
    }
    return alternatives.size() == 1
        ? alternatives.getFirst()
        : new Goal.Any(List.copyOf(alternatives), places.of(node));
  }

  private void enter(Span span) {
    if (++depth > Limits.NESTING) {
      throw tooDeep(span);
    }
  }

  private Goal goal(RulesParser.GoalContext node) {
    Span span = places.of(node);
    return switch (node) {
      case RulesParser.NoneOfContext c -> new Goal.NoneOf(body(c.body()), span);
      case RulesParser.NotContext c -> new Goal.Not(goal(c.goal()), span);
      case RulesParser.TruthContext c ->
          c.TRUE() != null ? new Goal.All(List.of(), span) : new Goal.Any(List.of(), span);
      default -> plain((RulesParser.PlainContext) node, span);
    };
  }

  private Goal plain(RulesParser.PlainContext node, Span span) {
    var first = node.expr(0);
    if (node.op != null && node.op.getType() != RulesLexer.AT) {
      return new Goal.Comparison(
          operator(node.op.getText()), expr(first), expr(node.expr(1)), span);
    }
    if (first instanceof RulesParser.GroupContext group && node.op == null) {
      return body(group.body());
    }
    if (!(first instanceof RulesParser.ApplicationContext application)) {
      throw new Refusal(
          SyntaxErrors.error(
                  "expected a subgoal, found an expression",
                  places.of(first),
                  "neither true nor false")
              .help("a subgoal is an atom such as `r(x)`, or a comparison such as `x != 0`"));
    }
    Goal.Atom atom = atom(application.atom(), node.expr(1), span);
    String name = atom.relation().text();
    if ((name.equals("match") || name.equals("contains")) && node.op == null) {
      var arguments = Functions.arguments(atom, 2, 2);
      var operator = name.equals("match") ? Operator.MATCH : Operator.CONTAINS;
      return new Goal.Comparison(operator, arguments.get(0), arguments.get(1), span);
    }
    return atom;
  }

  Goal.Atom atom(RulesParser.AtomContext node, RulesParser.@Nullable ExprContext time, Span span) {
    var columns = new ArrayList<Name>();
    var values = new ArrayList<>(node.expr());
    for (var field : node.field()) {
      columns.add(places.name(field.word().getStart()));
      values.add(field.expr());
    }
    return new Goal.Atom(
        places.name(node.IDENT()),
        node.open == null ? Optional.empty() : Optional.of(List.copyOf(columns)),
        exprs(values),
        time == null ? Optional.empty() : Optional.of(expr(time)),
        span);
  }

  private List<Expr> exprs(List<RulesParser.ExprContext> nodes) {
    var built = new ArrayList<Expr>();
    for (var node : nodes) {
      built.add(expr(node));
    }
    return List.copyOf(built);
  }

  private Expr expr(RulesParser.ExprContext node) {
    Span span = places.of(node);
    enter(span);
    Expr built =
        switch (node) {
          case RulesParser.BinaryContext c ->
              new Expr.Call(Functions.infix(c.op.getText()), exprs(c.expr()), span);
          case RulesParser.ExtremumContext c ->
              new Expr.Call(
                  c.op.getText().equals("min") ? Functor.MIN : Functor.MAX, exprs(c.expr()), span);
          case RulesParser.ConditionalContext c ->
              new Expr.Call(
                  Functor.IF,
                  List.of(Conditions.asNumber(goal(c.goal())), expr(c.expr(0)), expr(c.expr(1))),
                  span);
          case RulesParser.UnaryContext c -> unary(c.op.getText(), expr(c.expr()), span);
          case RulesParser.GroupContext c -> grouped(c.body());
          case RulesParser.AggregateContext c -> aggregate(c, span);
          case RulesParser.ApplicationContext c -> Functions.call(atom(c.atom(), null, span));
          default -> Constants.leaf(node.getStart().getType(), span);
        };
    depth--;
    return built;
  }

  private static Expr unary(String operator, Expr operand, Span span) {
    if (!operator.equals("-")) {
      var functor = operator.equals("bnot") ? Functor.BIT_NOT : Functor.LOGICAL_NOT;
      return new Expr.Call(functor, List.of(operand), span);
    }
    // The least number has no positive twin, so the sign belongs to the constant.
    return switch (operand) {
      case Expr.Whole whole -> new Expr.Whole(whole.value().negate(), span);
      case Expr.Decimal decimal -> new Expr.Decimal(-decimal.value(), span);
      case Expr.Duration duration -> new Expr.Duration(-duration.millis(), span);
      default -> new Expr.Call(Functor.NEGATE, List.of(operand), span);
    };
  }

  private Expr grouped(RulesParser.BodyContext node) {
    if (node.conjunction().size() == 1
        && node.conjunction(0).goal().size() == 1
        && node.conjunction(0).goal(0) instanceof RulesParser.PlainContext plain
        && plain.op == null) {
      return expr(plain.expr(0));
    }
    throw new Refusal(
        SyntaxErrors.error(
            "expected an expression, found a subgoal", places.of(node), "this has no value"));
  }

  private Expr aggregate(RulesParser.AggregateContext node, Span span) {
    String word = node.op.getText();
    var fold =
        word.equals("median")
            ? Literal.Fold.PERCENTILE
            : Literal.Fold.valueOf(word.toUpperCase(Locale.ROOT));
    boolean plainCount = fold == Literal.Fold.COUNT && node.DISTINCT() == null;
    if (plainCount && node.expr() != null) {
      throw new Refusal(
          SyntaxErrors.error("`count` takes no expression", places.of(node.expr()), "remove this")
              .help(
                  "write `count : { ... }`, which counts the distinct bindings of its body, or `count distinct x : { ... }`"));
    }
    if (!plainCount && node.expr() == null) {
      throw new Refusal(
          SyntaxErrors.error("`" + word + "` needs an expression", places.of(node.op), "of what?")
              .help(
                  "write `"
                      + (fold == Literal.Fold.COUNT ? "count distinct" : word)
                      + " x : { ... }`"));
    }
    Optional<Expr> target = node.expr() == null ? Optional.empty() : Optional.of(expr(node.expr()));
    if (fold == Literal.Fold.PERCENTILE || fold.isCutoff()) {
      var rank = new Expr.Duration(fold.isCutoff() ? places(node) : percentile(node), span);
      target =
          target.map(
              value -> new Expr.Call(Functor.AT_PERCENTILE, List.of(value, rank), value.span()));
    }
    Goal body =
        node.body() != null ? body(node.body()) : atom(node.atom(), null, places.of(node.atom()));
    return new Expr.Aggregate(fold, target, body, span);
  }

  private long places(RulesParser.AggregateContext node) {
    String text = node.rank.getText();
    if (!text.matches("[1-9]\\d{0,8}") || Long.parseLong(text) > Literal.Fold.MOST_PLACES) {
      throw new Refusal(
          SyntaxErrors.error(
              "`%s` takes a whole number from 1 to %d"
                  .formatted(node.op.getText(), Literal.Fold.MOST_PLACES),
              places.of(node.rank),
              "here"));
    }
    return Long.parseLong(text);
  }

  /** In parts of {@link Literal.Fold#WHOLE}. */
  private long percentile(RulesParser.AggregateContext node) {
    String text = node.rank == null ? "50" : node.rank.getText();
    if (!text.matches("100(\\.0{1,3})?|\\d{1,2}(\\.\\d{1,3})?")) {
      throw new Refusal(
          SyntaxErrors.error(
              "a percentile is from 0 to 100, with at most three decimals",
              places.of(node.rank),
              "here"));
    }
    return new BigDecimal(text).movePointRight(3).longValueExact();
  }

  private static Operator operator(String text) {
    return switch (text) {
      case "=" -> Operator.EQUAL;
      case "!=" -> Operator.NOT_EQUAL;
      case "<" -> Operator.LESS;
      case "<=" -> Operator.LESS_OR_EQUAL;
      case ">" -> Operator.GREATER;
      default -> Operator.GREATER_OR_EQUAL;
    };
  }
}
