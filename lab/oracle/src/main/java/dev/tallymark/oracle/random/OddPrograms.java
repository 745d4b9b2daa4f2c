package dev.tallymark.oracle.random;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Random programs over {@link RandomCases#SCHEMA} whose windows, heads and depots are computed from
 * the facts, often by expressions that have no value for some of them. Their relations have several
 * rules, so that what holds of one rule is not true of the relation.
 */
public final class OddPrograms {
  private static final Pattern HOLE = Pattern.compile("\\$([A-Z])(?:\\[(\\w+(?: \\w+)*)])?");

  /**
   * H is the head, A an earlier relation, and B any relation. T[t n] is a time near t, W[u t n] a
   * window on u, N[n] a number, D[d n] a depot, F[n] a fold, K an offset and P a period.
   */
  private static final List<String> RULES =
      List.of(
          "$H(p, d, $T[t n], n, t) :- $A(p, d, t, n, _).",
          "$H(p, d, t, n, $T[t n]) :- $A(p, d, t, n, _).",
          "$H(p, d, t, n, $T[t n]) :- $A(p, d, t, n, _).",
          "$H(p, $D[d n], t, $N[n], x) :- $A(p, d, t, n, x).",
          "$H(p, d, t, n, u) :- $A(p, d, t, n, _), $A(p, _, u, _, _), $W[u t n].",
          "$H(p, e, u, k, t) :- $A(p, _, t, n, _), $A(p, e, u, k, _), $W[t u k].",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(p, _, u, _, _), $W[u t n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(p, _, u, _, _), $W[u x n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(_, $D[d n], u, _, _), $W[u t n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(p, _, u, n, y), $W[u t n], $A(_, _, y, _, _) }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(p, _, t, n, y), $A(_, _, v, _, _), $W[v y n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(p, _, u, k, _), $W[u t n], !{ $A(p, _, v, _, _), $W[v u n] } }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $A(p, _, u, _, _), $W[u t n] }, !{ $A(_, d, v, _, _), $W[v t n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ quota(p, k), $A(p, _, u, _, _), $W[u t n], $W[u t k] }.",
          "$H(p, d, t, k, x) :- $A(p, d, t, _, x), quota(p, k), !{ $A(p, _, u, _, _), $W[u t k] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ region(e, r), region($D[d n], r), $A(p, e, u, _, _), $W[u t n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !$A(p, _, $T[t n], _, _).",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !$A(p, _, t, n, _).",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !$A(p, d, t, n, x).",
          "$H(p, d, t, m, x) :- $A(p, d, t, n, x), m = $F[k] : { $A(p, _, u, k, _), $W[u t n] }.",
          "$H(p, d, t, n, m) :- $A(p, d, t, n, _), m = $E $T[u k] : { $A(p, _, u, k, _), $W[u t n] }.",
          "$H(p, d, t, n, m) :- $A(p, d, t, n, _), m = min u : { $A(p, _, u, _, _), u > $T[t n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), $F[k] : { $A(_, d, u, k, _), $W[u t n] } $C $N[n].",
          "$H(\"a\", d, w, m, w) :- $A(_, d, t, _, _), w = bucket(t, 4), m = $F[k] : { $A(q, d, u, k, _), bucket(u, 4) = w }.",
          "$H(\"a\", \"d000\", w, m, w) :- $A(_, _, t, n, _), w = $T[t n], m = $F[k] : { $A(q, _, u, k, _), $W[u w n] }.",
          "$H(p, \"d001\", w, n, w) :- tick($P, w), quota(p, n), !{ $A(p, _, u, _, _), w - 2 < u, u <= w + 1 }, !{ $A(p, _, v, _, _), $W[v w n] }.",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), !{ $H(p, _, u, _, _), u < t, $W[u t n] }.",
          "$H(p, e, u, n, x) :- $H(p, _, t, n, x), $A(p, e, u, _, _), t < u, $W[u t n].",
          "$H(p, e, t, n, u) :- $H(p, _, t, n, x), $A(p, e, u, _, _), x < u, $W[u t n].",
          "$H(p, d, t, n, x) :- $A(p, d, t, n, x), y = $T[t n], $Sheld(p) @ y.",
          "$H(p, \"d002\", $P, n, $P) :- quota(p, n).");

  private static final String SOURCES =
      """
      .decl scanned, moved(p: symbol, d: symbol, t: time, n: number, x: time)
      scanned(p, d, t, n, x) :- scan{parcel: p, depot: d, at: t, weight: n, due: x}.
      moved(p, d, t, $M, t) :- move{parcel: p, depot: d, next: e, at: t}.
      """;

  private static final String STATE =
      """
      .state held(p: symbol)
      +held(p) @ y :- scanned(p, _, t, n, _), y = $T[t n].
      -held(p) @ y :- moved(p, _, t, n, _), y = $T[t n].
      """;

  private final Chance chance;
  private final List<String> relations = new ArrayList<>(List.of("moved", "scanned"));

  /** A program draws few kinds of number, so that the same expression comes up in several rules. */
  private final List<String> numbers = new ArrayList<>();

  private String head = "";

  private OddPrograms(Chance chance) {
    this.chance = chance;
    for (int left = chance.between(1, 2); left > 0; left--) {
      numbers.add(
          chance.of(
              "4 / @",
              "4 / @",
              "4 / @",
              "5 % @",
              "@",
              "abs(@)",
              "div_round(3, @)",
              "if(@ != 0, 4 / @, 1)",
              "if(@ > 1, 2, 3 / @)",
              "bucket(3, @)",
              "(@ band 3)",
              "to_number(substr(\"2x13\", @, 1))",
              "to_number(to_float(3) / to_float(@))"));
    }
  }

  public static String of(RandomGenerator random) {
    return new OddPrograms(new Chance(random.nextLong())).text();
  }

  private String text() {
    var text = new StringBuilder(filled(SOURCES));
    for (int layer = chance.between(1, 3); layer > 0; layer--) {
      head = "r" + layer;
      text.append(".decl %s(p: symbol, d: symbol, t: time, n: number, x: time)\n".formatted(head));
      for (int rules = chance.between(1, layer == 1 ? 2 : 3); rules > 0; rules--) {
        List<String> choices = layer > 1 && chance.percent(40) ? RULES.subList(0, 6) : RULES;
        text.append(filled(chance.among(choices))).append('\n');
      }
      relations.add(head);
    }
    if (text.indexOf("held") >= 0) {
      text.append(filled(STATE));
    }
    return text.append(
            chance.of(
                ".output r1\n",
                ".output r1\n",
                ".decl out(p: symbol) .output out\nout(p) :- r1(p, _, _, _, _).\n",
                ".decl out(p: symbol, t: time, n: number) .output out\nout(p, t, n) :- r1(p, _, t, n, _).\n"))
        .toString();
  }

  private String filled(String form) {
    return HOLE.matcher(form)
        .replaceAll(
            hole ->
                Matcher.quoteReplacement(
                    fill(hole.group(1), hole.group(2) == null ? "" : hole.group(2))));
  }

  private String fill(String hole, String arguments) {
    List<String> given = List.of(arguments.split(" ", -1));
    return switch (hole) {
      case "H" -> head;
      case "A" -> chance.recent(relations);
      case "T" -> time(given.get(0), given.get(1), 2);
      case "W" -> window(given.get(0), given.get(1), given.get(2));
      case "N" -> number(arguments);
      case "D" ->
          chance.percent(60)
              ? given.get(0)
              : "cat(\"d00\", to_string(%s))".formatted(number(given.get(1)));
      case "F" ->
          chance.percent(30)
              ? "count"
              : "%s 0 + %s"
                  .formatted(
                      chance.of("sum", "min", "max", "median", "count distinct"),
                      number(arguments));
      case "M" -> chance.of("0", "1", "to_number(t) % 3", "index_of(e, \"1\") % 2");
      case "E" -> chance.of("min 0 +", "max 0 +");
      case "C" -> chance.of("<", "<=", ">", ">=", "=");
      case "S" -> chance.of("", "!");
      default -> Integer.toString(chance.between(2, 5));
    };
  }

  private String number(String variable) {
    return "(" + chance.among(numbers).replace("@", variable) + ")";
  }

  private String time(String time, String number, int depth) {
    return switch (chance.between(0, depth == 0 ? 5 : 13)) {
      case 0 -> time;
      case 1, 2 -> "%s + (%d)".formatted(time, chance.between(-2, 3));
      case 3, 4 -> time + " + " + number(number);
      case 5 -> time + " - " + number(number);
      case 6, 7, 8 ->
          "%s(%s, %s)"
              .formatted(
                  chance.of("max", "max", "min"),
                  time(time, number, depth - 1),
                  time(time, number, depth - 1));
      case 9 -> "bucket(%s, %d)".formatted(time(time, number, depth - 1), chance.between(2, 4));
      case 10 -> "bucket(%s, %s)".formatted(time(time, number, depth - 1), number);
      case 11 ->
          "if(%s > 0, %s, %s)"
              .formatted(number, time(time, number, depth - 1), time(time, number, depth - 1));
      case 12 -> "%s + %s(%s, 2)".formatted(time, chance.of("min", "max"), number(number));
      default -> "%s + %s %% 3".formatted(time, number(number));
    };
  }

  private String window(String own, String time, String number) {
    String upper =
        switch (chance.between(0, 7)) {
          case 0 -> "%s <= %s + 4".formatted(time(own, number, 1), time);
          case 1 -> own + " = " + time(time, number, 2);
          case 2 -> "%s <= %s + 3, %s <= %s".formatted(own, time, own, time(time, number, 2));
          default -> own + chance.of(" <= ", " < ") + time(time, number, 2);
        };
    return switch (chance.between(0, 3)) {
      case 0 -> upper;
      case 1 -> "%s, %s - 3 <= %s".formatted(upper, time(time, number, 1), own);
      default -> "%s, %s - %d < %s".formatted(upper, time, chance.between(0, 4), own);
    };
  }
}
