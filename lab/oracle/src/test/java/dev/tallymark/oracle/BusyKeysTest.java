package dev.tallymark.oracle;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.oracle.random.RandomCases;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Rules that would pair the rows of a key, on histories in which one parcel has nearly all. */
class BusyKeysTest {
  private static final Pattern HOLE = Pattern.compile("\\$[A-Z]");

  /** A is a row at t, B a member at u, L and U bound u by t, and N is a small number. */
  private static final List<String> MINIMA =
      List.of(
          "o(t, m) :- $A, m = min u : { $B, $L, $U }.",
          "o(t, m) :- $A, m = min u : { $B, t < u, $U }.",
          "o(t, m) :- $A, m = min u : { $B, t <= u, u < t + 120 }.",
          "o(x, m - t) :- $A, m = min u : { move{at: u}, u >= t, $U }, m - t < $N.",
          "o(t, m) :- $A, m = min u : { $B, $L }.",
          "o(t, t + g) :- $A, scan{parcel: p, at: m}, t < m, g = m - t, !{ $B, $L, u - t < g }.",
          "o(t, m) :- $A, m = min bucket(u, $N) : { $B, $L, $U }.",
          "o(t, m) :- $A, m = min u : { $B, $L, $U }, m - t > $N.",
          "o(t, m) :- $A, m = min u : { $B, $L, $U, u % 3 != t % 3 }.",
          "o(k, m) :- $A, m = min u : { $B, $L, u < t + 30 }, k = min u : { $B, $L, u < t + 20 }.",
          "o(w, m) :- $A, w = bucket(t, 90), m = min u : { $B, bucket(u, 90) = w }.",
          "o(t, m) :- $A, scan{parcel: p, at: m}, t < m, !{ $B, $L, u < m }.",
          "o(t, m) :- $A, scan{parcel: p, at: m}, t < m, !{ $B, $L, u <= t + $N, u < m }.",
          "o(t, m) :- $A, scan{parcel: p, at: m}, t < m, !{ $B, m - $N < u, u < m }.",
          "o(t, m) :- $A, scan{parcel: p, at: m}, t < m, !{ $B, x < u, u - x < m - x, u < m }.");

  private static final List<String> COUNTS =
      List.of(
          "o(t, t) :- $A, count : { $B, t - 12 < u, u <= t } >= $N.",
          "o(t, x) :- $A, count : { $B, $L, u < t + 9 } > x - t + $N, !{ $B, u = t + 1 }.",
          "o(t, t) :- $A, count : { $B, t - 90 < u, u <= t } > 32, !quota(\"z\", _).",
          "o(t, t) :- $A, count distinct u : { $B, $L, u < t + 9 } >= $N.",
          "o(t, t) :- $A, count : { $B, $P, u <= t } >= $N, !{ $B, u = t + 1 }.",
          "o(t, t) :- $A, count : { $B, $P } >= $N.",
          "o(t, x) :- $A, count : { $B, $P } > $N, !{ $B, u = t + 1 }.",
          "o(t, t + n) :- $A, n = count : { $B, $P }.");

  /** Each asks only whether there is a row at u, or keeps the witnesses of a window. */
  private static final List<String> MATCHES =
      List.of(
          "o(t, x) :- $A, $B, $L, $U.",
          "o(t, t) :- $A, $B, t < u, u - t < 90, $G.",
          "o(u, u) :- $A, $B, $L, $U.",
          "o(t, x) :- $A, $B, $U.",
          "o(t, x) :- $A, $B, t - u > 7, t - u < 80, $G.",
          "o(t, x) :- $A, $B, $L, $U, u % 3 != t % 3.",
          "o(t, x) :- $A, $B, t < u, u < 2 * bucket(t, 50) - t + 99.",
          "o(t, x) :- $A, $B, $L, $U, $G.",
          ".decl b(p: symbol, u: time) b(p, y) :- scan{parcel: p, at: v, due: y}, v <= y, y <= v + 40."
              + " o(t, x) :- $A, b(p, u), $L, $U.",
          ".decl b(p: symbol, u: time) b(p, v) :- move{parcel: p, at: v}, !{ scan{parcel: p, at: v} }."
              + " o(t, t) :- $A, b(p, u), t < u, $U.",
          "o(t, x) :- $A, !{ $B, $L, $U, u % 23 = 0 }.",
          "o(t, x) :- $A, !{ $B, $L, $U, !{ scan{parcel: p, at: v}, u - 5 <= v, v <= u + $N } }.",
          "o(t, x) :- $A, !{ scan{parcel: p, at: u, due: y}, y > u + 9, t - 90 < u, u < t }.",
          "o(w, n) :- $A, w = hop(t, 60ms, 20ms), n = top($N) u : { $B, w <= u, u < w + 60 }.",
          "o(w + n, y) :- $A, w = hop(t, 60ms, 20ms), n = max u % 7 : { scan{depot: d, at: u, due: y}, w <= u, u < w + 60 }.");

  @Test
  void aVariableOfTheTargetIsAWitnessToo() {
    judge(
        List.of(
            "o(w + n, u) :- $A, w = hop(t, 60ms, 20ms), n = max u % 7 : { $B, w <= u, u < w + 60 }.",
            "o(t, u) :- $A, _ = min u : { $B, $L, $U }."));
  }

  @Test
  void matches() {
    judge(MATCHES);
  }

  @Test
  void minima() {
    judge(MINIMA);
  }

  @Test
  void counts() {
    judge(COUNTS);
  }

  private static void judge(List<String> shapes) {
    Campaign.run(
        3 * shapes.size(),
        seed -> busy(shapes.get(Math.floorMod(seed, shapes.size())), seed),
        BusyKeysTest::layout);
  }

  private static Layout layout(long seed) {
    var random = new SplittableRandom(~seed);
    int shards = random.nextInt(3);
    return shards == 0
        ? new Layout.OneProcess()
        : new Layout.Fleet(shards, LocalWork.values()[random.nextInt(3)]);
  }

  private static Case busy(String shape, long seed) {
    var random = new SplittableRandom(seed);
    String rule = HOLE.matcher(shape).replaceAll(hole -> fill(hole.group(), random));
    Case usual = RandomCases.lengthyAround(".decl o(a: time, b: time) .output o\n" + rule, seed);
    return usual.withHistory(
        usual.history().stream()
            .map(event -> event instanceof Fact fact ? relabelled(fact) : event)
            .toList());
  }

  private static Fact relabelled(Fact fact) {
    var values = new ArrayList<>(fact.values());
    values.set(0, fact.clock() % 11 == 0 ? "b" : "a");
    return new Fact(fact.stream(), fact.depot(), fact.clock(), List.copyOf(values));
  }

  private static String fill(String hole, RandomGenerator random) {
    List<String> choices =
        switch (hole) {
          case "$A" ->
              List.of(
                  "scan{parcel: p, depot: d, at: t, due: x}",
                  "scan{parcel: p, depot: d, at: t, due: x}, x > t");
          case "$B" ->
              List.of(
                  "scan{parcel: p, at: u}",
                  "scan{parcel: p, at: u, due: y}, y > u + 1",
                  "scan{depot: d, at: u}",
                  "move{parcel: p, at: u}",
                  "move{next: d, at: u}");
          case "$L" -> List.of("t < u", "u >= t", "t + 3 < u", "t - 5 <= u", "x < u");
          case "$U" -> List.of("u <= t + 70", "u - t < 90", "t + 50 > u", "u <= x + 60");
          case "$P" ->
              List.of(
                  "bucket(u, 10) = bucket(t, 10)",
                  "bucket(u, 10) = bucket(x, 10) - 10",
                  "u / 9 = t / 9",
                  "bucket(t, 4) <= u, u < bucket(t, 8) + 16");
          case "$G" -> List.of("!{ move{parcel: p, at: v}, t < v, v <= t + 2 }");
          default -> List.of("2", "3", "7");
        };
    return choices.get(random.nextInt(choices.size()));
  }
}
