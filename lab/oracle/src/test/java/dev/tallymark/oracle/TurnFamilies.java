package dev.tallymark.oracle;

import static dev.tallymark.oracle.ChangeFamilies.DAY;
import static dev.tallymark.oracle.ChangeFamilies.QUIET;
import static dev.tallymark.oracle.ChangeFamilies.UNMET;

import dev.tallymark.oracle.ChangeFamilies.Choices;
import dev.tallymark.oracle.ChangeFamilies.Family;
import java.util.List;

/** Deadlines that follow a tick, so that a change often falls between the two. */
final class TurnFamilies {
  static final List<Family> ALL =
      List.of(
          new Family("daily turns", DAY, TurnFamilies::daily),
          new Family("daily turns", DAY, TurnFamilies::daily),
          new Family("listed turns", List::getFirst, TurnFamilies::listed));

  private TurnFamilies() {}

  private static String daily(Choices choose) {
    return "o(d, %s) :- %s, %s%s"
        .formatted(
            choose.once("shown", "w", "x"),
            choose
                .once(
                    "turns",
                    "shift(d, h), tick(1, x), x < 200, w = bucket(x, 12), x - w = %s",
                    "shift(d, h), workday(w), x = w + %s, tick(1, x)")
                .formatted(choose.often("hour", "h", "h / 3", "h / 3", "2")),
            choose.often("holidays", "", "!holiday(d, w), ", "!holiday(d, w), "),
            QUIET.formatted("x", choose.often("wait", "x + 3", "x + 6")));
  }

  private static String listed(Choices choose) {
    return "o(p, %s) :- promise(p, _, x, _), %s, %s"
        .formatted(
            choose.once("shown", "0", "x", "w"),
            choose.often(
                "tick",
                "tick(4, w), w = bucket(x + 3, 4)",
                "tick(5, w), x <= w, w < x + 5",
                "tick(1, w), w = x"),
            UNMET.formatted(choose.often("wait", "w + 6", "w + 20")));
  }
}
