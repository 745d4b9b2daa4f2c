package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;

/** An output may have blinded values from one rule and open ones from another. */
class BlindedVersionsTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock)"
                      + " .static region(depot: symbol, name: symbol)"))
          .orElseThrow();
  private static final String PARCELS =
      "o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + WINDOW }.";
  private static final String DEPOTS =
      "o(d, t) :- scan{depot: d, at: t}, !{ scan{at: u}, t < u, u <= t + WINDOW }.";

  private static final String REGIONS =
      "o(r, w) :- region(_, r), tick(1h, w), !{ region(d, r), scan{depot: d, at: u}, w <= u, u < w + WINDOW }.";
  private static final String COUNTS =
      "o(to_string(n), t) :- scan{at: t}, n = count : { scan{at: u}, t < u, u <= t + WINDOW }.";

  @Test
  void suchRulesCanFollowEachOther() {
    List<String> versions = List.of(PARCELS, DEPOTS, PARCELS + DEPOTS, PARCELS + COUNTS, REGIONS);
    for (String before : versions) {
      for (String after : versions) {
        assertBothArePlanned(source(before, "24h"), source(after, "12h"));
      }
    }
  }

  @Test
  void manyOutputsMayHaveConstantsAmongTheirBlindedValues() {
    var rules = new StringBuilder();
    for (int i = 0; i < 4; i++) {
      rules.append(
          source(PARCELS + DEPOTS.replace("o(d,", "o(\"all\","), "WINDOW")
              .replace("o(", "o" + i + "(")
              .replace(".output o ", ".output o" + i + " "));
    }
    assertBothArePlanned(
        rules.toString().replace("WINDOW", "24h"), rules.toString().replace("WINDOW", "12h"));
  }

  private static void assertBothArePlanned(String old, String next) {
    Division division =
        Division.between(
            bounds(old),
            Division.NONE,
            bounds(next),
            TableChange.none(next),
            1000,
            Time.NEVER,
            _ -> {});
    assertPlanned(old, division.previousUntil(), bounds(old).stretches(Division.NONE, 0, division));
    assertPlanned(next, Time.FOR_EVER, bounds(next).stretches(division, 1000, Division.NONE));
  }

  private static void assertPlanned(String text, long until, SortedMap<String, Stretch> stretches) {
    var scope = new RunScope(until, RunScope.WHOLE.tables(), List.of(), stretches);
    var start = new StartPoint(1000, OptionalLong.empty(), scope);
    assertThat(
            Compiler.compile(SCHEMA, new Source("p", text), new Layout.Fleet(2), start)
                .diagnostics())
        .as("%s in %s", text, stretches)
        .isEmpty();
  }

  private static ClockBounds bounds(String text) {
    return new ClockBounds(
        Language.check(SCHEMA, new Source("p", text)).then(Analyzer::analyze).orElseThrow(),
        TableRanges.UNKNOWN);
  }

  private static String source(String rules, String window) {
    return ".decl o(what: symbol, at: time) .output o " + rules.replace("WINDOW", window);
  }
}
