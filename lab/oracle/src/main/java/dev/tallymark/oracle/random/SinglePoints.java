package dev.tallymark.oracle.random;

import java.util.List;

/**
 * Writes programs of one rule with one point, over the columns that hold extreme values. In a
 * larger program such a value seldom decides an answer, because so much else must match.
 */
final class SinglePoints {
  private final Chance chance;
  private final Subgoals subgoals;
  private final Scope scope = new Scope();

  SinglePoints(Chance chance) {
    this.chance = chance;
    subgoals = new Subgoals(chance);
  }

  String text() {
    scope.of(Sort.NUMBER).add("n");
    scope.of(Sort.TIME).addAll(List.of("x", "t"));
    Scope inner = scope.inner();
    inner.of(Sort.NUMBER).add("m");
    inner.of(Sort.TIME).addAll(List.of("u", "y"));
    String atom =
        "scan{%sat: u, weight: m, due: y}".formatted(chance.of("", "parcel: p, ", "depot: d, "));
    String rule = "scan{parcel: p, depot: d, at: t, weight: n, due: x}, ";
    Sort sort = chance.among(List.of(Sort.NUMBER, Sort.TIME, Sort.FLOAT));
    String result = sort == Sort.FLOAT ? "0.0" : "0";
    String helper = "";
    switch (chance.between(0, 3)) {
      case 0 ->
          rule +=
              "!{ %s, t < u, %s }".formatted(atom, subgoals.extremes.upperBound("u", "t", scope));
      case 1 -> {
        if (chance.percent(30)) {
          helper =
              ".decl row(p: symbol, u: time, m: number, y: time)\nrow(p, u, m, y) :- scan{parcel: p, at: u, weight: m, due: y}.\n";
          atom = "row(%s, u, m, y)".formatted(chance.of("p", "_"));
        }
        rule =
            chance.of(
                rule + "w = bucket(t, 4ms), ", "tick(4ms, w), t = w, quota(p, n), region(d, _), ");
        String window =
            chance.of(
                "bucket(u, 4ms) = w",
                "w <= u, u < w + 4ms",
                "w - 4ms <= u, u < w + 8ms",
                "w < u, u < w + 8ms");
        rule +=
            "v = "
                + subgoals.extremes.aggregate(
                    sort, "{ %s, %s }".formatted(atom, window), inner, scope);
        result = "v";
      }
      default ->
          rule += subgoals.extremes.threshold("{ %s, u <= t + 6 }".formatted(atom), inner, scope);
    }
    return "%s.decl out(p: symbol, t: time, v: %s)\n.output out\nout(p, t, %s) :- %s.\n"
        .formatted(helper, sort.type, result, rule);
  }
}
