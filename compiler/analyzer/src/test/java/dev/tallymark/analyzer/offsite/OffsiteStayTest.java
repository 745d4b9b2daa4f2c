package dev.tallymark.analyzer.offsite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.explain.ExplanationText;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OffsiteStayTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  """
                  .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock,
                               route: symbol, due: time) offsite 3d
                  .stream hold(parcel: symbol blinded, depot: symbol owner, at: time clock)
                  """))
          .orElseThrow();

  private static Result<Plan> compile(String rules, Layout layout) {
    String declared =
        ".decl r(x: symbol, t: time) .output r .decl a(p: symbol, x: symbol, t: time)\n";
    return Compiler.compile(SCHEMA, new Source("test.dl", declared + rules), layout);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          24h  | r(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
          72h  | r(p, t) :- scan{parcel: p, at: t}, !{ hold{parcel: p, at: u}, t < u, u <= t + 3d }.
          48h  | r(p, t) :- scan{parcel: p, at: t, due: x}, !{ scan{parcel: p, at: u}, t < u, u <= x, u <= t + 2d }.
          12h  | r(p, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u, u <= t + 12h.
          none | r(p, 0) :- scan{parcel: p, route: "r1"}.
          none | a("", x, 0) :- scan{at: t}, x = format_time(t, "%H:%M %%S", "UTC"). r(x, u) :- a(_, x, _), hold{depot: x, at: u}.
          1h   | r("", m) :- scan{at: t}, w = bucket(t, 1h), m = max u : { scan{at: u}, bucket(u, 1h) = w }.
          1h   | r("", m) :- tick(1h, w), m = min u : { scan{at: u}, w <= u, u < w + 1h }.
          24h  | r(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 24h }.
          24h  | r(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 24h }, !{ hold{at: v}, m < v, v <= m + 1h }.
          none | r(x, w) :- scan{route: x, at: t}, w = bucket(t, 30d), !{ hold{at: w} }.
          none | r(d, n) :- scan{depot: d, at: t}, w = bucket(t, 7d), n = count : { scan{depot: d, at: u}, bucket(u, 7d) = w }.
          none | r(p, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 9d }.
          none | r(p, t) :- hold{parcel: p, at: t}, !{ hold{parcel: p, at: u}, t < u, u <= t + 9d }.
          """)
  void aProgramWithinTheLimitIsAccepted(String longest, String rules) {
    for (int shards : List.of(1, 4)) {
      Plan plan = compile(rules, new Layout.Fleet(shards)).orElseThrow();
      assertThat(
              OffsiteStay.of(plan, SCHEMA.streams().getFirst())
                  .map(stay -> Math.ceilDiv(stay.millis(), 3_600_000) + "h")
                  .orElse("none"))
          .isEqualTo(longest);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 73h }.",
        "r(p, t) :- hold{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t - 4d < u, u <= t }.",
        "r(p, t) :- scan{parcel: p, at: t, due: x}, !{ scan{parcel: p, at: u}, t < u, u <= x }.",
        "r(p, t) :- scan{parcel: p}, hold{parcel: p, at: t}.",
        "a(\"\", x, 0) :- scan{at: t}, x = format_time(t, \"%F %T\", \"UTC\"). r(x, u) :- a(_, x, _), hold{depot: x, at: u}.",
        "a(d, \"\", s) :- scan{depot: d, at: t}, s = bucket(t, 1m) + part_of(t, \"second\", \"UTC\"). r(d, u) :- a(d, _, s), hold{at: u}, u > s.",
        "a(d, \"\", s) :- scan{depot: d, at: t}, s = range(t, t + 1). r(d, u) :- a(d, _, s), hold{at: u}, u > s.",
        "a(d, \"\", s) :- scan{depot: d, at: t}, s = max v : { scan{depot: d, at: v}, t <= v, v <= t + 1 }. r(d, u) :- a(d, _, s), hold{at: u}, u > s.",
        "r(p, t) :- scan_late{parcel: p}, hold{parcel: p, at: t}.",
        "a(p, x, bucket(t, 7d)) :- scan{parcel: p, route: x, at: t}. r(x, n) :- a(_, x, w), n = count : { a(_, x, w) }.",
        "a(p, x, t - 2d) :- scan{parcel: p, route: x, at: t}. r(p, t) :- a(p, _, t), !{ hold{parcel: p, at: t + 6d} }.",
        "a(p, x, t + 2d) :- scan{parcel: p, route: x, at: t}. r(p, t) :- a(p, _, t), !{ hold{parcel: p, at: t + 2d} }.",
        ".state s(p: symbol) +s(p) @ t :- scan{parcel: p, at: t}. r(p, t) :- hold{parcel: p, at: t}, s(p) @ t."
      })
  void aProgramThatWouldKeepRowsLongerIsRefusedByAFleet(String rules) {
    assertThat(compile(rules, Plans.ONE_PROCESS).value()).isPresent();
    for (int shards : List.of(1, 4)) {
      Result<Plan> result = compile(rules, new Layout.Fleet(shards));
      assertThat(result.value()).isEmpty();
      assertThat(result.diagnostics())
          .extracting(Diagnostic::code)
          .containsExactly("offsite-limit");
      assertThat(result.diagnostics().getFirst().labels().getFirst().span())
          .isNotEqualTo(Span.NOWHERE);
    }
  }

  @Test
  void aCandidateThatWaitsTooLongIsRefusedThoughNoTableKeepsIt() {
    aProgramThatWouldKeepRowsLongerIsRefusedByAFleet(
        "r(p, t) :- scan{parcel: p, at: t, due: x}, x < t, !{ hold{at: u}, t < u, u <= t + 4d }.");
  }

  private static final String TRIP =
      "a(p, \"\", t) :- scan{parcel: p, at: t}. .decl trip(p: symbol, f: time, t: time) .output trip trip(p, t, t) :- a(p, _, t). ";

  @ParameterizedTest
  @ValueSource(
      strings = {
        TRIP + "trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.",
        TRIP
            + "trip(p, g, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d, g = f + 1.",
        TRIP
            + "trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d, u <= f + 4d.",
        ".decl trip(p: symbol, f: time, t: time) .output trip trip(p, bucket(t, 1ms), t) :- scan{parcel: p, at: t}. trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.",
        ".decl trip(p: symbol, f: time, t: time) .output trip trip(p, bucket(t, strlen(d)), t) :- scan{parcel: p, depot: d, at: t}. trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.",
        "a(p, p, t) :- scan{parcel: p, at: t}. a(q, o, u) :- a(_, o, t), scan{parcel: q, at: u}, t < u, u <= t + 1h. r(o, t) :- a(_, o, t)."
      })
  void aNewRecursionCannotOutlastTheLimitButADeployedOneIsStillPlanned(String rules) {
    for (int shards : List.of(1, 4)) {
      Plan plan = compile(rules, new Layout.Fleet(shards)).orElseThrow();
      assertThat(OffsiteStay.ofKeptValues(plan))
          .extracting(Diagnostic::code)
          .containsExactly("offsite-limit");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TRIP
            + "trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1h, u <= f + 3d.",
        TRIP
            + "trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1h, u - f <= 2d.",
        TRIP
            + "trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1h, bucket(u, 1d) = bucket(f, 1d).",
        TRIP + "trip(p, t, u) :- trip(p, _, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.",
        "r(p, t) :- scan{parcel: p, route: \"in\", at: t}. r(p, u) :- r(p, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.",
        ".decl trip(p: symbol, f: time, t: time) .output trip trip(p, bucket(t, 1d), t) :- scan{parcel: p, at: t}. trip(p, f, u) :- trip(p, f, t), scan{parcel: p, at: u}, t < u, u <= t + 1d.",
        ".decl stay(p: symbol, d: symbol, f: time, t: time) .output stay stay(p, d, t, t) :- scan{parcel: p, depot: d, at: t}. stay(p, d, f, u) :- stay(p, d, f, t), scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1d."
      })
  void aRecursionThatIsBoundedRenewsItsValuesOrStaysAtItsDepotIsAccepted(String rules) {
    for (int shards : List.of(1, 4)) {
      assertThat(OffsiteStay.ofKeptValues(compile(rules, new Layout.Fleet(shards)).orElseThrow()))
          .isEmpty();
    }
  }

  private static final String OF_HOUR = " : { scan{at: u, due: x}, bucket(u, 1h) = h }";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m = median u" + OF_HOUR,
        "m = percentile(100) u" + OF_HOUR,
        "m = sum u" + OF_HOUR,
        "k = mean u" + OF_HOUR + ", m = to_number(k)",
        "m = range(bucket(t, 1m), t + 1, 1000)",
        "m = bucket(t * 60000, 1m)",
        "k = t * 60000, m = bucket(k, 1m)",
        "k = max u * 1000" + OF_HOUR + ", m = bucket(k, 1m)"
      })
  void whateverIsComputedFromATimeCountsAsThatTime(String value) {
    assertThat(OffsiteStay.ofKeptValues(keepingForEver(value))).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m = count" + OF_HOUR,
        "m = sum if(u <= x, 1, 0)" + OF_HOUR,
        "m = bucket(t + 2h, 1d) - 2h",
        "m = bucket(t, 1h) * 2",
        "k = median u" + OF_HOUR + ", m = bucket(k, 1m)"
      })
  void unlessItIsKnownToBeCoarse(String value) {
    assertThat(OffsiteStay.ofKeptValues(keepingForEver(value))).isEmpty();
  }

  private static Plan keepingForEver(String value) {
    return compile(
            "a(\"\", d, m) :- scan{depot: d, at: t}, h = bucket(t, 1h), %s. r(d, m) :- a(_, d, m), hold{depot: e}, e != d."
                .formatted(value),
            new Layout.Fleet(2))
        .orElseThrow();
  }

  @Test
  void aDepotKeepsItsOwnWorkIfTheShardsWouldKeepTheRowsTooLong() {
    String rule =
        "r(p, t) :- scan{parcel: p, depot: d, at: t}, scan{parcel: p, depot: d, at: u}, t < u, u <= t + 9d.";
    assertThat(compile(rule, new Layout.Fleet(2, LocalWork.ON_SHARDS)).orElseThrow())
        .isEqualTo(compile(rule, new Layout.Fleet(2)).orElseThrow());
  }

  @Test
  void explainSaysWhatLeavesAsATokenAndForHowLong() {
    String missing =
        """
        .decl r(p: symbol, t: time) .output r
        r(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
        """;
    Explanation explanation = Compiler.explain(SCHEMA, new Source("r.dl", missing)).orElseThrow();
    assertThat(ExplanationText.render(explanation))
        .contains("as tokens: parcel; in the clear: at")
        .contains("scan: at most 24h after the fact's time; the schema allows 3d");
  }
}
