package dev.tallymark.analyzer.bound;

import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.CalendarPeriods;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An integer term in normal form: a constant plus multiples of units. The arithmetic is that of the
 * integers; where it would leave 62 bits, an operation throws {@link ArithmeticException}.
 *
 * @param parts each unit's coefficient, never zero, in a deterministic order
 */
public record Linear(Map<Unit, Long> parts, long constant) {
  private static final long LIMIT = 1L << 62;

  public sealed interface Unit {}

  /** A variable, or a term that is neither linear nor a bucket. */
  public record Leaf(Term term) implements Unit {}

  /** {@code bucket(inner, width)}. */
  public record Floor(Linear inner, long width) implements Unit {}

  public Linear {
    CompileBudget.spend(2L * (1 + parts.size()));
    checked(constant);
    parts.values().forEach(Linear::checked);
  }

  public static boolean isInteger(Type type) {
    return type == Type.NUMBER || type == Type.TIME;
  }

  public static Linear of(long constant) {
    return new Linear(Map.of(), constant);
  }

  static Linear of(Unit unit) {
    return new Linear(Map.of(unit, 1L), 0);
  }

  /** The normal form of a term of integer type. */
  public static Linear of(Term term) {
    try {
      return switch (term) {
        case Term.Numeric number -> of(number.bits());
        case Term.Call call when call.arguments().stream().allMatch(a -> isInteger(a.type())) ->
            ofCall(call);
        default -> of(new Leaf(term));
      };
    } catch (ArithmeticException tooLarge) {
      return of(new Leaf(term));
    }
  }

  private static Linear ofCall(Term.Call call) {
    List<Linear> arguments = call.arguments().stream().map(Linear::of).toList();
    Linear left = arguments.getFirst();
    Linear right = arguments.getLast();
    return switch (call.functor()) {
      case TO_NUMBER -> left;
      case NEGATE -> left.times(-1);
      case ADD -> left.plus(right);
      case SUBTRACT -> left.minus(right);
      case MULTIPLY ->
          right.isConstant()
              ? left.times(right.constant)
              : left.isConstant() ? right.times(left.constant) : of(new Leaf(call));
      case BUCKET ->
          right.isConstant() && right.constant > 0
              ? left.floor(right.constant)
              : of(new Leaf(call));
      default -> of(new Leaf(call));
    };
  }

  public boolean isConstant() {
    return parts.isEmpty();
  }

  public Linear plus(long amount) {
    return new Linear(parts, Math.addExact(constant, amount));
  }

  public Linear plus(Linear other) {
    var sum = new LinkedHashMap<>(parts);
    other.parts.forEach((unit, factor) -> sum.merge(unit, factor, Math::addExact));
    sum.values().removeIf(factor -> factor == 0);
    return new Linear(sum, Math.addExact(constant, other.constant));
  }

  public Linear minus(Linear other) {
    return plus(other.times(-1));
  }

  public Linear times(long factor) {
    var product = new LinkedHashMap<Unit, Long>();
    if (factor != 0) {
      parts.forEach((unit, own) -> product.put(unit, Math.multiplyExact(own, factor)));
    }
    return new Linear(product, Math.multiplyExact(constant, factor));
  }

  /** Whether it has each of the other's units with the same sign, and at least as often. */
  boolean includes(Linear other) {
    for (var part : other.parts.entrySet()) {
      if (parts.getOrDefault(part.getKey(), 0L) / part.getValue() < 1) {
        return false;
      }
    }
    return true;
  }

  Linear without(Unit unit) {
    var rest = new LinkedHashMap<>(parts);
    rest.remove(unit);
    return new Linear(rest, constant);
  }

  /** Rounds down to a multiple of the width. What is such a multiple already stays outside. */
  public Linear floor(long width) {
    var whole = new LinkedHashMap<Unit, Long>();
    var rest = new LinkedHashMap<Unit, Long>();
    parts.forEach(
        (unit, factor) -> (step(unit, factor) % width == 0 ? whole : rest).put(unit, factor));
    if (rest.isEmpty()) {
      return new Linear(whole, roundDown(constant, width));
    }
    var outside = new Linear(whole, 0);
    if (rest.values().stream().allMatch(factor -> factor < 0)) {
      return outside.minus(new Linear(rest, constant).times(-1).plus(width - 1).floor(width));
    }
    var first = rest.entrySet().iterator().next();
    if (rest.size() == 1
        && first.getValue() == 1
        && first.getKey() instanceof Floor finer
        && width % finer.width == 0) {
      return outside.plus(finer.inner.plus(roundDown(constant, finer.width)).floor(width));
    }
    // The constant inside is the one nearest to zero, so that `bucket(t - 1, 1h)` reads as written.
    long carried = roundDown(constant + width / 2, width);
    return outside.plus(of(new Floor(new Linear(rest, constant - carried), width))).plus(carried);
  }

  /** The same with every bucket replaced by the line above it: never less than this. */
  public Linear relaxed() {
    Linear line = this;
    for (Unit unit : parts.keySet()) {
      if (unit instanceof Floor floor) {
        line = line.relaxed(floor);
      }
    }
    return line;
  }

  /** Never less than this, and with at most so many buckets within one another. */
  public Linear relaxedTo(int depth) {
    return depth() <= depth ? this : relaxed().relaxedTo(depth);
  }

  int depth() {
    int depth = 0;
    for (Unit unit : parts.keySet()) {
      if (unit instanceof Floor floor) {
        depth = Math.max(depth, 1 + floor.inner.depth());
      }
    }
    return depth;
  }

  /** The same with one of its buckets replaced by the line above it. */
  Linear relaxed(Floor floor) {
    long factor = parts.getOrDefault(floor, 0L);
    return without(floor).plus(floor.inner.plus(factor > 0 ? 0 : 1 - floor.width).times(factor));
  }

  /** The greatest number of which the parts are sure to be a multiple; 0 if there are none. */
  long step() {
    long step = 0;
    for (var part : parts.entrySet()) {
      step = gcd(step, Math.abs(step(part.getKey(), part.getValue())));
    }
    return step;
  }

  public Linear substitute(Substitution substitution) {
    return of(substitution.apply(toTerm()));
  }

  /** Positive parts first, so that it reads as an analyst would write it. */
  public Term toTerm() {
    Term sum = null;
    for (boolean positive : new boolean[] {true, false}) {
      for (var part : parts.entrySet()) {
        if (part.getValue() > 0 == positive) {
          Term term = toTerm(part.getKey(), Math.abs(part.getValue()));
          sum =
              sum == null
                  ? positive ? term : call(Functor.NEGATE, term)
                  : call(positive ? Functor.ADD : Functor.SUBTRACT, sum, term);
        }
      }
    }
    if (sum == null) {
      return new Term.Numeric(constant, Type.TIME);
    }
    return constant == 0
        ? sum
        : call(constant > 0 ? Functor.ADD : Functor.SUBTRACT, sum, number(Math.abs(constant)));
  }

  /** How many leaves it has, as a measure of how costly it is to keep. */
  public int size() {
    int size = 0;
    for (Unit unit : parts.keySet()) {
      size +=
          switch (unit) {
            case Leaf leaf -> size(leaf.term);
            case Floor floor -> 1 + floor.inner.size();
          };
    }
    return size;
  }

  public static int size(Term term) {
    if (term instanceof Term.Call edge && CalendarPeriods.areUsedBy(edge)) {
      return 1 + size(edge.arguments().getFirst());
    }
    return term instanceof Term.Call call
        ? 1 + call.arguments().stream().mapToInt(Linear::size).sum()
        : 1;
  }

  static Term call(Functor functor, Term... arguments) {
    boolean time = Stream.of(arguments).anyMatch(argument -> argument.type() == Type.TIME);
    return new Term.Call(functor, List.of(arguments), time ? Type.TIME : Type.NUMBER);
  }

  static Term number(long value) {
    return new Term.Numeric(value, Type.NUMBER);
  }

  static long roundDown(long value, long width) {
    return Math.subtractExact(value, Math.floorMod(value, width));
  }

  private static Term toTerm(Unit unit, long factor) {
    Term term =
        switch (unit) {
          case Leaf leaf -> leaf.term;
          case Floor floor -> call(Functor.BUCKET, floor.inner.toTerm(), number(floor.width));
        };
    return factor == 1 ? term : call(Functor.MULTIPLY, term, number(factor));
  }

  private static long step(Unit unit, long factor) {
    return unit instanceof Floor floor ? Math.multiplyExact(factor, floor.width) : factor;
  }

  private static long gcd(long a, long b) {
    return b == 0 ? a : gcd(b, a % b);
  }

  private static void checked(long value) {
    if (value <= -LIMIT || value >= LIMIT) {
      throw new ArithmeticException("too large to reason about");
    }
  }
}
