package dev.tallymark.oracle;

import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * A random program that is put together from parts whose need is known beforehand. Its output has
 * every outer variable, so that a row determines its need.
 */
final class KnownNeed {
  /** The outer variables, which are also the output's columns. */
  private record Outer(String d, String n, String r, long t, long x, Case subject) {
    Depots region(String name) {
      return Depots.named(
          subject.statics().getOrDefault("region", List.of()).stream()
              .filter(row -> row.get(1).equals(name))
              .map(row -> (String) row.getFirst())
              .toList());
    }
  }

  private record Owner(String term, String subgoals, Function<Outer, Depots> depots) {}

  private record Bound(String comparison, ToLongFunction<Outer> latest) {}

  /** One stream beneath a relation; {@code clock} maps a bound on its last column. */
  private record Beneath(String stream, boolean keepsOwner, LongUnaryOperator clock) {}

  private static final String CANDIDATES =
      "scan{parcel: p, depot: d, at: t, due: x}, move{parcel: p, next: n}, region(_, r)";

  private final RandomGenerator random;
  private final StringBuilder rules = new StringBuilder();
  private final List<String> points = new ArrayList<>();
  private final List<BiFunction<Outer, Schema, Need.Part>> parts = new ArrayList<>();
  private int relations;

  KnownNeed(long seed) {
    random = new SplittableRandom(seed);
    for (int i = random.nextInt(2); i >= 0; i--) {
      point("u" + i, "o" + i);
    }
  }

  String program() {
    return rules
        + ".decl out(d: symbol, n: symbol, r: symbol, t: time, x: time)\n.output out\n"
        + "out(d, n, r, t, x) :- %s, %s.\n".formatted(CANDIDATES, String.join(", ", points));
  }

  Need of(List<Object> row, Case subject, Schema schema) {
    var outer =
        new Outer(
            (String) row.get(0),
            (String) row.get(1),
            (String) row.get(2),
            (Long) row.get(3),
            (Long) row.get(4),
            subject);
    return Need.of(parts.stream().map(part -> part.apply(outer, schema)).toList());
  }

  private void point(String time, String depot) {
    var beneath = new ArrayList<Beneath>();
    String relation = source(beneath);
    Owner owner = owner(depot);
    if (owner.subgoals().isEmpty() && random.nextInt(5) == 0) {
      stateRead(relation, owner, beneath);
      return;
    }
    Bound bound = bound(time);
    String body =
        "{ %s%s(p, %s, %s), %s }"
            .formatted(owner.subgoals(), relation, owner.term(), time, bound.comparison());
    switch (random.nextInt(6)) {
      case 0 -> points.add("count : " + body + " < 3");
      case 1 -> points.add("count : " + body + " != 1");
      case 2 -> points.add("min " + time + " : " + body + " > 1");
      case 3 -> {
        // A threshold streams, unless there are points beneath it.
        if (beneath.size() == 1) {
          points.add(
              random.nextBoolean()
                  ? "count : " + body + " >= 1"
                  : "max " + time + " : " + body + " > 1");
          return;
        }
        points.add("!" + body);
      }
      default -> points.add("!" + body);
    }
    expect(beneath, owner, bound.latest());
  }

  private void stateRead(String inserts, Owner owner, List<Beneath> beneath) {
    String deletes = relation(0, beneath);
    String state = "state" + relations++;
    rules.append(".state %s(p: symbol, d: symbol)\n".formatted(state));
    rules.append("+%s(p, d) @ t :- %s(p, d, t).\n".formatted(state, inserts));
    rules.append("-%s(p, d) @ t :- %s(p, d, t).\n".formatted(state, deletes));
    // A positive read would itself bind the depot, and need only that one.
    boolean negated = owner.term().equals("_") || random.nextBoolean();
    points.add("%s%s(p, %s) @ t".formatted(negated ? "!" : "", state, owner.term()));
    expect(beneath, owner, outer -> outer.t() - 1);
  }

  private void expect(List<Beneath> beneath, Owner owner, ToLongFunction<Outer> latest) {
    for (Beneath atom : beneath) {
      parts.add(
          (outer, schema) -> {
            Depots depots = atom.keepsOwner() ? owner.depots().apply(outer) : Depots.ALL;
            long through = atom.clock().applyAsLong(latest.applyAsLong(outer));
            return new Need.Part(schema.streamNumber(atom.stream()), through, depots);
          });
    }
  }

  // Only the last rule takes a bucket: bounds above it could be rounded down, and be less still.
  private String source(List<Beneath> beneath) {
    if (random.nextInt(4) > 0) {
      return relation(random.nextInt(4), beneath);
    }
    var below = new ArrayList<Beneath>();
    String lower = relation(random.nextInt(3), below);
    int k = 2 + random.nextInt(3);
    through(below, true, time -> floor(time, k) + k - 1, beneath);
    return define("H(p, d, w) :- L(p, d, t), w = bucket(t, %dms).".formatted(k), lower);
  }

  /** Defines a relation of a parcel, a depot and a time, this many rules above a stream. */
  private String relation(int depth, List<Beneath> beneath) {
    if (depth == 0) {
      String stream = List.of("scan", "move", "scan_late").get(random.nextInt(3));
      String clock = stream.endsWith("late") ? "recorded" : "at";
      beneath.add(new Beneath(stream, true, time -> time));
      return define("H(p, d, t) :- %s{parcel: p, depot: d, %s: t}.".formatted(stream, clock), "");
    }
    var below = new ArrayList<Beneath>();
    String lower = relation(depth - 1, below);
    int k = 2 + random.nextInt(3);
    switch (random.nextInt(6)) {
      case 0 -> {
        through(below, true, time -> time - k, beneath);
        return define("H(p, d, t + %d) :- L(p, d, t).".formatted(k), lower);
      }
      case 2 -> {
        through(below, true, time -> time, beneath);
        beneath.add(new Beneath("pack", false, time -> time + k));
        return define(
            "H(p, d, t) :- L(p, d, t), !{ pack{item: p, at: u}, t < u, u <= t + %d }.".formatted(k),
            lower);
      }
      case 3 -> {
        through(below, true, time -> time, beneath);
        beneath.add(new Beneath("pack", true, time -> time + k - 1));
        return define(
            "H(p, d, t) :- L(p, d, t).\n"
                + "H(c, d, t) :- H(p, d, t), pack(u, p, c, d), u < t + %d.".formatted(k),
            lower);
      }
      case 4 -> {
        through(below, false, time -> time, beneath);
        beneath.add(new Beneath("move", false, time -> time));
        return define(
            "H(p, d, t) :- L(p, d, t).\nH(p, n, t) :- H(p, d, u), move(p, d, n, t), u <= t.",
            lower);
      }
      case 1 -> {
        through(below, true, time -> time, beneath);
        return defineTemporal(lower, k, beneath);
      }
      default -> {
        through(below, true, time -> time, beneath);
        return define(
            "H(p, d, t) :- L(p, d, t) ; N(p, d, t).".replace("N", relation(0, beneath)), lower);
      }
    }
  }

  // Its own point asks nothing new, but is listed so that no threshold is put above it.
  private String defineTemporal(String lower, int k, List<Beneath> beneath) {
    beneath.add(beneath.getLast());
    return define(
        "H(p, d, t) :- L(p, d, t), !{ H(_, d, s), t - %d <= s, s < t }.".formatted(k), lower);
  }

  private static void through(
      List<Beneath> below, boolean keepsOwner, LongUnaryOperator clock, List<Beneath> beneath) {
    for (Beneath atom : below) {
      beneath.add(
          new Beneath(atom.stream(), atom.keepsOwner() && keepsOwner, atom.clock().compose(clock)));
    }
  }

  private String define(String text, String lower) {
    String name = "rel" + relations++;
    rules.append(".decl %s(p: symbol, d: symbol, t: time)\n".formatted(name));
    rules.append(text.replace("H", name).replace("L", lower)).append('\n');
    return name;
  }

  private Owner owner(String local) {
    return switch (random.nextInt(7)) {
      case 0 -> new Owner("d", "", outer -> one(outer.d()));
      case 1 -> new Owner("n", "", outer -> one(outer.n()));
      case 2 -> new Owner("\"d001\"", "", _ -> one("d001"));
      case 3 -> new Owner("\"nowhere\"", "", _ -> Depots.ALL);
      case 4 -> new Owner(local, "region(" + local + ", r), ", outer -> outer.region(outer.r()));
      case 5 -> new Owner(local, "region(" + local + ", \"north\"), ", o -> o.region("north"));
      default -> new Owner("_", "", _ -> Depots.ALL);
    };
  }

  private Bound bound(String u) {
    int k = 2 + random.nextInt(3);
    Bound bound =
        switch (random.nextInt(10)) {
          case 0 -> new Bound("U <= t + K", o -> o.t() + k);
          case 1 -> new Bound("U < t", o -> o.t() - 1);
          case 2 -> new Bound("U = t - K", o -> o.t() - k);
          case 3 -> new Bound("x + K > U, t < U", o -> o.x() + k - 1);
          case 4 -> new Bound("U + K <= x", o -> o.x() - k);
          case 5 -> new Bound("bucket(U, K) = bucket(t, K)", o -> floor(o.t(), k) + k - 1);
          case 6 -> new Bound("bucket(U, K) < t", o -> floor(o.t() - 1, k) + k - 1);
          case 7 -> new Bound("U <= bucket(x, K)", o -> floor(o.x(), k));
          case 8 -> new Bound("U <= 9", _ -> 9);
          default -> new Bound("U <= t + K, U < x", o -> Math.min(o.t() + k, o.x() - 1));
        };
    return new Bound(bound.comparison().replace("U", u).replace("K", k + "ms"), bound.latest());
  }

  private static Depots one(String depot) {
    return Depots.named(List.of(depot));
  }

  private static long floor(long time, long width) {
    return time - Math.floorMod(time, width);
  }
}
