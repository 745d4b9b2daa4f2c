package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.explain.Analyzed;
import org.junit.jupiter.api.Test;

/** Rules count as narrower only if the old ones derive each of their rows, and no later. */
class NarrowerRulesTest {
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
      assertThat(narrows(SCAN + point + ".", SCAN + "d != \"hub\", " + point + ".")).as(point).isTrue();
    }
  }

  @Test
  void aPointMustBeTheSameAndWaitNoLess() {
    String old = SCAN + UNSEEN + ".";
    assertThat(narrows(old, old.replace("2h", "1h"))).as("a shorter window").isFalse();
    assertThat(narrows(old.replace("p, at: u", "q, at: u"), old)).as("a bound variable").isFalse();

    String seen = ".decl seen(p: symbol, t: time) seen(p, t) :- scan{parcel: p, at: t%s}. ";
    String unseen = SCAN + "!{ seen(p, u), t < u, u <= t + 2h }.";
    assertThat(narrows(seen.formatted("") + unseen, seen.formatted(", status: \"out\"") + unseen))
        .as("fewer witnesses")
        .isFalse();

    String limit = ".decl limit(t: time, x: time) limit(t, t + 1h) :- scan{at: t}. %s";
    String late = SCAN + "limit(t, y), !{ limit(t, z), scan{parcel: p, at: u}, t < u, u <= t + 2h, u <= y }.";
    String far = limit.formatted("limit(t, t + 9h) :- scan{at: t}. ") + late.replace("limit(t, z), ", "");
    assertThat(narrows(far, far.replace("limit(t, y),", "limit(t, y), y <= t + 1h,"))).as("an equal wait").isTrue();
    String open = SCAN + "!{ scan{parcel: p, depot: d, at: u}, t < u, u <= x, u <= t + 2h }.";
    assertThat(narrows(open, open.replace("}, !", "}, x <= t + 1h, !"))).as("a wait that a condition shortens").isTrue();
  }

  private static boolean narrows(String old, String next) {
    String head = ".decl o(p: symbol) .output o ";
    return new NarrowerRules(Analyzed.analysis(head + old), Analyzed.analysis(head + next)).holdFor("o");
  }
}
