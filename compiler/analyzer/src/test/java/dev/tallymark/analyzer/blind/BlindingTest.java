package dev.tallymark.analyzer.blind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.Plans;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.ValueFlag;
import dev.tallymark.analyzer.share.FindExtracts;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlindingTest {
  static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  """
                  .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock,
                               route: symbol, status: symbol)
                  .stream packed(item: symbol blinded, container: symbol blinded,
                                 depot: symbol owner, at: time clock)
                  .static watched(parcel: symbol, tier: symbol)
                  """))
          .orElseThrow();

  private static final String LOST =
      """
      .decl lost(p: symbol, d: symbol, t: time)
      lost(p, d, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1d }.
      .decl r(x: symbol, t: time) .output r
      """;

  static Result<Plan> compile(String rules, Layout layout) {
    return Compiler.compile(SCHEMA, new Source("test.dl", LOST + rules), layout);
  }

  private static Plan plan(String rules) {
    Result<Plan> result = compile(rules, Plans.SHARDED);
    assertThat(result.diagnostics()).isEmpty();
    return result.orElseThrow();
  }

  private static List<ArrangementSpec> arrangements(Plan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.tables().stream())
        .flatMap(table -> table.arranged().stream())
        .toList();
  }

  @Test
  void theAlertIsDecidedOnAnArrangementOfTokens() {
    Plan plan = plan("r(p, t) :- lost(p, _, t).");
    assertThat(plan.tokenColumns(0)).containsExactly(0);
    assertThat(arrangements(plan)).isNotEmpty();
    assertThat(plan("r(d, t) :- lost(_, d, t).").tokenColumns(0)).isEmpty();
    assertThat(PlanCodec.decode(PlanCodec.encode(plan), SCHEMA).tokenColumns(0)).containsExactly(0);
  }

  @Test
  void oneProcessHasNoTokens() {
    Plan plan = compile("r(p, t) :- lost(p, _, t). .output scan", Plans.ONE_PROCESS).orElseThrow();
    assertThat(plan.tokenColumns(0)).isEmpty();
    assertThat(plan.tokenColumns(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(cat(p, \"\"), t) :- scan{parcel: p, at: t}.",
        "r(substr(p, 0, 3), t) :- lost(p, _, t).",
        "r(x, t) :- scan{parcel: p, at: t}, x = to_string(strlen(p)).",
        "r(x, t) :- scan{parcel: p, at: t}, watched(_, x), contains(x, p).",
        "r(x, t) :- scan{parcel: p, at: t}, x = to_string(range(0, 10)), x = substr(p, 2, 1).",
        "r(x, t) :- scan{parcel: x, route: x, at: t}."
      })
  void whatIsComputedFromABlindedValueLeavesAsAToken(String rule) {
    Plan plan = plan(rule);
    assertThat(plan.tokenColumns(0)).containsExactly(0);
    assertThat(FindExtracts.in(plan).extracts())
        .anyMatch(
            extract -> {
              Stage stage = extract.form().stage(SCHEMA);
              String sent = stage.sends().getFirst().relation();
              return stage.tables().stream()
                  .map(Table::relation)
                  .anyMatch(r -> r.name().equals(sent) && r.indexOf(Column.Role.BLINDED) >= 0);
            });
  }

  @Test
  void aPrefixOfABlindedValueLeavesAsAToken() {
    whatIsComputedFromABlindedValueLeavesAsAToken(
        "r(x, t) :- scan{parcel: p, at: t}, x = substr(p, 0, 3).");
  }

  @Test
  void whatATestSelectsOrAStaticRelationListsIsOpen() {
    assertThat(plan("r(s, t) :- scan{parcel: \"P1\", at: t, status: s}.").tokenColumns(0))
        .isEmpty();
    assertThat(plan("r(x, t) :- lost(p, _, t), watched(p, x).").tokenColumns(0)).isEmpty();
  }

  @Test
  void aConstantThatAnotherAtomMatchesLeavesTheArrangementShared() {
    Plan plan =
        plan(
            """
            r(q, t) :- packed{item: "P1", container: c}, packed{item: q, container: c, at: t}, q != "P1".
            """);
    assertThat(arrangements(plan)).singleElement().matches(spec -> spec.guards().isEmpty());
  }

  @Test
  void aPrefixIsTestedByAFlagInTheRowsThatProgramsShare() {
    Plan plan =
        plan(
            """
            r(p, t) :- scan{parcel: p, at: t}, substr(p, 0, 2) = "NG",
                       !{ scan{parcel: p, at: u}, t < u, u <= t + 1d }.
            """);
    assertThat(FindExtracts.in(plan).extracts()).isEmpty();
    assertThat(arrangements(plan))
        .allMatch(spec -> spec.guards().isEmpty())
        .flatExtracting(ArrangementSpec::flags)
        .containsExactly(new ValueFlag(0, 0, 2, "NG"));
  }

  @Test
  void aShardComparesNoTokenWithAnOpenValue() {
    String rule = "r(p, t) :- scan{parcel: p, at: t}, scan{route: x, at: t}, p != x.";
    assertThat(compile(rule, Plans.SHARDED).value()).isEmpty();
  }

  @Test
  void workThatNeedsTheValuesStaysAtTheDepotsThoughTheShardsWereAskedToDoIt() {
    String rule =
        "r(p, t) :- scan{parcel: p, depot: d, at: t}, scan{parcel: q, depot: d, at: t}, p < q.";
    assertThat(compile(rule, new Layout.Fleet(2, LocalWork.ON_SHARDS)).orElseThrow())
        .isEqualTo(compile(rule, new Layout.Fleet(2)).orElseThrow());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          blinded-ordered  | r(p, t) :- scan{parcel: p, at: t}, scan{parcel: q, at: t}, p < q.
          blinded-computed | r(cat(p, q), t) :- scan{parcel: p, at: t}, scan{parcel: q, at: t}.
          blinded-computed | r(p, t) :- scan{parcel: p, at: t}, scan{route: x, at: t}, contains(x, p).
          blinded-computed | r("", to_number(p)) :- scan{parcel: p}.
          blinded-computed | r("", n) :- scan{parcel: p}, n = range(0, 99), n < strlen(p).
          blinded-computed | r("", n) :- scan{parcel: p}, n = count : { i = range(0, strlen(p)) }.
          blinded-computed | r("", n) :- tick(1h, w), n = max to_number(p) : { scan{parcel: p, at: w} }.
          blinded-computed | r("", t) :- scan{parcel: p, depot: d, at: t}, !{ scan{depot: d, at: u}, t < u, u <= t + to_number(p) }.
          blinded-computed | r("", t) :- scan{parcel: p, depot: d, at: t}, e = t + strlen(p), count : { scan{depot: d, at: u}, t < u, u <= e } = 0.
          blinded-mixed    | r(p, t) :- scan{parcel: p, at: t}, scan{route: p, at: t}.
          blinded-mixed    | r(x, t) :- scan{route: x, at: t}, !scan{parcel: x, at: t}.
          blinded-mixed    | r(p, t) :- scan{parcel: p, at: t}, scan{route: x, at: t}, p != x.
          blinded-mixed    | r(p, t) :- scan{parcel: p, at: t}, !scan{depot: p, at: t}.
          """)
  void whatCannotBeDoneOnTokensIsRefusedWithAPlaceAndARewrite(String code, String rule) {
    for (Layout layout : List.of(Plans.ONE_PROCESS, new Layout.Fleet(1), Plans.SHARDED)) {
      Result<Plan> result = compile(rule, layout);
      assertThat(result.value()).isEmpty();
      Diagnostic refusal = result.diagnostics().getFirst();
      assertThat(refusal.code()).isEqualTo(code);
      assertThat(refusal.help()).isPresent();
      assertThat(refusal.labels().getFirst().span().start()).isGreaterThanOrEqualTo(LOST.length());
    }
  }
}
