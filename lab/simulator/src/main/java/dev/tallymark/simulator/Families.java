package dev.tallymark.simulator;

import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Programs that share extracts. A run draws a few shapes and constants, and each member is one of
 * those with a {@code since} and a time bound of its own.
 */
final class Families {
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";

  /** P is a parcel, D a depot, R a region, N a weight and T a time bound. */
  private static final List<String> SHAPES =
      List.of(
          "out(p, t) :- scan{parcel: p, at: t, weight: $N}, !{ scan{parcel: p, at: u}, t < u, u <= t + $T }.",
          "out(p, t) :- scan{parcel: p, at: t, depot: d}, region(d, $R), !{ move{parcel: p, at: u}, t < u, u <= t + $T }.",
          "out(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 1000000h).",
          "out(e, w) :- move{next: e, at: t}, w = bucket(t, 8).",
          "out(p, t) :- move{parcel: p, next: e, at: t}, region(e, $R).",
          "out(p, t) :- move{parcel: p, depot: d, at: t}, !region(d, $R).",
          "out(p, t) :- scan{parcel: p, at: t, weight: n}, quota(p, n).\nout(c, t) :- pack{item: $P, container: c, at: t}.",
          ".decl watched(p: symbol) watched($P). watched(\"b\").\nout(d, t) :- watched(p), scan{parcel: p, depot: d, at: t}.",
          // Too heavy to share, for some facts.
          "out(p, t) :- scan{parcel: p, at: t, weight: n}, x = range(0, 300 * n), x % 1000 = 300 * n - 1.",
          // These keep state at the depots.
          "out(p, t) :- scan{parcel: p, depot: $D, at: t}, !{ move{parcel: p, depot: $D, at: u}, t < u, u <= t + $T }.",
          "out(d, t) :- scan{parcel: $P, depot: d, at: t}, !{ out(d, s), t - $T <= s, s < t }.",
          """
          .decl seen(p: symbol, d: symbol, w: time) .decl load(d: symbol, w: time, n: number) .output load
          seen(p, d, w) :- scan{parcel: p, depot: d, at: t, weight: n}, n != $N, w = bucket(t, 4).
          load(d, w, n) :- seen(_, d, w), n = count : { seen(_, d, w) }.
          out(p, t) :- move{parcel: p, at: t}.""");

  private final Dice dice;
  private final Workload workload;
  private final List<String> drawn = new ArrayList<>();

  Families(Dice dice, Workload workload) {
    this.dice = dice;
    this.workload = workload;
    for (int left = dice.between(1, 2); left > 0; left--) {
      String shape = dice.among(SHAPES);
      IntStream.range(0, dice.between(1, 2)).forEach(_ -> drawn.add(withConstants(shape)));
    }
  }

  Change.AddProgram member(String name) {
    String text = OUT + dice.among(drawn).replace("$T", Integer.toString(dice.between(1, 6)));
    long since = workload.eventTime(dice.percent(40) ? 0 : dice.between(1, 12));
    return new Change.AddProgram(name, workload.perhapsLate(text, dice), since, true);
  }

  private String withConstants(String shape) {
    return shape
        .replace("$P", quoted("a", "b", "c"))
        .replace("$D", quoted("d000", "d001"))
        .replace("$R", quoted("north", "south"))
        .replace("$N", Integer.toString(dice.between(-1, 3)));
  }

  private String quoted(String... values) {
    return '"' + dice.among(List.of(values)) + '"';
  }
}
