package dev.tallymark.language.rules;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Operator;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.declare.Declarations;
import dev.tallymark.language.syntax.Expr;
import dev.tallymark.language.syntax.Goal;
import dev.tallymark.language.syntax.Statement;
import dev.tallymark.language.text.Findings;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Turns a clause into drafts, one for each head and each alternative of its body. Ranges and
 * aggregates become items beside the subgoal that held them, so in {@code !a(range(1, 3))} the
 * range is outside the negation, as in Soufflé.
 */
final class Expansion {
  private final Atoms atoms;
  private final Findings findings;
  private final Budget budget;
  private final Names names;
  private boolean unresolved;

  Expansion(Declarations declarations, Findings findings, Budget budget, Names names) {
    this.atoms = new Atoms(declarations, findings);
    this.findings = findings;
    this.budget = budget;
    this.names = names;
  }

  /** No drafts if an atom could not be resolved. */
  List<Draft> expand(Statement.Clause clause) {
    List<List<Item>> bodies = alternatives(clause.body(), false);
    var drafts = new ArrayList<Draft>();
    for (Statement.Head head : clause.heads()) {
      var beside = new ArrayList<Item>();
      Optional<Item.Read> read = atoms.resolve(head).map(r -> flatten(r, beside));
      if (read.isPresent()) {
        for (List<Item> body : bodies) {
          drafts.add(
              new Draft(
                  head.effect(), read.get(), joined(body, beside, clause.span()), clause.span()));
        }
      }
    }
    return unresolved ? List.of() : drafts;
  }

  /** The disjunctive normal form of the goal, or of its negation. */
  private List<List<Item>> alternatives(Goal goal, boolean negated) {
    return switch (goal) {
      case Goal.Not not when not.goal() instanceof Goal.Atom atom ->
          List.of(atom(atom, !negated, not.span()));
      case Goal.Not not -> alternatives(not.goal(), !negated);
      case Goal.All all ->
          negated ? union(all.goals(), true, all.span()) : product(all.goals(), false);
      case Goal.Any any ->
          negated ? product(any.goals(), true) : union(any.goals(), false, any.span());
      case Goal.Atom atom -> List.of(atom(atom, negated, atom.span()));
      case Goal.Comparison comparison -> List.of(comparison(comparison, negated));
      case Goal.NoneOf none -> {
        var items = new ArrayList<Item>();
        for (List<Item> body : alternatives(none.body(), false)) {
          items.add(body.isEmpty() ? never(none.span()) : new Item.Absent(body, true, none.span()));
        }
        yield List.of(negated ? List.of(new Item.Absent(items, true, none.span())) : items);
      }
    };
  }

  private List<List<Item>> union(List<Goal> goals, boolean negated, Span span) {
    var all = new ArrayList<List<Item>>();
    for (Goal goal : goals) {
      all.addAll(alternatives(goal, negated));
      checkAlternatives(all.size(), goal.span());
    }
    return all.isEmpty() ? List.of(List.of(never(span))) : all;
  }

  private List<List<Item>> product(List<Goal> goals, boolean negated) {
    List<List<Item>> all = List.of(new ArrayList<>());
    for (Goal goal : goals) {
      List<List<Item>> choices = alternatives(goal, negated);
      checkAlternatives(all.size() * choices.size(), goal.span());
      var longer = new ArrayList<List<Item>>();
      for (List<Item> start : all) {
        choices.forEach(choice -> longer.add(joined(start, choice, goal.span())));
      }
      all = longer;
    }
    return all;
  }

  private List<Item> joined(List<Item> first, List<Item> second, Span span) {
    budget.visit(1 + first.size() + second.size(), span);
    var both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }

  private static void checkAlternatives(int count, Span span) {
    if (count > Limits.ALTERNATIVES) {
      throw new Refusal(
          Limits.exceeded(
              "this body has more than " + Limits.ALTERNATIVES + " alternatives",
              span,
              "give each `( ... ; ... )` a relation of its own"));
    }
  }

  private static Item never(Span span) {
    var zero = new Expr.Duration(0, span);
    return new Item.Test(Operator.NOT_EQUAL, zero, zero, span);
  }

  private List<Item> atom(Goal.Atom atom, boolean negated, Span span) {
    var items = new ArrayList<Item>();
    Optional<Item.Read> resolved = atoms.resolve(atom);
    if (resolved.isEmpty()) {
      unresolved = true;
    } else if (negated) {
      items.add(
          new Item.Absent(
              List.of(computedOutside(flatten(resolved.get(), items), items)), false, span));
    } else {
      items.add(flatten(resolved.get(), items));
    }
    return items;
  }

  /** Inside the negation, a division by zero would make {@code !a(1 / x)} true. */
  private Item.Read computedOutside(Item.Read read, List<Item> beside) {
    UnaryOperator<Expr> outside =
        expr -> {
          if (Variables.bare(expr).isPresent()
              || !(expr instanceof Expr.Call || expr instanceof Expr.Cast)) {
            return expr;
          }
          var value = new Expr.Variable(names.like("value"), expr.span());
          beside.add(new Item.Test(Operator.EQUAL, value, expr, expr.span()));
          return value;
        };
    return new Item.Read(
        read.signature(),
        read.arguments().stream().map(outside).toList(),
        read.time().map(outside),
        read.span());
  }

  private List<Item> comparison(Goal.Comparison comparison, boolean negated) {
    Operator operator = negated ? opposite(comparison.operator()) : comparison.operator();
    if (comparison.operator() == Operator.MATCH && comparison.left() instanceof Expr.Text pattern) {
      Patterns.check(pattern, budget).ifPresent(findings::add);
    }
    var items = new ArrayList<Item>();
    if (operator == Operator.EQUAL
        && comparison.left() instanceof Expr.Variable value
        && comparison.right() instanceof Expr.Range range) {
      each(value, range, items);
    } else {
      items.add(
          new Item.Test(
              operator,
              flatten(comparison.left(), items),
              flatten(comparison.right(), items),
              comparison.span()));
    }
    return items;
  }

  private Item.Read flatten(Item.Read read, List<Item> beside) {
    return new Item.Read(
        read.signature(),
        flatten(read.arguments(), beside),
        read.time().map(t -> flatten(t, beside)),
        read.span());
  }

  private List<Expr> flatten(List<Expr> exprs, List<Item> beside) {
    var flat = new ArrayList<Expr>();
    for (Expr expr : exprs) {
      flat.add(flatten(expr, beside));
    }
    return flat;
  }

  private Expr flatten(Expr expr, List<Item> beside) {
    budget.visit(1, expr.span());
    return switch (expr) {
      case Expr.Wildcard w -> names.wildcard(w.span());
      case Expr.Call c -> new Expr.Call(c.functor(), flatten(c.arguments(), beside), c.span());
      case Expr.Cast c -> new Expr.Cast(flatten(c.value(), beside), c.type(), c.span());
      case Expr.Range r -> each(new Expr.Variable(names.like("range"), r.span()), r, beside);
      case Expr.Aggregate a -> fold(a, beside);
      default -> expr;
    };
  }

  private Expr each(Expr.Variable value, Expr.Range range, List<Item> beside) {
    var bounds = Stream.concat(Stream.of(range.from(), range.to()), range.step().stream()).toList();
    beside.add(new Item.Each(value, flatten(bounds, beside), range.span()));
    return value;
  }

  private Expr fold(Expr.Aggregate aggregate, List<Item> beside) {
    List<List<Item>> bodies = alternatives(aggregate.body(), false);
    if (bodies.size() > 1) {
      findings.add(
          Diagnostic.error(
                  "not-supported",
                  "a disjunction inside an aggregate is not supported",
                  aggregate.body().span(),
                  "has alternatives")
              .help(
                  "define a relation with one rule for each alternative, and aggregate over that"));
    }
    var body = new ArrayList<>(bodies.getFirst());
    Optional<Expr> target = aggregate.target().map(t -> flatten(t, body));
    // Soufflé treats an inner aggregate as it does a second atom.
    boolean oneAtom =
        body.stream().filter(Item.Read.class::isInstance).count() == 1
            && body.stream().noneMatch(Item.Fold.class::isInstance);
    var result =
        new Expr.Variable(
            names.like(aggregate.fold().name().toLowerCase(Locale.ROOT)), aggregate.span());
    var fold = new Item.Fold(result, aggregate.fold(), target, body, oneAtom, aggregate.span());
    boolean distinct = aggregate.fold() == Literal.Fold.COUNT && target.isPresent();
    if (!oneAtom && !fold.hasWitnesses() && !distinct && !Sums.adds(aggregate.fold())) {
      warnOfWildcards(fold);
    }
    beside.add(fold);
    return result;
  }

  private void warnOfWildcards(Item.Fold fold) {
    fold.body().stream()
        .flatMap(
            item -> item instanceof Item.Read read ? read.arguments().stream() : Stream.empty())
        .filter(argument -> Variables.bare(argument).filter(Names::isWildcard).isPresent())
        .findFirst()
        .ifPresent(
            wildcard ->
                findings.add(
                    Diagnostic.warning(
                            "uncounted-wildcard",
                            "`"
                                + fold.word()
                                + "` does not tell apart tuples that differ only in `_`",
                            wildcard.span(),
                            wildcard.span().text().equals("_")
                                ? "not counted"
                                : "the columns left out here are not counted")
                        .note(
                            "`_` counts as a variable in a body with one atom, and not in a body with several")
                        .help("to count each value of a column, give it a variable")));
  }

  private static Operator opposite(Operator operator) {
    return switch (operator) {
      case EQUAL -> Operator.NOT_EQUAL;
      case NOT_EQUAL -> Operator.EQUAL;
      case LESS -> Operator.GREATER_OR_EQUAL;
      case LESS_OR_EQUAL -> Operator.GREATER;
      case GREATER -> Operator.LESS_OR_EQUAL;
      case GREATER_OR_EQUAL -> Operator.LESS;
      case MATCH -> Operator.NOT_MATCH;
      case NOT_MATCH -> Operator.MATCH;
      case CONTAINS -> Operator.NOT_CONTAINS;
      case NOT_CONTAINS -> Operator.CONTAINS;
    };
  }
}
