package dev.tallymark.oracle.naive;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which variables the points of one conjunction share with it, and an order to solve it in. */
final class Scoping {
  /** {@code witnesses} are bound by the point, which is a min or a max. */
  record Turn(Subgoal subgoal, Set<String> outer, Set<String> witnesses) {}

  private Scoping() {}

  /** {@code given} are bound already, and {@code wanted} are used once the body is solved. */
  static List<Turn> order(List<Subgoal> written, Set<String> given, Collection<String> wanted) {
    var body = new ArrayList<>(written);
    for (Subgoal subgoal : written) {
      if (subgoal instanceof Subgoal.Fold count && !isExtreme(count)) {
        Set<String> grounded = grounded(written, given, count);
        nested(count, grounded, Set.of())
            .filter(inner -> !witnesses(inner, written, wanted, grounded).isEmpty())
            .forEach(inner -> body.add(copy(inner, inner.result() + "'")));
      }
    }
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

  /**
   * The aggregates within one, at any depth, that use nothing which is bound on the way down to
   * them. As in Soufflé, a min or max among them has witnesses even inside a count, sum or mean: it
   * acts as if it also stood beside the count.
   */
  private static Stream<Subgoal.Fold> nested(
      Subgoal.Fold fold, Set<String> grounded, Set<String> locals) {
    var found = Stream.<Subgoal.Fold>builder();
    for (List<Subgoal> alternative : fold.body()) {
      var above = new HashSet<>(grounded);
      above.addAll(locals);
      for (Subgoal part : alternative) {
        if (part instanceof Subgoal.Fold inner) {
          Set<String> bound = grounded(alternative, above, inner);
          bound.removeAll(grounded);
          if (Collections.disjoint(bound, inner.variables())) {
            found.add(inner);
          }
          if (!isExtreme(inner)) {
            nested(inner, grounded, bound).forEach(found);
          }
        }
      }
    }
    return found.build();
  }

  /** With lists of its own, since a conjunction's order is remembered by its identity. */
  private static Subgoal.Fold copy(Subgoal.Fold fold, String result) {
    return new Subgoal.Fold(result, fold.fold(), fold.places(), fold.target(), copy(fold.body()));
  }

  private static List<List<Subgoal>> copy(List<List<Subgoal>> body) {
    return body.stream().map(parts -> parts.stream().map(Scoping::copy).toList()).toList();
  }

  private static Subgoal copy(Subgoal subgoal) {
    return switch (subgoal) {
      case Subgoal.Fold fold -> copy(fold, fold.result());
      case Subgoal.None none -> new Subgoal.None(copy(none.body()));
      default -> subgoal;
    };
  }

  static boolean isExtreme(Subgoal.Fold fold) {
    return fold.fold() == Literal.Fold.MIN || fold.fold() == Literal.Fold.MAX || ranks(fold.fold());
  }

  static boolean ranks(Literal.Fold fold) {
    return fold == Literal.Fold.TOP || fold == Literal.Fold.BOTTOM;
  }

  /** What is bound without witnesses, and without the result of one aggregate. */
  static Set<String> grounded(List<Subgoal> body, Set<String> given, @Nullable Subgoal without) {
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
    if (!(subgoal instanceof Subgoal.Fold fold) || !isExtreme(fold)) {
      return Set.of();
    }
    var outside = new HashSet<>(wanted);
    body.stream()
        .filter(other -> !(other instanceof Subgoal.Point))
        .forEach(other -> outside.addAll(other.variables()));
    var witnesses = new LinkedHashSet<>(fold.variables());
    witnesses.removeIf(name -> !outside.contains(name) || grounded.contains(name));
    // What it only tests or counts by is another aggregate's witness.
    witnesses.retainAll(boundWithin(fold, grounded, grounded));
    return witnesses;
  }

  /**
   * What every branch of a min or max binds, by itself or through another min or max within. {@code
   * above} is what is {@code grounded} in the rule, and the local variables on the way down.
   */
  private static Set<String> boundWithin(
      Subgoal.Fold extreme, Set<String> grounded, Set<String> above) {
    Set<String> always = extreme.variables();
    for (List<Subgoal> alternative : extreme.body()) {
      Set<String> bound = grounded(alternative, above, null);
      for (Subgoal part : alternative) {
        if (part instanceof Subgoal.Fold inner) {
          Set<String> around = grounded(alternative, above, inner);
          (isExtreme(inner) ? Stream.of(inner) : nested(inner, grounded, around))
              .filter(Scoping::isExtreme)
              .forEach(binder -> bound.addAll(boundWithin(binder, grounded, around)));
        }
      }
      ground(alternative, bound);
      always.retainAll(bound);
    }
    return always;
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

  static boolean isReady(Turn turn, Set<String> known) {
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
  static long urgency(Subgoal subgoal, Set<String> known) {
    return switch (subgoal) {
      case Subgoal.Compare _ -> Long.MAX_VALUE;
      case Subgoal.Point _ -> -1;
      default -> subgoal.variables().stream().filter(known::contains).count();
    };
  }
}
