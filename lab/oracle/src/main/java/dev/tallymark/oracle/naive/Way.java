package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Expr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One way to derive a row of an output, with the rules beneath its positive atoms written out. */
record Way(List<String> head, List<Subgoal> body) {
  /** How often a recursion is written out. Below that, its atom stays. */
  private static final int DEPTH = 2;

  private static final int MOST_WAYS = 64;

  static List<Way> all(Relations relations, String output) {
    var ways = new ArrayList<Way>();
    for (Clause rule : relations.rulesOf(output)) {
      unfold(relations, rule.body(), "", List.of(output))
          .forEach(body -> ways.add(new Way(rule.head(), body)));
    }
    return ways;
  }

  private static List<List<Subgoal>> unfold(
      Relations relations, List<Subgoal> body, String suffix, List<String> above) {
    List<List<Subgoal>> ways = List.of(List.of());
    for (int i = 0; i < body.size(); i++) {
      Subgoal subgoal = renamed(body.get(i), suffix);
      List<List<Subgoal>> options =
          subgoal instanceof Subgoal.Match match && ways.size() < MOST_WAYS
              ? writtenOut(relations, match, suffix + "/" + i, above)
              : List.of(List.of(subgoal));
      ways = ways.stream().flatMap(way -> options.stream().map(one -> concat(way, one))).toList();
    }
    return ways;
  }

  private static List<List<Subgoal>> writtenOut(
      Relations relations, Subgoal.Match match, String suffix, List<String> above) {
    List<Clause> rules = relations.rulesOf(match.relation());
    if (rules.isEmpty()
        || !relations.isTimed(match)
        || Collections.frequency(above, match.relation()) >= DEPTH) {
      return List.of(List.of(match));
    }
    var ways = new ArrayList<List<Subgoal>>();
    for (Clause rule : rules) {
      List<Subgoal> same =
          IntStream.range(0, rule.head().size())
              .mapToObj(i -> equal(match.arguments().get(i), rule.head().get(i) + suffix))
              .toList();
      unfold(relations, rule.body(), suffix, concat(above, List.of(match.relation())))
          .forEach(body -> ways.add(concat(same, body)));
    }
    return ways;
  }

  /** Itself, and a copy for each branch of an aggregate, with one member written beside it. */
  Stream<Way> withEachMember(Relations relations) {
    var ways = Stream.<Way>builder().add(this);
    for (Subgoal subgoal : body) {
      if (subgoal instanceof Subgoal.Fold fold) {
        List<Subgoal> same = outerOf(fold).stream().map(name -> equal(name, name + "'")).toList();
        fold.body().stream()
            .flatMap(branch -> unfold(relations, branch, "'", List.of()).stream())
            .forEach(member -> ways.add(new Way(head, concat(body, concat(same, member)))));
      }
    }
    return ways.build();
  }

  /** The variables that a point shares with the rest. */
  Set<String> outerOf(Subgoal.Point point) {
    var outer = new HashSet<>(head);
    for (Subgoal subgoal : body) {
      switch (subgoal) {
        case Subgoal.Fold fold -> outer.add(fold.result());
        case Subgoal.None _ -> {}
        default -> outer.addAll(subgoal.variables());
      }
    }
    outer.retainAll(point.variables());
    return outer;
  }

  /** These variables, and those that are set equal to one of them. */
  Set<String> copiesOf(Set<String> variables) {
    return spread(variables, (side, known) -> side instanceof Expr.Variable && uses(side, known));
  }

  /** These variables, and those that are set equal to anything that uses one of them. */
  Set<String> dependentsOf(Set<String> variables) {
    return spread(variables, Way::uses);
  }

  /** These variables, and those that are computed from them alone. */
  Set<String> fixedBy(Set<String> variables) {
    return spread(variables, (side, known) -> known.containsAll(Expressions.variables(side)));
  }

  private static boolean uses(Expr expr, Set<String> variables) {
    return !Collections.disjoint(Expressions.variables(expr), variables);
  }

  private Set<String> spread(Set<String> variables, BiPredicate<Expr, Set<String>> passesOn) {
    var reached = new HashSet<>(variables);
    for (int before = -1; before < reached.size(); ) {
      before = reached.size();
      for (Subgoal subgoal : body) {
        if (subgoal instanceof Subgoal.Compare(var operator, var holds, Expr left, Expr right)
            && holds
            && operator == Literal.Operator.EQUAL) {
          if (left instanceof Expr.Variable(String name, _) && passesOn.test(right, reached)) {
            reached.add(name);
          }
          if (right instanceof Expr.Variable(String name, _) && passesOn.test(left, reached)) {
            reached.add(name);
          }
        }
      }
    }
    return reached;
  }

  private static Subgoal equal(String left, String right) {
    return new Subgoal.Compare(
        Literal.Operator.EQUAL,
        true,
        new Expr.Variable(left, Span.NOWHERE),
        new Expr.Variable(right, Span.NOWHERE));
  }

  /** With lists of its own, since a conjunction's order is remembered by its identity. */
  private static Subgoal renamed(Subgoal subgoal, String suffix) {
    return switch (subgoal) {
      case Subgoal.Match(var relation, var arguments) ->
          new Subgoal.Match(relation, arguments.stream().map(one -> one + suffix).toList());
      case Subgoal.Read(var state, var arguments, var time, var reference) ->
          new Subgoal.Read(
              state,
              arguments.stream().map(one -> one + suffix).toList(),
              time + suffix,
              reference);
      case Subgoal.Tick(var period, var time) -> new Subgoal.Tick(period, time + suffix);
      case Subgoal.Compare(var operator, var holds, var left, var right) ->
          new Subgoal.Compare(operator, holds, renamed(left, suffix), renamed(right, suffix));
      case Subgoal.Range(var value, var limits) ->
          new Subgoal.Range(
              value + suffix, limits.stream().map(one -> renamed(one, suffix)).toList());
      case Subgoal.None(var body) -> new Subgoal.None(renamed(body, suffix));
      case Subgoal.Fold(var result, var fold, long places, var target, var body) ->
          new Subgoal.Fold(result + suffix, fold, places, target + suffix, renamed(body, suffix));
    };
  }

  private static List<List<Subgoal>> renamed(List<List<Subgoal>> body, String suffix) {
    return body.stream()
        .map(branch -> branch.stream().map(one -> renamed(one, suffix)).toList())
        .toList();
  }

  private static Expr renamed(Expr expr, String suffix) {
    return switch (expr) {
      case Expr.Variable(var name, var span) -> new Expr.Variable(name + suffix, span);
      case Expr.Cast(var value, var type, var span) ->
          new Expr.Cast(renamed(value, suffix), type, span);
      case Expr.Call(var functor, var arguments, var span) ->
          new Expr.Call(
              functor, arguments.stream().map(one -> renamed(one, suffix)).toList(), span);
      default -> expr;
    };
  }

  private static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
