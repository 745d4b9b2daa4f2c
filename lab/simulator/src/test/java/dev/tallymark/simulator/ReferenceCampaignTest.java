package dev.tallymark.simulator;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Readers of references, on random histories and under random faults, against the oracle. Answers
 * are never withdrawn, so one that came too soon is still there when later rows have refuted it.
 */
class ReferenceCampaignTest {
  static final String MISSING =
      """
      .decl missing(p: symbol, t: time)
      missing(p, t) :- scan{parcel: p, at: t, status: s}, s != "delivered",
                       !{ scan{parcel: p, at: u}, t < u, u <= t + 2s }.
      """;

  /** The columns of the one output, and its rules. */
  static final List<String> SHAPES =
      List.of(
          program(
              "p: symbol, k: symbol",
              "o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t."),
          program(
              "p: symbol, k: symbol",
              MISSING
                  + "o(p, k) :- missing(p, t), booked{parcel: p, customer: c}, account{customer: c, tier: k} @ t."),
          program(
              "p: symbol, k: symbol",
              MISSING
                  + "o(p, k) :- missing(p, t), booked{parcel: p, customer: c, at: b}, b <= t, b > t - 5s, account{customer: c, tier: k} @ t + 2s, !cancelled{parcel: p} @ t + 2s."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- booked{parcel: p, customer: c, at: t}, !account{customer: c} @ t."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- booked{parcel: p, customer: c, at: t}, !account{customer: c, tier: \"gold\"} @ t - 1s."),
          program(
              "p: symbol, t: time, a: time",
              "o(p, t, a) :- scan{parcel: p, at: t}, cancelled(p, a) @ t."),
          program(
              "p: symbol, r: symbol",
              "o(p, r) :- scan{parcel: p, depot: d, at: t}, holiday{depot: d, day: t / 4000, reason: r} @ t."),
          program(
              "p: symbol, t: time, x: number",
              "o(p, t, x) :- booked{parcel: p, customer: c, at: t}, account{customer: c, zone: b} @ t, rate{zone: b, cents: x} @ t."),
          program(
              "p: symbol, k: symbol, l: symbol",
              "o(p, k, l) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t, account{customer: c, tier: l} @ t + 3s, k != l."),
          program(
              "w: time, n: number",
              "o(w, n) :- tick(2s, w), n = count : { account{tier: \"gold\"} @ w + 1 }."),
          program(
              "w: time, c: symbol, k: symbol",
              "o(w, c, k) :- tick(3s, w), account{customer: c, tier: k} @ w + 1."),
          program("c: symbol, b: number", "o(c, b) :- account{customer: c, zone: b} @ 9000."),
          program("k: symbol", "o(k) :- account{customer: \"c1\", tier: k} @ 11000."),
          program("t: time", "o(t) :- scan{at: t}, cancelled{parcel: \"p1\"} @ t."),
          program(
              "w: time, n: number",
              "o(w, n) :- tick(2s, w), n = count : { booked{parcel: p, customer: c, at: t}, w <= t, t < w + 2s, account{customer: c, tier: \"gold\"} @ t }."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2s, !cancelled{parcel: p} @ u }."),
          program(
              "p: symbol, t: time",
              ".state vip(c: symbol)\n+vip(c) @ t :- booked{customer: c, at: t}, account{customer: c, tier: \"gold\"} @ t.\n-vip(c) @ t :- booked{customer: c, at: t}, !account{customer: c} @ t.\no(p, t) :- booked{parcel: p, customer: c, at: t}, vip(c) @ t."),
          program(
              "b: number, t: time",
              "o(b, t) :- booked{customer: c, at: t}, account{customer: c, zone: b} @ t.\no(x % 4, t) :- o(b, t), rate{zone: b, cents: x} @ t."),
          program(
              "w: time, n: number",
              "o(w, n) :- tick(2s, w), n = count : { booked{parcel: p, customer: c, at: t}, w <= t, t < w + 2s, !account{customer: c} @ t }."),
          program(
              "w: time, k: symbol, n: number",
              "o(w, k, n) :- tick(4s, w), (k = \"gold\"; k = \"basic\"), n = sum x : { booked{parcel: p, depot: _d, customer: c, at: t}, w <= t, t < w + 4s, account{customer: c, tier: k, zone: z} @ t, rate{zone: z, cents: x} @ t }."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- scan{parcel: p, at: t}, !{ booked{parcel: p, customer: c, at: b}, b <= t, b > t - 3s, account{customer: c} @ b }."),
          program(
              "p: symbol",
              "o(p) :- booked{parcel: p, at: t}, count : { scan{parcel: p, depot: d, at: u}, u > t, u < t + 4s, holiday{depot: d, day: 1} @ u } >= 2."),
          program("p: symbol, t: time", MISSING + "o(p, t) :- missing(p, t)."),
          program(
              "w: time, k: symbol, n: number",
              "o(w, k, n) :- tick(4s, w), (k = \"gold\"; k = \"basic\"), n = count : { account{tier: k} @ w + 1 }."),
          program(
              "p: symbol, d: symbol, r: symbol",
              "o(p, d, r) :- booked{parcel: p, at: t}, holiday{depot: d, reason: r} @ t."),
          program(
              "w: time, c: symbol",
              "o(w, c) :- tick(3s, w), account{customer: c, tier: \"gold\"} @ w + 1, !account{customer: c, tier: \"gold\"} @ w + 2s."),
          program(
              "p: symbol, z: number",
              "o(p, z) :- scan{parcel: p, status: s, at: t}, account{tier: s, zone: z} @ t."),
          program(
              "p: symbol, k: symbol",
              "o(p, k) :- scan{parcel: p, at: t}, account{customer: \"c1\", tier: k} @ t."),
          program(
              "p: symbol, t: time",
              "o(p, t) :- scan{parcel: p, at: t, status: s}, !account{tier: s} @ t."),
          program(
              "p: symbol, t: time, n: number",
              "o(p, t, n) :- scan{parcel: p, at: t, status: s}, n = count : { account{tier: s} @ t }."),
          program(
              "p: symbol, r: symbol",
              "o(p, r) :- scan{parcel: p, at: t}, holiday{day: 1, depot: \"d000\", reason: r} @ t."),
          program(
              "p: symbol, x: number",
              "o(p, x) :- scan{parcel: p, at: t}, rate{zone: 1, cents: x} @ t."),
          program(
              "p: symbol, c: symbol",
              "o(p, c) :- booked{parcel: p, customer: e, at: t}, account{customer: e, zone: z} @ t, account{customer: c, zone: z} @ t."),
          program(
              "p: symbol, c: symbol",
              "o(p, c) :- scan{parcel: p, at: t}, account{customer: c, at: t} @ t + 1."),
          program(
              "p: symbol, z: number",
              MISSING
                  + "o(p, z) :- missing(p, t), scan{parcel: p, status: s}, account{tier: s, zone: z} @ t."),
          program(
              "p: symbol, w: time",
              ".decl vip(p: symbol)\nvip(\"p1\"). vip(\"p2\").\no(p, w) :- tick(2s, w), vip(p), cancelled{parcel: p} @ w + 1."),
          program(
              "p: symbol, w: time, a: time",
              "o(p, w, a) :- tick(2s, w), cancelled(p, a) @ w + 1, !contains(\"1\", p)."),
          program("t: time", "o(t) :- scan{at: t}, !cancelled{parcel: \"p1\"} @ t."));

  static String program(String columns, String rules) {
    return ".decl o(" + columns + ")\n.output o\n" + rules + "\n";
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("references.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReaderGivesTheModel(long seed) {
    new ReferencePlay(seed).run();
  }

  static IntStream shapes() {
    return IntStream.range(0, SHAPES.size());
  }

  /** The new text means the same, so the versions together must give the model. */
  @ParameterizedTest
  @MethodSource("shapes")
  void soDoesOneThatIsReplaced(int shape) {
    new ReferencePlay(shape + Long.getLong("references.seeds", 0))
        .replacing(SHAPES.get(shape), OptionalLong.empty());
  }
}
