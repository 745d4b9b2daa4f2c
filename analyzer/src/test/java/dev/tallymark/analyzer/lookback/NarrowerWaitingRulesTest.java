package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import org.junit.jupiter.api.Test;

/** Rules count as narrower only if the old ones derive each of their rows, and no later. */
class NarrowerWaitingRulesTest {
  private static final String SCAN = "o(p) :- scan{parcel: p, at: t, due: x, depot: d, route: r}, ";
  private static final String UNSEEN = "!{ scan{parcel: p, at: u}, t < u, u <= t + 2h }";

  @Test
  void conditionsMayBeAddedBesideAPoint() {
    for (String point :
        new String[] {
          UNSEEN,
          "count : { scan{parcel: p, at: u}, t < u, u <= t + 2h } >= 2",
          "n = max u : { scan{parcel: p, at: u}, u <= t + 2h }, n > x",
          "!{ route_stop(r, e), scan{parcel: p, depot: e, at: u}, t < u, u <= t + 2h }"
        }) {
      assertThat(narrows(SCAN + point + ".", SCAN + "d != \"hub\", " + point + "."))
          .as(point)
          .isTrue();
    }
  }

  @Test
  void aPointMustBeTheSame() {
    String old = SCAN + UNSEEN + ".";
    assertThat(narrows(old, old.replace("2h", "1h"))).as("a shorter window").isFalse();
    assertThat(narrows(old.replace("p, at: u", "q, at: u"), old)).as("a bound variable").isFalse();

    String seen = ".decl seen(p: symbol, t: time) seen(p, t) :- scan{parcel: p, at: t%s}. ";
    String unseen = SCAN + "!{ seen(p, u), t < u, u <= t + 2h }.";
    assertThat(narrows(seen.formatted("") + unseen, seen.formatted(", status: \"out\"") + unseen))
        .as("fewer witnesses")
        .isFalse();
  }

  private static boolean narrows(String old, String next) {
    String head = ".decl o(p: symbol) .output o ";
    return new NarrowerRules(Analyzed.analysis(head + old), Analyzed.analysis(head + next))
        .holdFor("o");
  }
}
