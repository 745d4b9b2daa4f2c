package dev.tallymark.oracle;

import static dev.tallymark.oracle.ChangeFamilies.UNMET;

import dev.tallymark.oracle.ChangeFamilies.Choices;
import dev.tallymark.oracle.ChangeFamilies.Family;
import java.util.List;

/** Rules in which an edit or a table changes, by any means, which of a parcel's scans counts. */
final class SwapFamilies {
  static final List<Family> ALL =
      List.of(
          new Family("swapped alerts", row -> row, SwapFamilies::alerts),
          new Family("swapped days", row -> row, SwapFamilies::days),
          new Family("swapped alerts", row -> row, SwapFamilies::alerts),
          new Family("swapped measures", row -> row, SwapFamilies::measures),
          new Family("counts by a field", List::getLast, SwapFamilies::countsByAField));

  private static final String SEEN =
      "seen(p, t, y) :- scan{parcel: p, depot: d, status: s, at: t, due: y}, %s. ";
  private static final String NEW = SEEN.formatted("s = \"new\"");
  private static final String MID = SEEN.formatted("s = \"mid\"");

  private SwapFamilies() {}

  private static String scans(Choices choose) {
    return switch (choose.once(
        "means", "table", "negation", "steps", "recursion", "extreme", "any")) {
      case "table" -> byATable(choose);
      case "negation" -> byANegation(choose);
      case "steps" -> inSteps(choose);
      case "recursion" -> inARecursion(choose);
      case "extreme" -> byAnExtreme(choose);
      default ->
          choose.anew(
              List.of(
                  byATable(choose),
                  byANegation(choose),
                  inSteps(choose),
                  inARecursion(choose),
                  byAnExtreme(choose)));
    };
  }

  private static String byATable(Choices choose) {
    return "zone(\"new\", 0). zone(\"mid\", 1). on(s, 0) :- shift(\"d0\", h), zone(s, k), k = h % 2. "
        + SEEN.formatted(
            choose.once(
                "table",
                "on(s, _)",
                "!on(s, _), s != \"done\"",
                "shift(d, h), h < 6",
                "promise(p, _, x, _), zone(s, k), k = x % 2"));
  }

  private static String byANegation(Choices choose) {
    return SEEN.formatted(
        "!{ scan{parcel: p, at: v}, %s }"
            .formatted(
                choose.anew(
                    List.of(
                        "v < t",
                        "t - 9 <= v, v < t",
                        "t < v, v <= t + 15",
                        "t < v, v <= t + 30"))));
  }

  private static String inSteps(Choices choose) {
    return choose.anew(List.of(NEW, MID, NEW + MID, SEEN.formatted("s != \"done\"")));
  }

  private static String inARecursion(Choices choose) {
    return choose.anew(List.of(NEW, MID))
        + "seen(p, v, y) :- seen(p, t, y), scan{parcel: p, status: \"done\", at: v}, t < v, v <= t + 5. ";
  }

  private static String byAnExtreme(Choices choose) {
    return SEEN.formatted(
        "t = %s v : { scan{parcel: p, at: v}, v <= y }"
            .formatted(choose.anew(List.of("min", "max"))));
  }

  private static String alerts(Choices choose) {
    String shown = choose.once("shown", "0", "y");
    return scans(choose)
        + "o(p, %s) :- seen(p, t, y), ".formatted(shown)
        + UNMET.formatted(choose.often("end", "y", "y + 20", "t + 35", "t + 12, t < u"));
  }

  private static String days(Choices choose) {
    return scans(choose)
        + choose.once("day", "o(p, bucket(t, 24))", "o(p, to_number(to_string(t / 24)))")
        + " :- seen(p, t, y)"
        + choose.once("wait", ".", ", " + UNMET.formatted("t + 12"));
  }

  private static String measures(Choices choose) {
    return scans(choose)
        + "o(p, n) :- seen(p, t, y), n = %s : { scan{parcel: p, status: \"done\", at: u}, %s }."
            .formatted(
                choose.once("fold", "count", "min u", "max u"),
                choose.once("among", "u <= y + 20", "t < u, u <= y + 20", "t < u, u <= y + 1"));
  }

  private static String countsByAField(Choices choose) {
    return ("o(to_string(n), w) :- scan{status: %s, due: y}, w = bucket(y, 12),"
            + " n = count : { scan{status: %s, due: z, at: u}, bucket(z, 12) = w, u < w + 40 }.")
        .formatted(
            choose.often("status", "\"new\"", "\"mid\""),
            choose.often("counted", "\"new\"", "\"mid\"", "_"));
  }
}
