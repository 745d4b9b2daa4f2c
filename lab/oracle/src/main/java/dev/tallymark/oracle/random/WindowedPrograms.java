package dev.tallymark.oracle.random;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Random programs over {@link RandomCases#SCHEMA} in which nearly every join, negation and
 * aggregate has a window with two ends. They need only part of the history, so they try a look-back
 * much harder than other random programs do, most of which need all of it.
 */
public final class WindowedPrograms {
  private static final Pattern HOLE = Pattern.compile("\\$[A-Z]");

  /**
   * H is the head, A any earlier relation, W a window on {@code u} around {@code t}, K an offset, N
   * a small count, P a period and C a time.
   */
  private static final List<String> RULES =
      List.of(
          "$H(p, t + $K) :- $A(p, t).",
          "$H(p, u) :- $A(p, t), $A(p, u), $W.",
          "$H(q, t) :- $A(p, t), $A(q, u), $W, p != q.",
          "$H(p, t) :- $A(p, t), !{ $A(p, u), $W }.",
          "$H(p, t) :- $A(p, t), !{ $A(p, u), $W }, !{ $A(_, u), $W }.",
          "$H(p, t) :- $A(p, t), !{ $A(p, u), $W, !{ $A(p, v), u - $N <= v, v < u + $K } }.",
          "$H(p, x) :- scan{parcel: p, at: t, due: x}, x <= t + 2, t <= x + 2, !{ $A(p, u), x - $N <= u, u <= x }.",
          "$H(p, t) :- scan{parcel: p, at: t, due: x}, !{ $A(p, u), x - $N <= u, u <= x }.",
          "$H(p, t) :- $A(p, t), count : { $A(_, u), $W } >= $N.",
          "$H(p, t) :- $A(p, t), count : { $A(_, u), $W } < $N.",
          "$H(p, t + n) :- $A(p, t), n = count : { $A(p, u), $W }, n < 3.",
          "$H(p, m) :- $A(p, t), m = max u : { $A(_, u), $W }.",
          "$H(q, t) :- $A(_, t), _ = min u : { $A(q, u), $W }.",
          "$H(p, t) :- $A(p, t), m = min u : { $A(p, u), $W }, !{ $A(p, v), m - $N <= v, v < m }.",
          "$H(to_string(n), w) :- $A(_, t), w = bucket(t, $P), n = count : { $A(_, u), bucket(u, $P) = w }.",
          "$H(to_string(n), w) :- $A(_, t), w = bucket(t, 4), n = count : { $A(_, u), bucket(u, 4) = w }.",
          "$H(to_string(n), h * 3) :- $A(_, t), h = t / 3, n = count : { $A(_, u), u / 3 = h }.",
          "$H(to_string(n), w) :- tick($P, w), n = count : { $A(_, u), w - $N <= u, u <= w + $N }.",
          "$H(p, w) :- quota(p, _), tick($P, w), !{ $A(p, u), w + $K <= u, u < w + 3 }.",
          "$H(p, t) :- $A(p, t), !{ $A(p, u), $C <= u, u <= $C }.",
          "$H(p, 5) :- quota(p, _), !{ $A(p, u), $C <= u, u <= $C }.",
          "$H(p, n) :- quota(p, n).",
          "$H(p, t) :- $A(p, t), !{ $H(p, u), t - $N <= u, u < t }.",
          "$H(p, t) :- $A(p, t).\n$H(q, t) :- $H(p, t), pack{item: p, container: q, at: u}, $W.",
          "$H(p, t) :- $A(p, t), held(p) @ t.");

  private static final String SOURCES =
      """
      .decl scanned, moved, packed(p: symbol, t: time)
      scanned(p, t) :- scan{parcel: p, at: t}.
      moved(p, t) :- move{parcel: p, at: t}.
      packed(p, t) :- pack{item: p, at: t}.
      .state held(p: symbol)
      +held(p) @ t :- pack{item: p, at: t}.
      -held(p) @ t :- pack{container: p, at: t}.
      """;

  private final Chance chance;
  private final List<String> relations = new ArrayList<>(List.of("packed", "moved", "scanned"));

  private WindowedPrograms(Chance chance) {
    this.chance = chance;
  }

  public static String of(RandomGenerator random) {
    return new WindowedPrograms(new Chance(random.nextLong())).text();
  }

  private String text() {
    var text = new StringBuilder(SOURCES);
    for (int layer = chance.between(1, 3); layer > 0; layer--) {
      String head = "r" + layer;
      text.append(".decl %s(p: symbol, t: time)\n".formatted(head));
      for (int rules = chance.percent(20) ? 2 : 1; rules > 0; rules--) {
        text.append(HOLE.matcher(chance.among(RULES)).replaceAll(hole -> fill(hole.group(), head)));
        text.append('\n');
      }
      relations.add(head);
    }
    // An answer that has no time of its own cannot be told from a wrong one by its columns.
    return text.append(
            chance.percent(25)
                ? ".decl out(p: symbol) .output out\nout(p) :- r1(p, _).\n"
                : chance.of(".output r1\n", ".output r1\n", ".output r1, moved\n"))
        .toString();
  }

  private String fill(String hole, String head) {
    return switch (hole) {
      case "$H" -> head;
      case "$A" -> chance.recent(relations);
      case "$W" -> window();
      case "$K" -> "(" + chance.between(-3, 3) + ")";
      case "$N" -> Integer.toString(chance.between(1, 3));
      case "$P" -> Integer.toString(chance.between(2, 5));
      default -> Integer.toString(chance.between(2, 12));
    };
  }

  private String window() {
    int from = chance.between(-4, 1);
    return "t + (%d) %s u, u %s t + (%d)"
        .formatted(from, chance.of("<", "<="), chance.of("<", "<="), from + chance.between(1, 4));
  }
}
