package dev.tallymark.oracle.random;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Random programs over {@link RandomCases#SCHEMA} that say "nothing followed" in a roundabout way:
 * by a count of zero, or by negating a union or a join. The planner rewrites some of them. The
 * others differ from those in some detail that makes the rewrite wrong.
 */
public final class IndirectNegations {
  private static final Pattern HOLE = Pattern.compile("\\$[A-Z]");

  /** Each binds {@code p}, {@code d} and {@code t}. */
  private static final List<String> CANDIDATES =
      List.of(
          "scan{parcel: p, depot: d, at: t}",
          "scan{parcel: p, depot: d, at: t, weight: w}, w != 0",
          "scan{parcel: p, depot: d, at: t, weight: 1}",
          "move{parcel: p, depot: d, at: t}",
          "heavy(p, d, t)");

  private static final List<String> TESTS =
      List.of(
          "= 0",
          "= 0",
          "< 1",
          "<= 0",
          "= 1",
          "< 2",
          "<= 1",
          "< 0",
          "!= 1",
          "= strlen(p) - 1",
          "<= strlen(p) % 2");

  /** C is a candidate, W a window on {@code u} around {@code t}, and Z a test of a count. */
  private static final List<String> RULES =
      List.of(
          "out(p, t) :- $C, count : { scan{parcel: p, at: u}, $W } $Z.",
          "out(p, t) :- $C, n = count : { sign(p, u), $W }, n $Z.",
          "out(p, t) :- $C, 1 > count : { move{parcel: p, next: d, at: u}, $W }, !followed(p, d, t).",
          "out(p, t + n) :- $C, n = count : { move{parcel: p, at: u}, $W }, n $Z.",
          "out(p, t) :- $C, n = count : { sign(p, u), $W }, n $Z, n $Z.",
          "out(p, t) :- $C, quota(p, n), n = count : { sign(p, u), $W }, n $Z.",
          "out(p, t) :- $C, count : { out(p, u), t - 2 <= u, u < t } $Z.",
          "out(p, w) :- quota(p, _), tick(3, w), count : { sign(p, u), w <= u, u < w + 6 } $Z.",
          "out(p, t) :- $C, !{ sign(p, u), $W }.",
          "out(p, t) :- $C, !{ sign(p, u), $W }.",
          "out(p, t) :- $C, !{ sign(\"a\", u), $W }, !{ sign(p, u), $W }.",
          "out(p, t) :- $C, !{ sign(q, u), quota(q, _), q != p, $W }.",
          "out(p, t) :- $C, !sign(p, t).",
          "out(p, t) :- $C, !followed(p, d, t).",
          "out(p, t) :- $C, !followed(p, _, t).",
          "out(p, t) :- $C, !followed(p, _, t).",
          "out(p, t) :- $C, !followed(p, \"d000\", t).",
          "out(p, t) :- $C, !{ followed(p, _, u), $W }.");

  private static final List<String> SIGNS =
      List.of(
          "sign(p, u) :- scan{parcel: p, at: u}.",
          "sign(p, u) :- move{parcel: p, at: u}.",
          "sign(p, u) :- pack{item: p, at: u}.",
          "sign(p, u) :- pack{item: p, container: p, at: u}.",
          "sign(p, u) :- move{parcel: p, depot: \"d001\", at: u}.",
          "sign(p, u) :- move{parcel: p, depot: d, at: u}, region(d, _).",
          "sign(p, u) :- move{parcel: p, at: t}, u = t + 1.",
          "sign(p, u) :- heavy(p, _, u).",
          "sign(p, u) :- scan{parcel: p, at: u, signer: \"" + RandomCases.PRIVATE + "1\"}.",
          "sign(p, t + 1) :- pack{container: p, at: t}.",
          "sign(p, u) :- quota(p, _), u = 4.");

  private final Chance chance;

  private IndirectNegations(Chance chance) {
    this.chance = chance;
  }

  public static String of(RandomGenerator random) {
    return new IndirectNegations(new Chance(random.nextLong())).text();
  }

  private String text() {
    String candidate = chance.among(CANDIDATES);
    var text =
        new StringBuilder(
            """
            .decl out, sign(p: symbol, t: time)
            .decl heavy, followed(p: symbol, d: symbol, t: time)
            heavy(p, d, t) :- scan{parcel: p, depot: d, at: t, weight: w}, w > 0.
            """);
    for (int rules = chance.between(1, 3); rules > 0; rules--) {
      text.append(chance.among(SIGNS)).append('\n');
    }
    for (int rules = chance.percent(25) ? 2 : 1; rules > 0; rules--) {
      text.append(
          "followed(p, d, t) :- %s, %s, $W.\n"
              .formatted(
                  chance.percent(60) ? candidate : chance.among(CANDIDATES),
                  chance.of(
                      "scan{parcel: p, at: u}",
                      "move{parcel: p, next: d, at: u}",
                      "scan{parcel: p, at: u, weight: w}",
                      "sign(p, u)")));
    }
    text.append(chance.among(RULES).replace("$C", candidate));
    text.append(chance.of("\n.output out\n", "\n.output out\n", "\n.output out, sign\n"));
    return HOLE.matcher(text)
        .replaceAll(hole -> hole.group().equals("$Z") ? chance.among(TESTS) : window());
  }

  private String window() {
    int from = chance.between(-3, 1);
    return "t + (%d) < u, u <= t + (%d)".formatted(from, from + chance.between(1, 4));
  }
}
