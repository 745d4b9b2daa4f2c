package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which variables the points of one conjunction share with it, and an order to solve it in. */
final class Scoping {
  /** {@code witnesses} are bound by the point, which is a min or a max. */
  record Turn(Subgoal subgoal, Set<String> outer, Set<String> witnesses) {}

  private Scoping() {}

  /** {@code given} are bound already, and {@code wanted} are used once the body is solved. */
  static List<Turn> order(List<Subgoal> body, Set<String> given, Collection<String> wanted) {
    var witnesses = new IdentityHashMap<Subgoal, Set<String>>();
    for (Subgoal subgoal : body) {
      witnesses.put(subgoal, witnesses(subgoal, body, wanted, grounded(body, given, subgoal)));
    }
    Set<String> grounded = grounded(body, given, null);
    witnesses.values().forEach(grounded::addAll);
    ground(body, grounded);

    var waiting = new ArrayList<Turn>();
    for (Subgoal subgoal : body) {
      Set<String> own = requireNonNull(witnesses.get(subgoal));
      var outer = new LinkedHashSet<>(subgoal.variables());
      outer.removeIf(name -> !grounded.contains(name) || own.contains(name));
      waiting.add(new Turn(subgoal, outer, own));
    }
    var known = new HashSet<>(given);
    var order = new ArrayList<Turn>();
    while (!waiting.isEmpty()) {
      Turn next =
          waiting.stream()
              .filter(turn -> isReady(turn, known))
              .max(Comparator.comparingLong(turn -> urgency(turn.subgoal(), known)))
              .orElseThrow(() -> new IllegalArgumentException("ungrounded: " + waiting));
      waiting.remove(next);
      order.add(next);
      known.addAll(next.witnesses());
      known.addAll(next.subgoal() instanceof Subgoal.Fold f ? Set.of(f.result()) : next.outer());
    }
    return order;
  }

  /** What is bound without witnesses, and without the result of one aggregate. */
  private static Set<String> grounded(
      List<Subgoal> body, Set<String> given, @Nullable Subgoal without) {
    var grounded = new HashSet<>(given);
    for (Subgoal subgoal : body) {
      if (subgoal instanceof Subgoal.Fold fold && !fold.equals(without)) {
        grounded.add(fold.result());
      }
    }
    ground(body, grounded);
    return grounded;
  }

  private static Set<String> witnesses(
      Subgoal subgoal, List<Subgoal> body, Collection<String> wanted, Set<String> grounded) {
    if (!(subgoal instanceof Subgoal.Fold fold)
        || (fold.fold() != Literal.Fold.MIN && fold.fold() != Literal.Fold.MAX)) {
      return Set.of();
    }
    var outside = new HashSet<>(wanted);
    body.stream()
        .filter(other -> !(other instanceof Subgoal.Point))
        .forEach(other -> outside.addAll(other.variables()));
    var witnesses = new LinkedHashSet<>(fold.variables());
    witnesses.removeIf(name -> !outside.contains(name) || grounded.contains(name));
    // What it only tests is another aggregate's witness.
    for (List<Subgoal> alternative : fold.body()) {
      var bound = new HashSet<>(grounded);
      alternative.stream()
          .filter(Subgoal.Fold.class::isInstance)
          .forEach(inner -> bound.addAll(inner.variables()));
      ground(alternative, bound);
      witnesses.retainAll(bound);
    }
    return witnesses;
  }

  private static void ground(List<Subgoal> body, Set<String> known) {
    for (boolean grew = true; grew; ) {
      grew = false;
      for (Subgoal subgoal : body) {
        if (!(subgoal instanceof Subgoal.Point) && canBind(subgoal, known)) {
          grew |= known.addAll(subgoal.variables());
        }
      }
    }
  }

  private static boolean isReady(Turn turn, Set<String> known) {
    return turn.subgoal() instanceof Subgoal.Point
        ? known.containsAll(turn.outer())
        : canBind(turn.subgoal(), known);
  }

  private static boolean canBind(Subgoal subgoal, Set<String> known) {
    Predicate<Expr> isKnown = expr -> known.containsAll(Expressions.variables(expr));
    return switch (subgoal) {
      case Subgoal.Read read -> known.contains(read.time());
      case Subgoal.Range range -> range.limits().stream().allMatch(isKnown);
      case Subgoal.Compare(var operator, boolean expected, Expr left, Expr right) -> {
        boolean assigns =
            operator == (expected ? Literal.Operator.EQUAL : Literal.Operator.NOT_EQUAL);
        yield (isKnown.test(left)
                && (isKnown.test(right) || (assigns && right instanceof Expr.Variable)))
            || (isKnown.test(right) && assigns && left instanceof Expr.Variable);
      }
      default -> true;
    };
  }

  // Comparisons first, then the atom with the most that is known, and points last.
  private static long urgency(Subgoal subgoal, Set<String> known) {
    return switch (subgoal) {
      case Subgoal.Compare _ -> Long.MAX_VALUE;
      case Subgoal.Point _ -> -1;
      default -> subgoal.variables().stream().filter(known::contains).count();
    };
  }
}
