package dev.tallymark.oracle.random;

import dev.tallymark.oracle.Fact;
import java.util.List;

/**
 * Values at the ends of their types, and the expressions and subgoals that bring them into play.
 */
final class Extremes {
  private static final List<Object> NUMBERS =
      List.of(
          Long.MAX_VALUE,
          Long.MAX_VALUE - 2,
          Long.MIN_VALUE,
          Long.MIN_VALUE + 3,
          1L << 62,
          -(1L << 62) - 1,
          (1L << 53) + 1,
          Long.MAX_VALUE / 3 + 1);
  private static final List<Object> TEXTS = List.of("é", "жé", "日本", "a😀", "\uFFFD", "");

  /** Twice this is infinite. */
  private static final String HUGE = "1" + "0".repeat(308) + ".0";

  private final Chance chance;
  private final Subgoals subgoals;

  Extremes(Chance chance, Subgoals subgoals) {
    this.chance = chance;
    this.subgoals = subgoals;
  }

  static List<Object> values(Sort sort) {
    return switch (sort) {
      case NUMBER, TIME -> NUMBERS;
      case PARCEL -> TEXTS;
      default -> sort.values;
    };
  }

  static boolean isExtreme(Fact fact) {
    return fact.values().stream().anyMatch(NUMBERS::contains);
  }

  static long clock(Chance chance) {
    return chance.among(List.of((1L << 53) - 1, (1L << 53) - 4, 1L << 52));
  }

  static String floatConstant(Chance chance) {
    String infinity = "(" + HUGE + " * 2.0)";
    return chance.of("(-0.0)", HUGE, infinity, "(-" + infinity + ")", "(" + infinity + " * 0.0)");
  }

  /** A float that is infinite, NaN or a zero of either sign for some values of the number. */
  String real(String number) {
    return chance
        .of(
            "N",
            "N * H",
            "N * H * 0.0",
            "N * H - N * H * 0.5",
            "-N * 0.0",
            "1.0 / N",
            "max(N * H, 1.0)")
        .replace("N", "to_float(" + number + ")")
        .replace("H", HUGE);
  }

  /** An expression of the value's sort, mostly one that is monotone until it overflows. */
  String computed(String value, Sort sort, Scope scope) {
    String form =
        switch (sort) {
          case NUMBER, TIME ->
              chance.of(
                  "X + 3",
                  "X - 3",
                  "X * 2",
                  "X * 1000",
                  "X + Y",
                  "X - Y",
                  "Y - X",
                  "X / 2",
                  "X / -1",
                  "-X",
                  "bucket(X, 3)",
                  "max(X, Y)",
                  "X * 3 / 2",
                  "to_number(X) + 1");
          case FLOAT ->
              chance.of("X + Y", "X - Y", "Y - X", "X * 2.0", "-X", "max(X, Y)", "X / 0.5");
          case PARCEL ->
              chance.of(
                  "substr(X, 0, 1)",
                  "substr(X, 1, 3)",
                  "min(X, Y)",
                  "max(X, Y)",
                  "substr(cat(X, Y), 0, 3)");
          default -> "X";
        };
    return "("
        + form.replace("X", value).replace("Y", "(" + subgoals.value(sort, scope) + ")")
        + ")";
  }

  /** An upper bound on the time {@code own} whose arithmetic can overflow. */
  String upperBound(String own, String time, Scope scope) {
    return chance
        .of(
            "U <= T + N",
            "U <= T - N",
            "U + N <= T",
            "U - T <= N * 2",
            "U - T <= N + 2",
            "K = N * 2, U <= T + K",
            "K = N - 3, U < T + K",
            "U <= T + N * 3 / 2",
            "U <= T - N * 2 + N",
            "U * 2048 <= T * 2048",
            "U * 2 <= T + 9",
            "K = U - T, K + 1 <= 3",
            "U <= to_number(T) + N",
            "K = U - T, K - 1 <= 2")
        .replace("U", own)
        .replace("T", time)
        .replace("K", subgoals.fresh(Sort.NUMBER))
        .replace("N", "(" + subgoals.value(Sort.NUMBER, scope) + ")");
  }

  /** Compares an aggregate with a limit through arithmetic, in either direction. */
  String threshold(String braces, Scope inner, Scope scope) {
    Sort sort = chance.among(List.of(Sort.NUMBER, Sort.TIME, Sort.FLOAT));
    String result = subgoals.fresh(sort);
    String value = chance.percent(80) ? computed(result, sort, scope) : result;
    String rest = "";
    if (chance.percent(20)) {
      String name = subgoals.fresh(sort);
      rest = ", " + name + " = " + value;
      value = computed(name, sort, scope);
    }
    return "%s = %s%s, %s %s %s"
        .formatted(
            result,
            aggregate(sort, braces, inner, scope),
            rest,
            value,
            chance.of("<", "<=", ">", ">="),
            subgoals.value(sort, scope));
  }

  /** An aggregate whose result is a number, a time or a float. */
  String aggregate(Sort sort, String braces, Scope inner, Scope scope) {
    List<String> targets = inner.own(sort == Sort.TIME ? Sort.TIME : Sort.NUMBER, scope);
    if (targets.isEmpty() || (sort == Sort.NUMBER && chance.percent(30))) {
      return (sort == Sort.FLOAT ? "to_float" : "") + "(count : " + braces + ")";
    }
    String target = chance.among(targets);
    if (sort == Sort.FLOAT) {
      // The oracle has no types, and would take a sum of no floats for the integer 0.
      return "to_float(%s 1.0 * (%s) : %s)"
          .formatted(chance.of("min", "max", "sum", "mean"), real(target), braces);
    }
    String fold = sort == Sort.TIME ? chance.of("min", "max") : chance.of("min", "max", "sum");
    return "(%s %s : %s)"
        .formatted(
            fold,
            chance.percent(25) ? "1 * " + computed(target, sort, new Scope()) : target,
            braces);
  }
}
