package dev.tallymark.oracle.naive;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The greatest value that each variable of a conjunction can have. It follows sums, differences
 * from constants, and buckets, and notes when it meets any other arithmetic.
 */
final class UpperBounds {
  static final long NONE = Long.MAX_VALUE;

  /** Larger numbers are left alone, so that nothing here overflows. */
  private static final long LARGE = 1L << 50;

  private final Map<String, Object> known;
  private final Map<String, Long> greatest = new HashMap<>();
  private boolean followedAll = true;
  private boolean canHold = true;

  UpperBounds(Map<String, Object> known) {
    this.known = new HashMap<>(known);
  }

  static UpperBounds of(String variable, long greatest) {
    var bounds = new UpperBounds(Map.of());
    bounds.greatest.put(variable, greatest);
    return bounds;
  }

  /** What is known of some variables, under the names that another rule has for them. */
  UpperBounds renamed(List<String> from, List<String> to) {
    var other = new UpperBounds(Map.of());
    other.followedAll = followedAll;
    other.canHold = canHold;
    for (int i = 0; i < from.size(); i++) {
      other.greatest.merge(to.get(i), greatest(from.get(i)), Math::min);
    }
    return other;
  }

  /** These bounds, and those that follow from them by the comparisons of the body. */
  UpperBounds within(List<Subgoal> body) {
    var inner = new UpperBounds(known);
    inner.greatest.putAll(greatest);
    inner.followedAll = followedAll;
    inner.canHold = canHold;
    Map<String, Long> before = null;
    for (int round = 0; round <= 2 * body.size() + 1 && !inner.greatest.equals(before); round++) {
      before = new HashMap<>(inner.greatest);
      for (Subgoal subgoal : body) {
        if (subgoal instanceof Subgoal.Compare compare) {
          inner.follow(compare);
        }
      }
    }
    // Bounds that keep falling come from a window that is empty.
    inner.canHold &= inner.greatest.equals(before);
    inner.followedAll &= body.stream().allMatch(inner::isFollowed);
    return inner;
  }

  /** If not, the true bounds may be lower. */
  boolean followedAll() {
    return followedAll;
  }

  /** If not, the comparisons contradict each other, and the bounds mean nothing. */
  boolean canHold() {
    return canHold;
  }

  /** Whether the comparisons of the body may hold with a variable at that value or below. */
  boolean allows(List<Subgoal> body, String variable, long most) {
    var limited = new UpperBounds(known);
    limited.greatest.putAll(greatest);
    limited.greatest.merge(variable, most, Math::min);
    return limited.within(body).canHold;
  }

  long greatest(String variable) {
    return known.get(variable) instanceof Long value && isSmall(value)
        ? value
        : greatest.getOrDefault(variable, NONE);
  }

  private long greatest(Expr expr) {
    if (value(expr) instanceof Long value) {
      return value;
    }
    return switch (expr) {
      case Expr.Variable variable -> greatest(variable.name());
      case Expr.Cast cast -> greatest(cast.value());
      case Expr.Call call when isFollowed(call) -> {
        long left = greatest(call.arguments().getFirst());
        long right = greatest(call.arguments().getLast());
        yield left == NONE
            ? NONE
            : switch (call.functor()) {
              case ADD -> left + right;
              case SUBTRACT -> left - right;
              default -> Math.floorDiv(left, right) * right;
            };
      }
      default -> NONE;
    };
  }

  private void follow(Subgoal.Compare compare) {
    Expr left = compare.left();
    Expr right = compare.right();
    boolean holds = compare.expected();
    switch (compare.operator()) {
      case LESS -> order(left, right, holds);
      case GREATER -> order(right, left, holds);
      case LESS_OR_EQUAL -> order(right, left, !holds);
      case GREATER_OR_EQUAL -> order(left, right, !holds);
      case EQUAL -> equate(left, right, holds);
      case NOT_EQUAL -> equate(left, right, !holds);
      default -> {}
    }
  }

  private void order(Expr left, Expr right, boolean leftIsLess) {
    if (leftIsLess) {
      limit(left, right, 1);
    } else {
      limit(right, left, 0);
    }
  }

  private void equate(Expr left, Expr right, boolean areEqual) {
    if (areEqual) {
      limit(left, right, 0);
      limit(right, left, 0);
    }
  }

  private void limit(Expr low, Expr high, int gap) {
    long most = greatest(high);
    if (most != NONE) {
      limit(low, most - gap);
    }
  }

  private void limit(Expr expr, long most) {
    // From comparisons that cannot all hold, any bound follows.
    canHold &= !(value(expr) instanceof Long value && value > most);
    switch (expr) {
      case Expr.Variable variable -> greatest.merge(variable.name(), most, Math::min);
      case Expr.Cast cast -> limit(cast.value(), most);
      case Expr.Call call when value(call) == null && isFollowed(call) -> {
        long right = greatest(call.arguments().getLast());
        limit(
            call.arguments().getFirst(),
            switch (call.functor()) {
              case ADD -> most - right;
              case SUBTRACT -> most + right;
              default -> Math.floorDiv(most, right) * right + right - 1;
            });
      }
      default -> {}
    }
  }

  private boolean isFollowed(Subgoal subgoal) {
    return switch (subgoal) {
      case Subgoal.Compare compare -> isFollowed(compare.left()) && isFollowed(compare.right());
      case Subgoal.Fold fold -> fold.fold() == Literal.Fold.COUNT;
      case Subgoal.Range _, Subgoal.Tick _ -> false;
      default -> true;
    };
  }

  private boolean isFollowed(Expr expr) {
    if (!(expr instanceof Expr.Call(var functor, var arguments, _)) || value(expr) != null) {
      return true;
    }
    return Set.of(Functor.ADD, Functor.SUBTRACT, Functor.BUCKET).contains(functor)
        && isFollowed(arguments.getFirst())
        && value(arguments.getLast()) instanceof Long right
        && (functor != Functor.BUCKET || right > 0);
  }

  private @Nullable Long value(Expr expr) {
    return known.keySet().containsAll(Expressions.variables(expr))
            && Expressions.value(expr, known) instanceof Long value
            && isSmall(value)
        ? value
        : null;
  }

  private static boolean isSmall(long value) {
    return -LARGE < value && value < LARGE;
  }
}
