package dev.tallymark.oracle.hostile;

import static dev.tallymark.oracle.hostile.HostilePrograms.repeat;

import dev.tallymark.oracle.hostile.HostilePrograms.Attack;
import dev.tallymark.oracle.hostile.HostilePrograms.Fragment;
import java.util.List;
import java.util.stream.Stream;

/** The known ways to make a program costly. Add one for each that is found. */
final class Attacks {
  private static final String WINDOW = "scan{parcel: p, at: $u#}, t <= $u#, $u# <= t + #s";

  private static final List<Attack> LONG_BODIES =
      List.of(
          subgoals("atoms", 600, "scan{parcel: p, at: $u#}"),
          subgoals("unrelated atoms", 300, "scan{parcel: $p#}, $p# != p"),
          subgoals("windows", 300, WINDOW),
          subgoals("static atoms", 800, "route_stop($r#, d)"),
          subgoals("tests", 1_500, "t != #"),
          subgoals("ranges", 300, "$x# = range(0, 3), $x# != t"),
          subgoals("negations", 200, "!{ " + WINDOW + " }"),
          subgoals("counts", 200, "count : { " + WINDOW + " } != 7"),
          subgoals("thresholds", 100, "count : { " + WINDOW + " } >= 1"),
          subgoals("computed thresholds", 60, "count : { " + WINDOW + " } >= strlen(d) - 4"),
          subgoals("maxima", 100, "max $u# : { " + WINDOW + " } >= t"),
          subgoals("disjunctions", 12, "(t > # ; strlen(p) > #)"),
          subgoals("ticks", 100, "tick(#ms, $w#), $w# <= t"),
          subgoals("private tests", 200, "scan{parcel: p, depot: d, signer: $s#}, $s# != \"#\""),
          chain(
              "a chain of times", 300, "t", "scan{parcel: p, at: $x#}, $x@ < $x#, $x# <= $x@ + 1s"),
          chain("a chain of sums", 1_000, "t", "$x# = $x@ + 1"),
          chain("doubling sums", 100, "t", "$x# = $x@ * $x@ + $x@"),
          chain("doubling extremes", 100, "t", "$x# = max($x@ + #, bucket($x@, #), min($x@, #))"),
          chain(
              "a chain of maxima",
              60,
              "t",
              "$x# = max $u# : { scan{parcel: p, at: $u#}, $u# <= $x@ }"));

  private static final List<Attack> DEEP_BODIES =
      List.of(
          new Attack("brackets", 3_000, n -> new Fragment("t != " + nest(n, "-(", "1", ")"))),
          new Attack("a long sum", 3_000, n -> new Fragment("0 != t" + " + t".repeat(n))),
          new Attack(
              "a wide maximum", 2_000, n -> bound("max(" + repeat(n + 1, ", ", "t + #") + ")")),
          new Attack("buckets", 100, n -> bound(nest(n, "bucket(# + ", "t", ", 7 + #)"))),
          new Attack(
              "nested negations",
              100,
              n -> new Fragment(nest(n, "!{ " + WINDOW + ", ", "t > 0", " }"))),
          new Attack(
              "nested counts",
              60,
              n -> new Fragment(nest(n, "0 < count : { " + WINDOW + ", ", "t > 0", " }"))),
          new Attack(
              "an aggregate with colliding groups",
              1_000_000,
              n ->
                  new Fragment(
                      "$i = range(0, %d), $j = $i * 4294967297, 0 > count : { $y = range(0, 9), $y != $j }"
                          .formatted(n))),
          new Attack(
              "a costly set of depots",
              100_000_000,
              n ->
                  new Fragment(
                      "!{ $i = range(0, %d), $e = cat(d, to_string($i)), scan{depot: $e, at: $u}, $u <= t }"
                          .formatted(n))));

  private static final List<Attack> MANY_RULES =
      List.of(
          layers("a chain of rules", 2_500, "$r#(p, t) :- $r@(p, t)."),
          layers("doubling rules", 1_000, "$r#(p, t + u) :- $r@(p, t), $r@(p, u)."),
          layers(
              "branching rules",
              1_000,
              "$r#(p, t + #) :- $r@(p, t). $r#(p, bucket(t, # + 1)) :- $r@(p, t)."),
          layers(
              "layers of negation",
              1_000,
              "$r#(p, t) :- $r@(p, t), !{ $r@(p, u), t < u, u <= t + #s }."),
          layers(
              "one cycle",
              1_000,
              "$r#(p, t) :- $r@(p, t). $r0(p, t) :- $r#(p, t), $r0(p, u), t < u."),
          layers(
              "changing keys",
              300,
              "$r#(cat(q, \"#\"), t) :- $r@(p, t), scan{route: p, parcel: q, at: t}."),
          layers("outputs", 2_000, ".output $r#\n$r#(p, t) :- scan{parcel: p, at: t}, t % # = 0."),
          layers("outputs in a chain", 1_000, ".output $r#\n$r#(p, t + 1) :- $r@(p, t)."),
          new Attack(
              "many rules of one relation",
              4_000,
              n ->
                  new Fragment(
                      "$r(p, t)",
                      ".decl $r(p: symbol, t: time)\n"
                          + repeat(n, "\n", "$r(p, t) :- scan{parcel: p, at: t, due: #}."))),
          new Attack(
              "many facts",
              15_000,
              n ->
                  new Fragment(
                      repeat(10, ", ", "$f($x#), $x# != t"),
                      ".decl $f(x: number)\n" + repeat(n, "\n", "$f(#)."))),
          new Attack(
              "wide rows",
              1_000,
              n ->
                  new Fragment(
                      "$r(%1$s), !$r(%2$s)"
                          .formatted(repeat(n, ", ", "$c#"), repeat(n, ", ", "$c# + 1")),
                      ".decl $r(%s)\n$r(%s) :- i = range(0, 100000)."
                          .formatted(repeat(n, ", ", "c#: number"), repeat(n, ", ", "i")))),
          new Attack(
              "an endless recursion",
              1_000,
              n ->
                  new Fragment(
                      "$r(p, $x), $x < 0",
                      ".decl $r(p: symbol, x: number)\n$r(p, 0) :- scan{parcel: p}.\n"
                          + repeat(n, "\n", "$r(p, x + #) :- $r(p, x)."))));

  private static final List<Attack> LONG_TEXTS =
      List.of(
          new Attack(
              "a giant constant", 250_000, n -> new Fragment("p != \"" + "x".repeat(n) + "\"")),
          new Attack("a giant number", 250_000, n -> new Fragment("1.5 != 0." + "3".repeat(n))),
          new Attack("blank lines", 250_000, n -> new Fragment("t > 0", "\n".repeat(n))),
          new Attack(
              "a giant name",
              60_000,
              n ->
                  new Fragment(
                      "$@(p)".replace("@", "r".repeat(n)),
                      ".decl $@(p: symbol)\n$@(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, u < t }."
                          .replace("@", "r".repeat(n)))),
          new Attack(
              "a doubling constant",
              60,
              n ->
                  new Fragment(
                      "$s0 = \"1\", %s, to_number($s%d) > t"
                          .formatted(repeat(n, ", ", "$s# = cat($s@, $s@)"), n))),
          onLongText("contains", "!contains(cat($s, \"b\"), cat($s, $s))"),
          onLongText("many copies", repeat(300, ", ", "cat($s, \"#\") != p")),
          onLongText("many parts", repeat(300, ", ", "substr($s, #, -1) > p")),
          onLongText("to_number", repeat(100, ", ", "to_float(cat(\"0.#\", $s)) > 0.0")),
          onLongText("match", "match(\"((1*){30}){20}\", $s)"),
          onLongText("a long pattern", "match($s, p)"),
          onLongText("long rows", "$i = range(0, 1000000), cat(to_string($i), $s) = p"),
          new Attack(
              "answers of 2^n control characters, n =",
              24,
              n ->
                  new Fragment(
                      "t > 0",
                      ".decl $s(s: symbol)\n.decl $r(s: symbol, p: symbol, i: number)\n.output $r\n"
                          + "$s(\"\\t\"). $s(cat(s, s)) :- $s(s), strlen(s) < 2 ^ %d.\n"
                              .formatted(n)
                          + "$r(s, p, i) :- $s(s), scan{parcel: p}, i = range(0, 1000).")),
          pattern("nested repetitions", 1_000, "((a{#})\\\\Q\\\\E{#})(?s){#}"),
          pattern("optional letters", 1_000, "((a?){#}){4}"),
          pattern("folded ranges", 99_999, "(?i)[a-\\\\x{#}]"),
          new Attack("deep groups", 100_000, n -> matching("(".repeat(n) + "a" + ")".repeat(n))),
          new Attack("Unicode classes", 490, n -> matching("\\\\pL|".repeat(n))));

  /** These load the arrangements of a twin, and the batch operators in front of its engines. */
  static final List<Attack> ON_ARRANGEMENTS =
      List.of(
          searches("many triggers", 1_000, "scan{parcel: p, at: u}, t < u, u <= t + #s"),
          searches(
              "many arrangements",
              1_000,
              "dispatch{parcel: p, next: \"#\", at: u}, t < u, u <= t + 1d"),
          searches(
              "many anti-joins", 500, "t != #, !{ scan{parcel: p, at: u}, t < u, u <= t + #d }"),
          searches(
              "arrangements that keep all rows", 200, "scan{parcel: p, due: x, at: u}, x < u - #"),
          new Attack(
              "many lookups",
              100,
              n ->
                  new Fragment(
                      repeat(n, ", ", "scan{parcel: p, at: $u#}, $u# > t + #d, $u# < t + 999d"))),
          new Attack(
              "a lookup with many conditions",
              1_500,
              n ->
                  new Fragment(
                      "!{ scan{parcel: p, at: $u}, %s, t + 1d < $u, $u <= t + 2d }"
                          .formatted(repeat(n, ", ", "$u + # != t / 3 - #")))),
          new Attack(
              "triggers with many conditions",
              300,
              n ->
                  searches(
                      16,
                      "scan{parcel: p, at: u}, %s, t + #d < u, u <= t + 99d"
                          .formatted(repeat(n, ", ", "u + # != t / 3 - #")))),
          subgoals(
              "a chain of anti-joins",
              200,
              "!{ scan{parcel: p, at: $u#}, t + #d < $u#, $u# <= t + 999d }"));

  static final List<Attack> ON_ENGINES =
      Stream.of(LONG_BODIES, DEEP_BODIES, MANY_RULES, LONG_TEXTS).flatMap(List::stream).toList();

  private Attacks() {}

  private static Attack subgoals(String name, int largest, String subgoal) {
    return new Attack(name, largest, n -> new Fragment(repeat(n, ", ", subgoal)));
  }

  private static Attack searches(String name, int largest, String search) {
    return new Attack(name, largest, n -> searches(n, search));
  }

  /** A relation with so many rules, each of which searches for the parcel of a scan. */
  private static Fragment searches(int rules, String search) {
    return new Fragment(
        "t > 0",
        ".decl $r(p: symbol, t: time)\n.output $r\n"
            + repeat(rules, "\n", "$r(p, t) :- scan{parcel: p, at: t}, " + search + "."));
  }

  /** The last link bounds a negation, so that the analysis has to follow the chain. */
  private static Attack chain(String name, int largest, String first, String link) {
    return new Attack(
        name,
        largest,
        n ->
            new Fragment(
                "$x0 = " + first + ", " + repeat(n, ", ", link) + ", " + bound("$x" + n).body()));
  }

  private static Fragment bound(String time) {
    return new Fragment("!{ dispatch{parcel: p, at: $v}, $v <= " + time + " }");
  }

  private static String nest(int depth, String open, String inside, String close) {
    return repeat(depth, "", open) + inside + repeat(depth, "", close);
  }

  private static Attack layers(String name, int largest, String rules) {
    return new Attack(
        name,
        largest,
        n ->
            new Fragment(
                "!{ $r" + n + "(p, $v), $v <= t - 1 }",
                ".decl $r0(p: symbol, t: time)\n$r0(p, t) :- scan{parcel: p, at: t}.\n"
                    + repeat(n, "\n", ".decl $r#(p: symbol, t: time)\n" + rules)));
  }

  /** {@code $s} is up to 16 MiB of the digit 1. */
  private static Attack onLongText(String name, String use) {
    return new Attack(
        name + " on a text of 2^n bytes, n =",
        24,
        n ->
            new Fragment(
                "$s0 = cat(\"1\", substr(p, 0, 0)), %s, $s = $s%d, %s"
                    .formatted(repeat(n, ", ", "$s# = cat($s@, $s@)"), n, use)));
  }

  private static Attack pattern(String name, int largest, String form) {
    return new Attack(name, largest, n -> matching(form.replace("#", "" + n)));
  }

  /** Each parcel makes another pattern, which has to be compiled. */
  private static Fragment matching(String pattern) {
    return new Fragment("!match(cat(\"" + pattern + "\", p), d)");
  }
}
