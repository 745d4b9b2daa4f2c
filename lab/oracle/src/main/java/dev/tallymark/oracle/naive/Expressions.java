package dev.tallymark.oracle.naive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.syntax.Expr;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of expressions, comparisons and folds. */
final class Expressions {
  /** The target of a plain count. No program has this symbol. */
  static final String EACH = "\0each binding";

  private Expressions() {}

  /** Those outside any aggregate. */
  static Set<String> variables(Expr expr) {
    var variables = new LinkedHashSet<String>();
    switch (expr) {
      case Expr.Variable variable -> variables.add(variable.name());
      case Expr.Cast cast -> variables.addAll(variables(cast.value()));
      case Expr.Call call -> call.arguments().forEach(a -> variables.addAll(variables(a)));
      default -> {}
    }
    return variables;
  }

  /** Null where there is none, as in division by zero. */
  static @Nullable Object value(Expr expr, Map<String, Object> bindings) {
    return value(expr, bindings, false);
  }

  private static @Nullable Object value(
      Expr expr, Map<String, Object> bindings, boolean withinTimes) {
    return switch (expr) {
      case Expr.Cast time -> value(time.value(), bindings, withinTimes);
      case Expr.Variable variable -> requireNonNull(bindings.get(variable.name()));
      case Expr.Text text -> timeOrSymbol(text.value());
      case Expr.Whole whole -> whole.value().longValueExact();
      case Expr.Decimal decimal -> decimal.value();
      case Expr.Duration duration -> duration.millis();
      case Expr.Call call -> {
        boolean exact = sumsTimes(call) || (withinTimes && !variables(call).isEmpty());
        if (call.functor() == Functor.IF) {
          Object condition = value(call.arguments().getFirst(), bindings, exact);
          yield condition == null
              ? null
              : value(call.arguments().get(condition.equals(0L) ? 2 : 1), bindings, exact);
        }
        var arguments = new ArrayList<Object>();
        for (Expr argument : call.arguments()) {
          Object value = value(argument, bindings, exact);
          if (value == null) {
            yield null;
          }
          arguments.add(value);
        }
        yield exact && overflows(call.functor(), arguments)
            ? null
            : apply(call.functor(), arguments);
      }
      default -> throw new UnsupportedOperationException("the oracle lacks " + expr.span().text());
    };
  }

  /** The oracle has no types, so to it every string that spells an instant is a time. */
  private static Object timeOrSymbol(String text) {
    return text.matches("\\d{4}-\\d\\d-\\d\\dT.*Z")
        ? (Object) Instant.parse(text).toEpochMilli()
        : text;
  }

  private static boolean sumsTimes(Expr expr) {
    return isTime(expr)
        || (expr instanceof Expr.Call(var functor, var arguments, _)
            && List.of(Functor.ADD, Functor.SUBTRACT, Functor.NEGATE).contains(functor)
            && arguments.stream().anyMatch(Expressions::sumsTimes));
  }

  private static boolean isTime(Expr expr) {
    if (!(expr instanceof Expr.Call(var functor, var arguments, _))) {
      return expr instanceof Expr.Cast;
    }
    return switch (functor) {
      case ADD, MIN, MAX -> arguments.stream().anyMatch(Expressions::isTime);
      case SUBTRACT -> isTime(arguments.getFirst()) && !isTime(arguments.getLast());
      case BUCKET, AT_PERCENTILE -> isTime(arguments.getFirst());
      case IF -> isTime(arguments.get(1)) || isTime(arguments.get(2));
      case START_OF, END_OF -> true;
      default -> false;
    };
  }

  private static boolean overflows(Functor functor, List<Object> arguments) {
    if (!(arguments.getFirst() instanceof Long first && arguments.getLast() instanceof Long last)) {
      return false;
    }
    BigInteger a = BigInteger.valueOf(first);
    BigInteger b = BigInteger.valueOf(last);
    BigInteger exact =
        switch (functor) {
          case NEGATE -> a.negate();
          case ADD -> a.add(b);
          case SUBTRACT -> a.subtract(b);
          case MULTIPLY -> a.multiply(b);
          case BUCKET -> last > 0 ? a.subtract(a.mod(b)) : a;
          default -> a;
        };
    return exact.bitLength() >= Long.SIZE;
  }

  /** NaN equals itself and is in no order, so it fails an order and that order's negation alike. */
  static boolean holds(Literal.Operator operator, Object left, Object right, boolean expected) {
    boolean equality = operator == Literal.Operator.EQUAL || operator == Literal.Operator.NOT_EQUAL;
    return (equality || !(isNaN(left) || isNaN(right))) && holds(operator, left, right) == expected;
  }

  private static boolean isNaN(Object value) {
    return value instanceof Double real && real.isNaN();
  }

  private static boolean holds(Literal.Operator operator, Object left, Object right) {
    return switch (operator) {
      case EQUAL -> compare(left, right) == 0;
      case NOT_EQUAL -> compare(left, right) != 0;
      case LESS -> compare(left, right) < 0;
      case LESS_OR_EQUAL -> compare(left, right) <= 0;
      case GREATER -> compare(left, right) > 0;
      case GREATER_OR_EQUAL -> compare(left, right) >= 0;
      case MATCH -> ((String) right).matches((String) left);
      case CONTAINS -> ((String) right).contains((String) left);
      case NOT_MATCH, NOT_CONTAINS -> throw new IllegalArgumentException("never parsed");
    };
  }

  static @Nullable Object fold(Literal.Fold fold, List<Object> values) {
    return switch (fold) {
      case COUNT ->
          values.stream().allMatch(EACH::equals)
              ? values.size()
              : values.stream().distinct().count();
      case SUM -> sum(values);
      case PERCENTILE -> percentile(values);
      case TOP, BOTTOM -> throw new IllegalArgumentException("it has several results");
      case MIN -> ordered(values).min(Expressions::compare).orElse(null);
      case MAX -> ordered(values).max(Expressions::compare).orElse(null);
      case MEAN -> values.isEmpty() ? null : (Object) real(realSum(values) / values.size());
    };
  }

  static List<Object> results(Literal.Fold fold, long places, List<Object> values) {
    if (!Scoping.ranks(fold)) {
      return Stream.ofNullable(fold(fold, values)).toList();
    }
    return values.stream()
        .filter(value -> !isNaN(value))
        .distinct()
        .sorted((a, b) -> fold == Literal.Fold.TOP ? compare(b, a) : compare(a, b))
        .limit(places)
        .toList();
  }

  /** Each value comes in a list with the percentile. */
  private static @Nullable Object percentile(List<Object> pairs) {
    List<Object> sorted =
        pairs.stream()
            .<Object>map(pair -> ((List<?>) pair).getFirst())
            .sorted(Expressions::compare)
            .toList();
    for (int i = 0; i < sorted.size(); i++) {
      if ((i + 1) * 100_000L >= (Long) ((List<?>) pairs.getFirst()).getLast() * sorted.size()) {
        return sorted.get(i);
      }
    }
    return null;
  }

  /** NaN is the extreme only if there is nothing else. */
  private static Stream<Object> ordered(List<Object> values) {
    boolean onlyNaN = values.stream().allMatch(Expressions::isNaN);
    return values.stream().filter(value -> onlyNaN || !isNaN(value));
  }

  private static Object sum(List<Object> values) {
    if (values.stream().allMatch(Long.class::isInstance)) {
      return values.stream().mapToLong(Long.class::cast).sum();
    }
    return realSum(values);
  }

  private static double realSum(List<Object> values) {
    List<Double> reals = values.stream().map(Expressions::real).toList();
    return reals.stream()
        .filter(real -> !Double.isFinite(real))
        .reduce(Double::sum)
        .orElseGet(
            () ->
                reals.stream()
                    .map(BigDecimal::new)
                    .reduce(BigDecimal.ZERO, BigDecimal::add)
                    .doubleValue());
  }

  private static int compare(Object left, Object right) {
    if (left instanceof String text) {
      return Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
    }
    return left instanceof Long a && right instanceof Long b
        ? a.compareTo(b)
        : Double.compare(real(left), real(right));
  }

  private static @Nullable Object apply(Functor functor, List<Object> arguments) {
    Object first = arguments.getFirst();
    return switch (functor == Functor.ADD && first instanceof String ? Functor.CAT : functor) {
      case MIN, MAX ->
          arguments.stream().anyMatch(Expressions::isNaN)
              ? (Object) Double.NaN
              : fold(functor == Functor.MIN ? Literal.Fold.MIN : Literal.Fold.MAX, arguments);
      case CAT -> arguments.stream().map(String.class::cast).collect(Collectors.joining());
      case STRLEN -> (long) ((String) first).getBytes(UTF_8).length;
      case SUBSTR -> substr((String) first, (Long) arguments.get(1), (Long) arguments.get(2));
      case AT_PERCENTILE -> List.copyOf(arguments);
      case IS_EQUAL, IS_LESS, IS_AT_MOST, IS_MATCH, IS_CONTAINED ->
          holds(functor.comparison().orElseThrow(), first, arguments.getLast(), true) ? 1L : 0L;
      case ABS, ROUND, FLOOR, CEIL, SQRT, LN, EXP, DIV_ROUND, TO_FIXED, FORMAT_FIXED ->
          Functions.numeric(functor, first, arguments.getLast());
      case UPPER, LOWER, TRIM, REPLACE, INDEX_OF, SPLIT_PART -> Functions.text(functor, arguments);
      case START_OF, END_OF, PART_OF, FORMAT_TIME ->
          Functions.calendar(
              functor, (Long) first, (String) arguments.get(1), (String) arguments.get(2));
      case TO_FLOAT -> real(first);
      case TO_NUMBER ->
          first instanceof String text
              ? leadingNumber(text)
              : (Object) ((Number) first).longValue();
      case TO_STRING -> first instanceof String ? first : Long.toString((Long) first);
      default ->
          first instanceof Long a && arguments.getLast() instanceof Long b
              ? whole(functor, a, b)
              : real(functor, real(first), real(arguments.getLast()));
    };
  }

  /** The characters whose first byte is within the range. */
  private static String substr(String text, long start, long length) {
    var kept = new StringBuilder();
    long offset = 0;
    for (int character : text.codePoints().toArray()) {
      if (start >= 0 && offset >= start && (length < 0 || offset - start < length)) {
        kept.appendCodePoint(character);
      }
      offset += Character.toString(character).getBytes(UTF_8).length;
    }
    return kept.toString();
  }

  /** Decimal numbers only. */
  private static @Nullable Object leadingNumber(String text) {
    Matcher digits = Pattern.compile("\\s*([-+]?[0-9]+)").matcher(text);
    if (!digits.lookingAt()) {
      return null;
    }
    var number = new BigInteger(digits.group(1));
    return number.bitLength() < Long.SIZE ? (Object) number.longValue() : null;
  }

  private static @Nullable Object whole(Functor functor, long a, long b) {
    return switch (functor) {
      case NEGATE -> -a;
      case ADD -> a + b;
      case SUBTRACT -> a - b;
      case MULTIPLY -> a * b;
      case DIVIDE -> b == 0 ? null : (Object) (a / b);
      case MODULO -> b == 0 ? null : (Object) (a % b);
      case BUCKET -> b <= 0 ? null : (Object) (a - Math.floorMod(a, b));
      case LOGICAL_NOT -> a == 0 ? 1L : 0L;
      case LOGICAL_AND -> a != 0 && b != 0 ? 1L : 0L;
      case LOGICAL_OR -> a != 0 || b != 0 ? 1L : 0L;
      case BIT_NOT -> ~a;
      case BIT_AND -> a & b;
      case BIT_OR -> a | b;
      case BIT_XOR -> a ^ b;
      default -> throw new UnsupportedOperationException("the oracle lacks " + functor);
    };
  }

  private static @Nullable Object real(Functor functor, double a, double b) {
    return switch (functor) {
      case NEGATE -> real(-a);
      case ADD -> real(a + b);
      case SUBTRACT -> real(a - b);
      case MULTIPLY -> real(a * b);
      case DIVIDE -> b == 0 ? null : (Object) real(a / b);
      default -> throw new UnsupportedOperationException("the oracle lacks float " + functor);
    };
  }

  /** With one zero. */
  static double real(Object number) {
    return ((Number) number).doubleValue() + 0.0;
  }
}
