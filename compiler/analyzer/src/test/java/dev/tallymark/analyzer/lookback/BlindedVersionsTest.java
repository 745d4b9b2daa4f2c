package dev.tallymark.analyzer.lookback;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Changes;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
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
  private static final long NOW = 1_000_000_000_000L;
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
        assertCatchesUp(source(before, "24h"), source(after, "12h"));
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
    assertCatchesUp(
        rules.toString().replace("WINDOW", "24h"), rules.toString().replace("WINDOW", "12h"));
  }

  /** By the tests on rows and facts, since the wider plan has a warning. */
  private static void assertCatchesUp(String old, String next) {
    var stopped =
        new VersionRules.Stopped(new VersionRules(checked(old), RunScope.WHOLE.tables()), NOW);
    Result<Optional<Compiler.Compiled>> planned =
        Changes.catchUp(
            checked(next),
            StartPoint.at(NOW),
            List.of(stopped),
            Time.NEVER,
            _ -> Optional.empty(),
            new Layout.Fleet(2));
    assertThat(planned.diagnostics()).as("%s after %s", next, old).isEmpty();
    assertThat(planned.orElseThrow()).isPresent();
  }

  private static Program checked(String text) {
    return Language.check(SCHEMA, new Source("p", text)).orElseThrow();
  }

  private static String source(String rules, String window) {
    return ".decl o(what: symbol, at: time) .output o " + rules.replace("WINDOW", window);
  }
}
