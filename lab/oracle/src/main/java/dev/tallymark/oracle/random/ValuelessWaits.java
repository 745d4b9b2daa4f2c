package dev.tallymark.oracle.random;

import dev.tallymark.oracle.Case;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Random cases in which a wait has no value for some rows, although it has a least length for all
 * the others. A zone is misspelt, a length is divided by zero, or a time leaves 64 bits. Such a row
 * is settled sooner than its neighbours, and the rules above it rely on that.
 */
public final class ValuelessWaits {
  /** Over a time {@code T}, and a weight {@code n} or a zone {@code z}. */
  private static final List<String> ENDS =
      List.of(
          "end_of(T + 1d, \"day\", z)",
          "end_of(T, \"day\", z)",
          "end_of(T, \"day\", z) + 6h",
          "start_of(T, \"day\", z) + 3d",
          "T + max(9h, min(15h, 24h / n))",
          "T + max(6h, 12h / n)",
          "T + 9h + max(0, min(3h, 12h % n))",
          "max(T + 6h, min(T + 12h, bucket(T + 9h, n * 3h)))",
          "T + max(6h, min(12h, T + 4000000000000000000 * n - T))",
          "max(T + 6h, min(T + 12h, end_of(T + 4000000000000000000 * n, \"day\", z)))");

  private static final List<String> ZONES =
      List.of(
          "zone(d, z)",
          "zone(d, z)",
          "z = if(n = 0, \"\", \"Europe/Paris\")",
          "z = \"Asia/Tokyo\"");

  private static final String ROW = "(p: symbol, t: time, n: number, z: symbol)";

  private final Chance chance;
  private final String end;
  private final String fact;
  private int variables;

  private ValuelessWaits(Chance chance) {
    this.chance = chance;
    end = chance.among(ENDS);
    fact = "scan{parcel: p, depot: d, at: t, weight: n}, " + chance.among(ZONES);
  }

  public static Case of(long seed) {
    return Variants.inHours(RandomCases.around(program(new SplittableRandom(seed)), seed));
  }

  /** Its lengths are hours: see {@link Variants#inHours}. */
  public static String program(RandomGenerator random) {
    return new ValuelessWaits(new Chance(random.nextLong())).text();
  }

  private String text() {
    var text =
        new StringBuilder(
            """
            .decl zone(depot: symbol, name: symbol)
            zone("d000", "Europe/London"). zone("d001", "Europe/Pariss"). zone("d002", "+09:00").
            """);
    text.append(".decl seen, settled%s\n".formatted(ROW));
    text.append("seen(p, t, n, z) :- %s.\n".formatted(fact));
    text.append("settled(p, t, n, z) :- %s, %s.\n".formatted(row(), test(end)));
    if (chance.percent(50)) {
      text.append("settled(p, t, n, z) :- %s, %s.\n".formatted(row(), test(near())));
    }
    return text.append(".output out\n").append(output()).toString();
  }

  private String output() {
    String shown = chance.of("p, t, n, z", "p, t", "p");
    String declared =
        ".decl out%s\nout(%s) :- "
            .formatted(
                switch (shown) {
                  case "p" -> "(p: symbol)";
                  case "p, t" -> "(p: symbol, t: time)";
                  default -> ROW;
                },
                shown);
    String report = ".decl out(w: time, k: number)\nout(w, k) :- ";
    return switch (chance.between(0, 11)) {
      case 0, 1, 2 -> declared + row() + ", !settled(p, t, n, z).";
      case 3, 4 -> declared + "settled(p, t, n, z).";
      case 5 -> declared + "settled(p, t, n, z), " + test(near()) + ".";
      case 6 -> declared + row() + ", " + test(near()) + ", " + test(end) + ".";
      case 7 -> declared + row() + ", !{ settled(p, v, n, z), t - 3h <= v, v <= t + 3h }.";
      case 8 ->
          report
              + "scan{at: t}, w = bucket(t, 12h),"
              + " k = count : { settled(p, v, n, z), w <= v, v < w + 12h }.";
      case 9 ->
          report
              + "tick(12h, w), zone(_, z), n = range(0, 2), k = count : { move{parcel: p, at: v},"
              + " w <= v, v <= %s }.".formatted(end.replace("T", "w"));
      case 10 ->
          report
              + row()
              + ", w = bucket(t, 12h), k = count : { scan{parcel: q, at: v}, bucket(v, 12h) = w,"
              + " v <= %s }.".formatted(end.replace("T", "w"));
      default ->
          ".state open(p: symbol)\n+open(p) @ t :- settled(p, t, _, _).\n"
              + "-open(p) @ t :- move{parcel: p, at: t}.\n"
              + declared
              + row()
              + chance.of(", open(p) @ t.", ", !open(p) @ t + 3h.");
    };
  }

  private String row() {
    return chance.of(fact, fact, "seen(p, t, n, z)");
  }

  private String near() {
    return chance.of("T", "T + 3h", "T + 3h", "T + 6h");
  }

  /** A subgoal about the parcel's other facts, up to that end. */
  private String test(String until) {
    String clock = "u" + ++variables;
    String window =
        "%s{parcel: p, at: %s%s}, %s < %s, %s <= %s"
            .formatted(
                chance.of("scan", "scan", "move"),
                clock,
                chance.of("", "", "", ", depot: \"d001\""),
                chance.of("t", "t", "t - 6h"),
                clock,
                clock,
                until.replace("T", "t"));
    return switch (chance.between(0, 7)) {
      case 0, 1 -> window;
      case 2 -> "count : { %s } < 2".formatted(window);
      case 3 -> "m%s = %s %s : { %s }".formatted(clock, chance.of("min", "max"), clock, window);
      default -> "!{ %s }".formatted(window);
    };
  }
}
