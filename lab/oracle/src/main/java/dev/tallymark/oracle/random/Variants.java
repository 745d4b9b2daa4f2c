package dev.tallymark.oracle.random;

import dev.tallymark.oracle.Case;
import dev.tallymark.oracle.Event;
import dev.tallymark.oracle.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Programs over {@link RandomCases#SCHEMA} that differ in a number, as those of many analysts do.
 * Random programs seldom have anything in common.
 */
public final class Variants {
  /** Negations that differ in how long a key must stay silent. {@code #} is the number. */
  public static final List<String> SILENCES =
      List.of(
          "out(p, t) :- scan{parcel: p, at: t, weight: w}, w != 0, !{ scan{parcel: p, at: u}, t < u, u <= t + # }.",
          "out(cat(p, d), t) :- scan{parcel: p, depot: d, at: t, weight: w}, w != 0, !{ scan{parcel: p, at: u}, t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: 1}, !{ scan{parcel: p, at: u}, t < u, u < t + 2 + # }.",
          "out(p, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: e, at: u}, d < e, t < u, u <= t + # }.",
          "out(p, t) :- pack{item: p, container: c, at: t}, !{ pack{item: c, container: p, at: u}, t + 1 < u, t + 2 + # >= u }.",
          "out(p, t) :- pack{item: p, at: t}, !{ pack{at: u}, t < u, u <= t + # / 4 + 1 }.",
          """
          out(p, t) :- scan{parcel: p, at: t, weight: w}, w != 0, !{ scan{parcel: p, at: u}, t < u, u <= t + # },
                       !{ pack{item: p, container: c, at: l}, t <= l, scan{parcel: c, at: u}, l < u, u <= t + 8 }.""",
          """
          .decl lost(p: symbol, w: time)
          lost(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 8), !{ scan{parcel: p, at: u}, t < u, u <= t + # }.
          out(to_string(n), w) :- lost(_, w), n = count : { lost(_, w) }.""");

  /** Negations whose candidates each have a deadline. They last for days: see {@link #inHours}. */
  public static final List<String> VARIABLE_WAITS =
      List.of(
          "out(p, t) :- scan{parcel: p, at: t, due: x}, !{ scan{parcel: p, at: u}, t < u, u <= x + # * 1h }.",
          "out(p, t) :- scan{parcel: p, at: t, due: x}, !{ scan{parcel: p, at: u}, t < u, u <= x, u <= t + # * 3h }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: w}, !{ scan{parcel: p, at: u}, t < u, u <= t + w * # * 3h }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: w}, !{ scan{parcel: p, at: u, weight: 1}, t + 30h < u, u <= t + (w + 4) * # * 3h }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: w}, !{ scan{parcel: p, at: u}, u != t, u >= t - 9h, u <= t + (w - 1) * # * 3h }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: w}, !{ scan{parcel: p, at: u}, t < u, u <= t + (3 * # / w) * 3h }.",
          """
          .decl patience(d: symbol, l: time)
          patience(d, n * # * 3h) :- region(d, _), n = count : { region(d, _) }.
          out(p, t) :- scan{parcel: p, depot: d, at: t}, patience(d, l), !{ scan{parcel: p, at: u}, t < u, u <= t + l }.""",
          """
          .decl patience(d: symbol, l: time)
          patience(d, 6h) :- region(d, _).
          patience("d000", # * 3h).
          out(p, t + l) :- scan{parcel: p, depot: d, at: t}, patience(d, l), !{ scan{parcel: p, at: u}, t < u, u <= t + l }.""");

  /** A few tuples, and a broad extract that they are joined with. */
  public static final List<String> JOINS =
      List.of(
          "out(p, t) :- move{parcel: p, depot: \"d000\", next: n, at: t}, !{ scan{parcel: p, depot: n, at: u}, t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, at: t, weight: 1}, !{ scan{parcel: p, at: u}, t - # <= u, u < t }.",
          "out(p, u) :- move{parcel: p, next: \"d001\", at: t}, scan{parcel: p, at: u}, t < u, u <= t + #.",
          "out(p, m) :- scan{parcel: p, at: t}, m = max u : { move{parcel: p, next: \"d001\", at: u}, t - 3 < u, u <= t + # }.",
          "out(cat(p, to_string(n)), t) :- scan{parcel: p, at: t}, n = count : { move{parcel: p, at: u}, t < u, u <= t + # }.",
          """
          .decl around(c: symbol, t: time)
          around(c, t) :- pack{item: "a", container: c, at: t}.
          around(p, t) :- move{parcel: p, next: "gone", at: t}.
          around(o, u) :- around(c, t), pack{item: c, container: o, at: u}, t <= u, u <= t + #.
          out(c, u) :- around(c, t), scan{parcel: c, at: u}, t - 2 <= u.""",
          """
          .decl seen(c: symbol)
          seen(p) :- move{parcel: p, next: "gone", at: t}, t > #.
          seen(o) :- seen(c), pack{item: c, container: o}.
          out(c, 0) :- seen(c), scan{parcel: c, weight: 1}.""",
          """
          .state held(parcel: symbol)
          +held(p) @ t :- move{parcel: p, at: t, next: "gone"}.
          -held(p) @ t :- pack{item: p, at: t}.
          out(p, t) :- scan{parcel: p, at: t}, held(p) @ t, t > #.""",
          """
          .decl late(p: symbol, t: time)
          late(p, t) :- move{parcel: p, next: "d001", at: t}, !{ pack{item: p, at: u}, t < u, u <= t + # }.
          out(p, u) :- late(p, t), scan{parcel: p, at: u}, t - 4 < u, u < t + 20.""");

  /** Selections of which a few tuples of each group are enough, and some that only look so. */
  public static final List<String> SUMMARIES =
      List.of(
          "out(d, m) :- scan{depot: d, at: s}, w = bucket(s, 4), m = min x - t : { scan{depot: d, at: t, due: x}, w <= t, t < w + 4, x != # }.",
          "out(g, m) :- move{at: s}, w = bucket(s, 8), region(_, g), m = max t : { scan{depot: d, at: t, due: x}, region(d, g), x % 3 != 1, w <= t, t < w + 8 }.",
          "out(\"any\", m) :- move{at: s}, w = bucket(s, 8), m = max 60 / (x - t) : { scan{at: t, due: x}, w <= t, t < w + 8 }.",
          "out(e, w) :- move{depot: d, next: e, at: t}, (d != e; t > #), w = bucket(t, 2 + #).",
          "out(c, w) :- pack{container: c, at: t}, w = bucket(t, 2 + #).",
          "out(d, hop(t, 6ms, 3ms)) :- move{depot: d, at: t}.",
          """
    .decl slack(d: symbol, w: time, m: time)
    slack(d, w, x - t) :- scan{depot: d, at: t, due: x}, w = bucket(t, 2 + #).
    out(d, 100 * w + high - low) :- slack(d, w, _), low = min m : { slack(d, w, m) }, high = max m : { slack(_, w, m) }.""",
          """
    .decl slack(d: symbol, w: time, m: time)
    slack(d, w, x - t) :- scan{depot: d, at: t, due: x}, w = bucket(t, 2 + #).
    out(d, 100 * w + low) :- slack(d, w, k), low = min m : { slack(d, w, m), m > k }.""",
          """
    .decl sent(p: symbol, e: symbol, w: time)
    sent(p, e, w) :- move{parcel: p, next: e, at: t}, w = bucket(t, 4 + #).
    out(e, w) :- sent(_, e, w), count : { sent(_, e, w) } >= 2.
    out(e, w + 1) :- sent(_, e, w), count : { sent(_, e, w) } > 2.""",
          """
    .decl seen(p: symbol, g: symbol, w: time)
    seen(p, g, w) :- scan{parcel: p, depot: d, at: t}, region(d, g), w = bucket(t, 4 + #).
    seen(p, d, w) :- pack{item: p, depot: d, at: t}, w = bucket(t, 4 + #).
    out(g, w) :- seen(_, g, w), count : { seen(_, g, w) } >= 3.""",
          """
    .decl spare(p: symbol, w: time, m: time)
    spare(p, w, x - t) :- scan{parcel: p, depot: "d000", at: t, due: x}, w = bucket(t, 2 + #).
    out("sum", 100 * w + n) :- spare(_, w, _), n = sum m : { spare(_, w, m) }.""",
          "out(d, t) :- scan{depot: d, at: t, due: x}, t > x, !{ out(d, u), t - # <= u, u < t }.",
          """
    .state packed(parcel: symbol)
    +packed(p) @ t :- pack{item: p, at: t}.
    -packed(p) @ t :- move{parcel: p, at: t}.
    out(p, t) :- scan{parcel: p, depot: "d001", at: t}, packed(p) @ t, t > #.""");

  /**
   * Counts and sums by window, which each shard can make of its own parcels, and counts of whole
   * facts.
   */
  public static final List<String> TOTALS =
      List.of(
          """
    .decl active(d: symbol, w: time)
    active(d, bucket(t, 4)) :- scan{depot: d, at: t}.
    out(d, 100 * w + n) :- active(d, w), n = count : { scan{depot: d, at: t}, w <= t, t < w + 4 }.""",
          "out(d, 100 * w + n) :- move{depot: d, at: s}, w = bucket(s, 4), n = count : { scan{depot: d, at: t}, w - 4 <= t, t < w + 4 }.",
          "out(\"all\", 100 * w + n) :- move{at: s}, w = bucket(s, 8), n = sum x - t : { scan{at: t, due: x}, x != #, w <= t, t < w + 8 }.",
          "out(\"all\", 100 * w + n) :- move{at: s}, w = bucket(s, 8), n = sum 60 / (x - t) : { scan{at: t, due: x}, w <= t, t < w + 8 }.",
          "out(p, 100 * t + n) :- move{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t <= u, u <= t + # }.",
          "out(p, 100 * t + n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t < u, u <= t + # }, n > 1.",
          "out(p, 100 * t + n) :- move{parcel: p, at: t}, n = count : { move{parcel: p, at: u}, t - # <= u, u <= t }, n = 2.",
          "out(p, t) :- scan{parcel: p, at: t}, count : { scan{parcel: p, at: u}, t - # <= u, u <= t } >= 3.",
          "out(p, t) :- scan{parcel: p, at: t, due: x}, x != 3, count : { scan{parcel: p, at: u}, t <= u, u <= t + # } >= 2.",
          """
    .decl cell(p: symbol, t: time, g: symbol, w: time)
    cell(p, t, g, bucket(t, 2 + #)) :- scan{parcel: p, depot: d, at: t}, region(d, g).
    out(g, 100 * w + n) :- cell(_, _, g, w), n = count : cell(_, _, g, w).""",
          """
    .decl late(p: symbol, g: symbol, w: time)
    late(p, g, w) :- scan{parcel: p, depot: d, at: t, due: x}, region(d, g), 9 / (t - x) > 0, w = bucket(t, 4 + #).
    out(g, 100 * w + n) :- late(_, g, w), n = count : late(_, g, w).""",
          """
    .decl seen(p: symbol, g: symbol, w: time)
    seen(p, g, w) :- scan{parcel: p, depot: d, at: t}, region(d, g), w = bucket(t, 4 + #).
    out(g, 100 * w + n) :- seen(_, g, w), n = count : seen(_, "north", w).""",
          """
    .decl seen(p: symbol, d: symbol, w: time)
    seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 4 + #).
    out(g, 100 * w + n) :- seen(_, _, w), region(_, g), n = count : { seen(p, d, w), region(d, g) }.""",
          """
    .decl mine(d: symbol)
    mine(d) :- region(d, "north").
    .decl marked(p: symbol, w: time, k: number)
    marked(p, bucket(t, 4 + #), if(t > x, 2, 0)) :- scan{parcel: p, depot: d, at: t, due: x}, mine(d).
    out("late", 10000 * w + 100 * l + n) :- marked(_, w, _), n = count : marked(_, w, _), l = sum k : marked(_, w, k).
    out("early", 100 * w + n) :- marked(_, w, _), n = count : marked(_, w, 0).""",
          """
    .decl flow(p: symbol, d: symbol, w: time, t: time, c: number)
    flow(p, d, bucket(t, 8), t, 1) :- move{parcel: p, depot: d, next: e, at: t}, (e = "d000"; e = "d001").
    flow(p, d, bucket(t, 8), t, -1) :- scan{parcel: p, depot: d, at: t, due: x}, (x < #; x >= 20).
    out(d, 100 * w + n) :- flow(_, d, w, _, _), n = sum c : { flow(_, d, w, _, c) }.""",
          """
    .decl seen(p: symbol, d: symbol, w: time)
    seen(p, d, bucket(t, 8)) :- move{parcel: p, depot: d, at: t}.
    seen(p, d, bucket(t, 8)) :- scan{parcel: p, depot: d, at: t}.
    out(d, 100 * w + n) :- seen(_, d, w), n = count : seen(_, d, w).""",
          """
    .decl daily(p: symbol, d: symbol, w: time, h: number)
    daily(p, d, start_of(t, "day", "Asia/Kathmandu"), part_of(t * 600000, "hour")) :- scan{parcel: p, depot: d, at: t}.
    out(d, n) :- daily(_, d, w, _), n = count : daily(_, d, w, _).""",
          "out(p, l) :- scan{parcel: p, at: t}, l = max u : { scan{parcel: p, at: u}, t - 9 - # <= u, u < t }, t - l > 2.",
          "out(e, l) :- move{parcel: p, at: t}, l = min u : { scan{parcel: p, depot: e, at: u}, t < u, u <= t + 4 + # }.",
          """
    .decl ours(g: symbol)
    ours("north").
    out(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, g), ours(g), !{ move{parcel: p, at: u}, t < u, u <= t + # }.
    out(p, t + 1) :- move{parcel: p, next: d, at: t}, region(d, g), g != "north".""");

  /** What the planner rewrites so that it can be read from arrangements, if rows may leave. */
  public static final List<String> BY_KEYS =
      List.of(
          "out(p, u) :- scan{parcel: p, depot: \"d000\", at: t}, scan{parcel: p, at: u, due: x}, u > x, t < u, u <= t + #.",
          "out(p, u) :- move{parcel: p, next: \"d001\", at: t}, scan{parcel: p, depot: e, at: u}, !region(e, \"north\"), t < u, u <= t + #.",
          "out(p, v) :- scan{parcel: p, depot: \"d001\", at: t}, move{parcel: p, at: u}, scan{parcel: p, at: v}, t <= u, u <= v, v <= t + #.",
          "out(p, v) :- move{parcel: p, at: t}, pack{item: p, container: c, at: u}, scan{parcel: c, at: v}, t <= u, u <= v, v <= t + #.",
          "out(c, t) :- move{parcel: c, at: v}, pack{item: p, container: c, at: u}, scan{parcel: p, depot: \"d000\", at: t}, t <= u, u <= t + #, u <= v, v <= u + 9.",
          "out(p, u) :- scan{parcel: p, depot: d, at: t}, move{parcel: p, depot: e, at: u}, region(d, g), region(e, h), g != h, t < u, u <= t + #.",
          "out(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, \"north\"), !{ move{parcel: p, next: e, at: u}, region(e, \"north\"), t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, g), !{ scan{parcel: p, depot: e, at: u}, region(e, g), t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, at: t}, !{ move{parcel: p, next: e, at: u}, !{ region(e, _) }, t < u, u <= t + # }.",
          "out(p, l) :- scan{parcel: p, at: t}, l = min u : { scan{parcel: p, at: u}, t < u, u <= t + 9 + # }, l > t + 2.",
          "out(p, l) :- scan{parcel: p, at: t}, l = min u : { move{parcel: p, at: u}, t < u, u <= t + 9 + # }, 3 <= l - t.",
          "out(p, l) :- scan{parcel: p, at: t}, l = min u : { scan{parcel: p, at: u}, t < u, u <= t + 9 + # }, l < t + 3.",
          "out(p, l) :- move{parcel: p, at: t}, l = max u : { scan{parcel: p, at: u}, t < u, u <= t + 4 + # }, l < t + 5.",
          "out(p, t) :- scan{parcel: p, at: t}, !{ move{parcel: p, depot: d, next: e, at: u}, region(d, e), t < u, u <= t + # }.",
          "out(p, t) :- scan{parcel: p, depot: \"d000\", at: t, due: x}, t > x - #.",
          "out(d, w) :- move{depot: d, next: e, at: t}, region(e, \"north\"), w = bucket(t, #).",
          """
 .decl seen(p: symbol, t: time)
 seen(p, t) :- scan{parcel: p, at: t}.
 seen(p, t) :- pack{item: p, at: t}.
 out(p, u) :- seen(p, t), seen(p, u), t < u, u <= t + #.
 out(p, t) :- seen(p, t), !{ move{parcel: p, at: u}, t < u, u <= t + # }.""",
          """
          .decl raw(p: symbol, d: symbol, t: time, known: time)
          raw(p, d, t, t) :- scan{parcel: p, depot: d, at: t}.
          raw(p, d, t, u) :- move{parcel: p, depot: d, at: u}, t = bucket(u, 3).
          out(p, t) :- raw(p, d, t, _), !{ pack{item: p, depot: d, at: v}, t <= v, v <= t + # }.""",
          """
          .decl lost(p: symbol, e: symbol, t: time)
 lost(p, e, t) :- move{parcel: p, next: e, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + # }.
 out(p, t) :- lost(p, "d001", t).""",
          """
 .decl leg(p: symbol, d: symbol, e: symbol, t: time)
 leg(p, d, e, t) :- move{parcel: p, depot: d, next: e, at: t}, scan{parcel: p, at: u}, t < u, u <= t + #.
 out(p, t) :- leg(p, d, "d001", t), region(d, "north").
 out(p, t + 1) :- leg(p, d, _, t), region(d, "north").""",
          """
 .decl seen(p: symbol, w: time)
 seen(p, w) :- scan{parcel: p, depot: "d001", at: t}, w = bucket(t, 2 + #).
 out("busy", w) :- seen(_, w), count : { seen(_, w) } >= 2.""",
          """
 .state here(parcel: symbol)
 +here(p) @ t :- scan{parcel: p, depot: "d000", at: t}.
 -here(p) @ t :- move{parcel: p, depot: "d000", at: t}.
 out(p, t) :- scan{parcel: p, at: t}, here(p) @ t, t > #.""");

  /** Counts of distinct parcels by window. */
  public static final List<String> COUNTS =
      List.of(
          """
          .decl seen(p: symbol, k: number, w: time)
          seen(p, k, w) :- scan{parcel: p, at: t, weight: k}, w = bucket(t, #).
          out(cat(to_string(k), "/", to_string(n)), w) :- seen(_, k, w), n = count : { seen(_, k, w) }.""",
          """
          .decl seen(p: symbol, e: symbol, w: time)
          seen(p, e, w) :- move{parcel: p, next: e, at: t}, e != "gone", w = bucket(t, #).
          out(cat(e, to_string(n)), w) :- seen(_, e, w), n = count : { seen(_, e, w) }.""",
          """
          .decl seen(p: symbol, w: time)
          seen(p, w) :- scan{parcel: p, at: t, weight: k}, k != 1, w = bucket(t, #).
          out(to_string(n), w) :- seen(_, w), n = count : { seen(_, w) }.""",
          """
          .decl seen(p: symbol, w: time)
          seen(p, w) :- scan{parcel: p, at: t, weight: 1}, w = bucket(t, 4).
          out(to_string(n + #), w) :- tick(4, w), n = count : { seen(_, w) }.""");

  /** What one depot could decide alone, for plans that have the shards do it. */
  public static final List<String> LOCAL_JOINS =
      List.of(
          "out(cat(p, d), t) :- scan{parcel: p, depot: d, at: t, weight: 1}, !{ scan{parcel: p, depot: d, at: u, weight: k}, k != 1, t < u, u <= t + # }.",
          "out(cat(p, d), u) :- scan{parcel: p, depot: d, at: t}, scan{parcel: p, depot: d, at: u}, t < u, u <= t + #.",
          "out(p, w) :- scan{parcel: p, depot: \"d000\", at: t}, move{parcel: p, depot: \"d000\", at: u}, t < u, u <= t + #, w = bucket(t, 4).",
          "out(p, t) :- move{parcel: p, depot: \"d001\", at: t}, !{ scan{parcel: p, depot: \"d001\", at: u}, t - # <= u, u < t }.",
          """
          .decl left(p: symbol, d: symbol, w: time)
          left(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 4), !{ move{parcel: p, depot: d, at: u}, t < u, u <= t + # }.
          out(cat(d, to_string(n)), w) :- left(_, d, w), n = count : { left(_, d, w) }.""",
          """
          .decl seen(p: symbol, d: symbol, t: time, w: time)
          seen(p, d, t, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 2 + #).
          out(cat(p, d), w) :- seen(p, d, _, w), count : { seen(p, d, _, w) } >= 2.""");

  /** Counts of one depot's distinct parcels by window, for the same plans. */
  public static final List<String> LOCAL_COUNTS =
      List.of(
          """
          .decl seen(p: symbol, d: symbol, w: time)
          seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, #).
          out(cat(d, "/", to_string(n)), w) :- seen(_, d, w), n = count : { seen(_, d, w) }.""",
          """
          .decl seen(p: symbol, d: symbol, e: symbol, w: time)
          seen(p, d, e, w) :- move{parcel: p, depot: d, next: e, at: t}, e != "gone", w = bucket(t, #).
          out(cat(d, e, to_string(n)), w) :- seen(_, d, e, w), n = count : { seen(_, d, e, w) }.""",
          """
          .decl seen(p: symbol, w: time)
          seen(p, w) :- scan{parcel: p, depot: "d000", at: t}, w = bucket(t, #).
          out(to_string(n), w) :- seen(_, w), n = count : { seen(_, w) }.""",
          """
          .decl seen(p: symbol, d: symbol, w: time)
          seen(p, d, w) :- scan{parcel: p, depot: d, at: t, weight: 1}, w = bucket(t, #).
          .decl volume(d: symbol, w: time, n: number)
          volume(d, w, n) :- seen(_, d, w), n = count : { seen(_, d, w) }.
          out(d, w) :- volume(d, w, n), n = max m : { volume(_, w, m) }.""",
          """
          .decl seen(p: symbol, d: symbol, w: time)
          seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, #).
          out(cat(d, "/", to_string(n)), w) :- seen(_, d, w), n = count : { seen(_, "d001", w) }.""",
          """
          .decl seen(p: symbol, d: symbol, w: time)
          seen(p, d, w) :- scan{parcel: p, depot: d, at: t, weight: k}, 6 / k < t, p != "b", w = bucket(t, #).
          out(cat(d, "/", to_string(n)), w) :- seen(_, d, w), n = count : { seen(_, d, w) }.""",
          """
          .decl seen(p: symbol, d: symbol, k: number, w: time)
          seen(p, d, k, w) :- scan{parcel: p, depot: d, at: t, weight: k}, region(d, _), w = bucket(t, #).
          out(cat(d, to_string(k), "/", to_string(n)), w) :- seen(_, d, k, w), n = count : { seen(_, d, k, w) }.""");

  /** Recursions whose rows keep their key and the time of the first. */
  public static final List<String> LINEAGES =
      List.of(
          """
          .decl inside(p: symbol, c: symbol, f: time, l: time)
          inside(p, c, t, t) :- pack{item: p, container: c, at: t}.
          inside(p, o, t, u) :- inside(p, c, t, l), pack{item: c, container: o, at: u}, l <= u, u <= t + 12.
          out(p, t) :- move{parcel: p, at: t},
                       !{ inside(p, c, f, l), t <= f, scan{parcel: c, at: u}, l < u, u <= t + 12 + # }.""",
          """
          .decl inside(p: symbol, c: symbol, f: time, l: time)
          inside(p, c, t, t) :- pack{item: p, container: c, at: t}.
          inside(p, o, t, u) :- inside(p, c, t, l), pack{item: c, container: o, at: u}, l <= u, u <= t + 12.
          out(cat(p, c), l) :- move{parcel: p, at: t}, inside(p, c, f, l), t - 3 <= f, t <= f + #.""");

  /** Recursions that only the survivors of an earlier negation ask about. */
  public static final List<String> ON_DEMAND =
      List.of(
          """
          .decl inside(p: symbol, c: symbol, f: time, l: time)
          inside(p, c, t, t) :- pack{item: p, container: c, at: t}.
          inside(p, o, t, u) :- inside(p, c, t, l), pack{item: c, container: o, at: u}, l <= u, u <= t + 6.
          out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u, weight: 1}, t < u, u <= t + 8 + # },
                       !{ inside(p, c, f, l), t <= f, scan{parcel: c, at: u}, l < u, u <= t + 8 }.""",
          """
          .decl inside(p: symbol, c: symbol, f: time, l: time)
          inside(p, c, t, t) :- pack{item: p, container: c, at: t}.
          inside(p, o, t, u) :- inside(p, c, t, l), pack{item: c, container: o, at: u}, l <= u, u <= t + 12.
          out(p, t) :- move{parcel: p, at: t}, !{ move{parcel: p, at: u}, t < u, u <= t + # },
                       !{ inside(p, c, f, l), t - 9 <= f, scan{parcel: c, at: u}, l <= u, u <= t + 2 }.""");

  /** Recursions that start from a few facts, and so fetch their links from the shards. */
  public static final List<String> FETCHED_LINKS =
      List.of(
          """
          .decl around(c: symbol)
          around(c) :- pack{container: c, depot: "d000", at: t}, t >= #.
          around(o) :- around(c), pack{item: c, container: o}.
          out(c, t) :- around(c), scan{parcel: c, at: t}.""",
          """
          .decl aboard(p: symbol, t: time)
          aboard(p, t) :- scan{parcel: p, depot: "d001", at: t}.
          aboard(p, u) :- aboard(c, t), pack{item: p, container: c, at: u}, t - # <= u, u <= t + 2.
          out(p, t) :- aboard(p, t).""",
          """
          .decl inside(p: symbol, c: symbol, f: time, l: time)
          inside(p, p, t, t) :- move{parcel: p, depot: "d000", at: t}.
          inside(p, o, t, u) :- inside(p, c, t, l), pack{item: c, container: o, at: u}, l <= u, u <= t + 9.
          out(p, t) :- inside(p, p, t, t), !{ inside(_, c, f, l), c != p, t <= f, f < l, l <= t + 3 + # }.""");

  /** Streaming counts and recursions that never leave one parcel, and what may be built on them. */
  public static final List<String> KEYED =
      List.of(
          """
          .decl seen(p: symbol, t: time, w: time)
          seen(p, t, w) :- scan{parcel: p, at: t}, w = bucket(t, 3 + #).
          out(p, w) :- seen(p, _, w), count : { seen(p, _, w) } >= 2.""",
          """
          .decl seen(p: symbol, d: symbol, t: time, w: time)
          seen(p, d, t, w) :- scan{parcel: p, depot: d, at: t, weight: n}, n != 0, w = bucket(t, 9 + #).
          .decl often(p: symbol, w: time)
          often(p, w) :- seen(p, _, _, w), count : { seen(p, _, _, w) } >= 3.
          out(p, t) :- move{parcel: p, at: t}, often(p, w), t - 20 <= w, w <= t.""",
          """
          .decl chain(p: symbol, d: symbol, f: time, l: time)
          chain(p, d, t, t) :- scan{parcel: p, depot: d, at: t}.
          chain(p, e, f, u) :- chain(p, d, f, t), scan{parcel: p, depot: e, at: u}, d != e, t < u, u <= f + #.
          out(d, w) :- chain(_, d, f, u), f < u, w = bucket(u, 4).""",
          """
          .decl chain(p: symbol, f: time, l: time)
          chain(p, t, t) :- scan{parcel: p, at: t, weight: 1}.
          chain(p, f, u) :- chain(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 5, u <= f + 2 + #.
          .decl long(f: time, l: time)
          long(f, l) :- chain(_, f, l), f < l.
          out(to_string(n), w) :- long(_, l), w = bucket(l, 7), n = count : { long(_, m), w <= m, m < w + 7 }.""",
          """
          .decl chain(p: symbol, f: time, l: time)
          chain(p, t, t) :- scan{parcel: p, at: t}.
          chain(p, f, u) :- chain(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 4, u <= f + 9.
          .decl busy(p: symbol, l: time)
          busy(p, l) :- chain(p, f, l), f + 3 < l.
          out(p, t) :- move{parcel: p, at: t}, !{ busy(p, l), t <= l, l <= t + # }.""",
          """
          .decl reached(p: symbol, a: symbol, b: symbol)
          reached(p, a, b) :- move{parcel: p, depot: a, next: b}.
          reached(p, a, c) :- reached(p, a, b), reached(p, b, c).
          out(cat(p, cat(a, b)), #) :- reached(p, a, b).""");

  /** Recursions within one parcel that begin at a constant. The last has two beginnings. */
  public static final List<String> SEEDED =
      List.of(
          """
          .decl leg(p: symbol, e: symbol, t: time)
          leg(p, e, t) :- move{parcel: p, depot: "d000", next: e, at: t}.
          leg(p, e, u) :- leg(p, d, t), move{parcel: p, depot: d, next: e, at: u}, t < u, u <= t + 3 * #.
          out(e, bucket(t, 4)) :- leg(_, e, t).""",
          """
          .decl chain(p: symbol, l: time)
          chain(p, t) :- scan{parcel: p, depot: "d001", at: t}.
          chain(p, u) :- chain(p, t), scan{parcel: p, at: u}, t < u, u <= t + #.
          out(p, l) :- chain(p, l).""",
          """
          .decl chain(p: symbol, f: time, l: time)
          chain(p, t, t) :- scan{parcel: p, depot: "d000", at: t}.
          chain(p, f, u) :- chain(p, f, t), scan{parcel: p, at: u}, t < u, u <= f + #.
          .decl other(p: symbol, f: time, l: time)
          other(p, t, t) :- scan{parcel: p, depot: "d001", at: t}.
          other(p, f, u) :- other(p, f, t), scan{parcel: p, at: u}, t < u, u <= f + 2.
          out(p, 100 * f + l) :- chain(p, f, l).
          out(p, 100 * f + l) :- other(p, f, l).""");

  /** States whose deletes read them. Their numbers are hours: see {@link #inHours}. */
  public static final List<String> LATEST_VALUES =
      List.of(
          """
          .state latest(parcel: symbol, weight: number)
          +latest(p, n) @ t :- scan{parcel: p, at: t, weight: n}, n != 0.
          -latest(p, n) @ t :- scan{parcel: p, at: t, weight: m}, latest(p, n) @ t, n != m.
          out(cat(p, to_string(n)), t) :- scan{parcel: p, at: t}, latest(p, n) @ t - # * 1h + 1h.""",
          """
          .state bound(parcel: symbol, next: symbol)
          +bound(p, d) @ t :- move{parcel: p, next: d, at: t}.
          -bound(p, d) @ t :- scan{parcel: p, at: t, weight: 1}, bound(p, d) @ t.
          out(p, t) :- pack{item: p, at: t}, bound(p, "d001") @ t.
          out(cat(p, d), t) :- pack{container: p, at: t}, bound(p, d) @ t + # * 1h.""");

  /** Such states where few facts read them, so that the store's plan keeps none. */
  public static final List<String> SEARCHED_STATES =
      List.of(
          """
          .state latest(parcel: symbol, weight: number)
          +latest(p, n) @ t :- scan{parcel: p, at: t, weight: n}, n != 0.
          -latest(p, n) @ t :- scan{parcel: p, at: t, weight: m}, latest(p, n) @ t, n != m.
          out(cat(p, to_string(n)), t) :- scan{parcel: p, depot: "d000", at: t}, t >= #, latest(p, n) @ t.""",
          """
          .state bound(parcel: symbol, next: symbol)
          +bound(p, d) @ t :- move{parcel: p, next: d, at: t}.
          -bound(p, d) @ t :- scan{parcel: p, at: t, weight: 1}, bound(p, d) @ t.
          out(cat(p, d), t) :- pack{item: p, container: "a", at: t}, bound(p, d) @ t + #.""");

  /** Percentiles of most facts, for which the shards count each value. */
  public static final List<String> PERCENTILES =
      List.of(
          """
          .decl load(p: symbol, d: symbol, w: time, k: number)
          load(p, d, bucket(t, 8), k / #) :- scan{parcel: p, depot: d, at: t, weight: k}.
          out(cat(d, to_string(n)), w) :- load(_, d, w, _), n = median k : { load(_, d, w, k) }.""",
          """
          .decl load(p: symbol, t: time, w: time, k: number)
          load(p, t, bucket(t, 16), k) :- scan{parcel: p, at: t, weight: k}.
          out(to_string(100 * n + m), w) :- load(_, _, w, _), m = sum k : { load(_, _, w, k) },
                                            n = percentile(80) k * k - # * k : { load(_, _, w, k) }.""");

  /** Aggregates of what joins and negations derive, by groups that lie on other shards. */
  public static final List<String> SHARES =
      List.of(
          """
          .decl lost(p: symbol, w: time)
          lost(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 8), !{ scan{parcel: p, at: u}, t < u, u <= t + # }.
          out(to_string(n), w) :- lost(_, w), n = count : { lost(_, w) }.""",
          """
          .decl lost(p: symbol, d: symbol, w: time, k: number)
          lost(p, d, w, k) :- scan{parcel: p, depot: d, at: t, weight: k}, w = bucket(t, 6),
                              !{ move{parcel: p, at: u}, t < u, u <= t + # }.
          out(cat(d, to_string(n)), w) :- lost(_, d, w, _), w > 3, n = sum k + 1 : { lost(_, d, w, k) }.""",
          """
          .decl leg(p: symbol, d: symbol, e: symbol, w: time, k: number)
          leg(p, d, e, bucket(u, 10), u - t) :- move{parcel: p, depot: d, next: e, at: t}, scan{parcel: p, at: u},
                                                t < u, u <= t + 3 + #.
          out(cat(d, e, to_string(n)), w) :- leg(_, d, e, w, _), n = max k : { leg(_, d, e, w, k) }.""",
          """
          .decl leg(p: symbol, e: symbol, w: time)
          leg(p, e, bucket(u, 10)) :- move{parcel: p, next: e, at: t}, scan{parcel: p, depot: e, at: u},
                                      t < u, u <= t + 9 + #.
          out(cat(e, to_string(n)), w) :- leg(_, e, w), n = count : { leg(_, e, w) }.""",
          """
          .decl leg(d: symbol, e: symbol, w: time)
          leg(d, e, bucket(u, 10)) :- move{parcel: p, depot: d, next: e, at: t}, scan{parcel: p, at: u},
                                      t < u, u <= t + 9 + #.
          out(cat(e, to_string(n)), w) :- leg(_, e, w), n = count : { leg(_, e, w) }.""");

  /** Tables that an engine compacts for itself, beside others that it searches in place. */
  public static final List<String> COMPACTED =
      List.of(
          """
          .state latest(parcel: symbol, weight: number)
          +latest(p, n) @ t :- scan{parcel: p, at: t, weight: n}, n != 0.
          -latest(p, n) @ t :- scan{parcel: p, at: t, weight: m}, latest(p, n) @ t, n != m.
          out(cat(p, to_string(n)), t) :- move{parcel: p, at: t}, latest(p, n) @ t - #.""",
          """
          .state held(parcel: symbol)
          +held(p) @ t :- move{parcel: p, at: t}.
          -held(p) @ t :- pack{item: p, at: t}.
          out(p, t) :- scan{parcel: p, at: t}, held(p) @ t, !{ scan{parcel: p, at: u}, t < u, u <= t + # }.""",
          "out(p, t) :- scan{parcel: p, at: t}, !{ move{parcel: p, at: v}, v < t, scan{parcel: p, at: u}, t < u, u <= t + # }.",
          "out(p, u) :- move{parcel: p, at: t}, u = max v : { scan{parcel: p, at: v}, v < t - # }.");

  private static final Map<String, Integer> CLOCK_COLUMNS = Map.of("scan", 2, "move", 3, "pack", 0);

  private static final int DUE_COLUMN = 3;

  private Variants() {}

  /** The same case with three hours for each unit of its clocks, so that it lasts for days. */
  public static Case inHours(Case subject) {
    long unit = 3 * 3_600_000L;
    var history = new ArrayList<Event>();
    for (Event event : subject.history()) {
      if (event instanceof Fact(String stream, String depot, long clock, List<Object> values)) {
        var stretched = new ArrayList<>(values);
        stretched.set(CLOCK_COLUMNS.getOrDefault(stream, 0), clock * unit);
        if (stream.equals("scan")) {
          stretched.set(DUE_COLUMN, (Long) values.get(DUE_COLUMN) * unit);
        }
        history.add(new Fact(stream, depot, clock * unit, stretched));
      } else if (event instanceof Event.Close(String stream, String depot, long through)) {
        history.add(
            through == Event.FOR_EVER ? event : new Event.Close(stream, depot, through * unit));
      }
    }
    return subject.withHistory(history);
  }

  /** The same case, in which every third scan comes once more with another signer. */
  public static Case withPrivateTwins(Case subject) {
    var history = new ArrayList<Event>();
    for (Event event : subject.history()) {
      // A retry may come after its close, where a new fact may not.
      boolean isNew = !history.contains(event);
      history.add(event);
      if (isNew
          && history.size() % 3 == 0
          && event instanceof Fact fact
          && fact.stream().equals("scan")) {
        var values = new ArrayList<>(fact.values());
        values.set(values.size() - 1, values.getLast() + "'s deputy");
        history.add(new Fact(fact.stream(), fact.depot(), fact.clock(), values));
      }
    }
    return subject.withHistory(history);
  }

  /** A program of that shape, with a length of time up to this. */
  public static String member(String shape, int longest, RandomGenerator random) {
    return ".decl out(p: symbol, t: time)\n.output out\n"
        + shape.replace("#", String.valueOf(1 + random.nextInt(longest)));
  }
}
