package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.link.Linker;
import dev.tallymark.language.rules.Sums;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which sums are refused. {@code SumsOverFactsTest} has the totals of the others. */
class UnclearSumsTest {
  private static final String SCHEMA =
      """
      .stream sale(item: symbol, shop: symbol owner, at: time clock, pence: number)
      .stream scan(shop: symbol owner, route: symbol, parcel: symbol blinded, status: symbol, at: time clock) late 1h
      .reference fee(item: symbol key, kind: symbol key, at: time clock, pence: number)
      .static region(shop: symbol, name: symbol)
      .static tariff(item: symbol, pence: number)
      """;

  private static final String RULES =
      """
      .decl early(item: symbol, shop: symbol, at: time, pence: number)
      early(i, d, t, m) :- sale(i, d, t, m), t < 100.
      .decl r(g: symbol) .output r
      r(g) :- region(_, g),
      """;

  private static final String MARK = "\n//\0sums count every fact";

  private static Source linked(String text) {
    return Linker.link(new Source("r.dl", text), _ -> Optional.empty());
  }

  private static Result<Program> check(String body) {
    return Language.check(
        Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow(), linked(RULES + body + "."));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9 < sum m : { early(i, d, _, m), region(d, g) }",
        "9.0 < mean m : { early(_, d, _, m), region(d, g) }",
        "9 < sum m : { early(i, d, t, m), scan{shop: d} }",
        "9 < sum m + n : { sale{item: i, pence: m}, early(i, _, _, n) }",
        "9 < sum 250 : { early(i, d, _, _), region(d, g) }",
        "9 < sum 250 : { sale{shop: d}, sale{item: i, shop: d, pence: 0} }",
        "9 < sum 250 : { sale{shop: d}, scan{shop: d} }",
        "9 < sum m : { sale{item: i, pence: m, at: 1}, sale{item: i, pence: m, at: 2} }",
        "9 < sum 250 : { region(_, i), tariff(i, m) }",
        "9 < sum m : { tariff(_, m), region(g, n) }",
        "9 < sum n : { sale{shop: d}, n = count : { scan{shop: d} } }",
        "!{ 9 < sum m : { early(_, d, _, m), region(d, g) } }",
        "(g = \"a\" ; g = \"b\"), 9 < sum m : { early(_, d, _, m), region(d, g) }"
      })
  void aSumThatDoesNotSayWhoseRowsItAddsIsRefusedOnce(String body) {
    Result<Program> checked = check(body);
    assertThat(checked.diagnostics()).extracting(Diagnostic::code).contains("uncounted-wildcard");
    assertThat(Sums.refusals(checked.orElseThrow())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9 < sum m : { sale{pence: m} }",
        "9 < sum m : { early(_, _, _, m) }",
        "9 < sum m : { sale{shop: d, pence: m}, region(d, _) }",
        "9 < sum m : { sale{shop: d, pence: m}, scan{shop: d} }",
        "9 < sum 250 : { scan{shop: d}, region(d, g) }",
        "9 < sum m : { sale{item: i}, tariff(i, m) }",
        "9 < sum n : { sale{shop: g}, n = max m : { tariff(_, m) } }",
        "9 < sum m : { early(i, d, t, m), region(d, _) }",
        "9 < sum m : { tariff(i, m), region(i, _) }",
        "9 < sum 250 : { tariff(d, 1), region(d, g) }"
      })
  void noOtherIsRefusedOrWarnedOf(String body) {
    Result<Program> checked = check(body);
    assertThat(checked.diagnostics())
        .extracting(Diagnostic::code)
        .doesNotContain("uncounted-wildcard");
    assertThat(Sums.refusals(checked.orElseThrow())).isEmpty();
  }

  @Test
  void theRefusalShowsBothWaysToWriteIt() {
    Program program = check("9 < sum m : { early(_, d, _, m), region(d, g) }").orElseThrow();
    assertThat(Diagnostics.render(Sums.refusals(program)))
        .contains("error[uncounted-wildcard]", "early{..., item: _item, at: _at}", "once(g, d, m)");
  }

  @Test
  void aStoredSumIsComparedWithWhatItsOwnBuildCounted() {
    String regional = "9 < sum m : { sale{shop: d, pence: m}, region(d, _) }.";
    String fees = "9 < sum m : { sale{item: i, at: t}, fee{item: i, pence: m} @ t }." + MARK;

    assertThat(stored(regional)).isEqualTo(Sums.Stored.SHORT);
    assertThat(stored(regional + MARK)).isEqualTo(Sums.Stored.THE_SAME);
    assertThat(stored("9 < sum m : { sale{pence: m} }.")).isEqualTo(Sums.Stored.THE_SAME);
    assertThat(stored(fees)).isEqualTo(Sums.Stored.SHORT);
    assertThat(stored(fees.replace("pence:", "kind: g, pence:"))).isEqualTo(Sums.Stored.THE_SAME);
    assertThat(stored(fees.replace("sale{", "early{"))).isEqualTo(Sums.Stored.THE_SAME);
    assertThat(stored(fees.replace("sale{", "scan{at: t}, sale{"))).isEqualTo(Sums.Stored.UNCLEAR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9 < sum m : { sale{shop: d, pence: m}, scan{shop: d, at: v}, v < 5 }",
        "9.0 < mean m : { sale{shop: d, pence: m}, scan{shop: d, route: v}, v != \"a\" }",
        "9 < sum m : { sale{item: i, pence: m}, early(i, _, v, _), v < 5 }",
        "9 < sum m : { early(_i, d, t, m), scan(d, \"r\", \"p\", \"s\", v), t < v }"
      })
  void aSumThatCountsARowForEachMatchIsWarned(String body) {
    assertThat(check(body).diagnostics())
        .singleElement()
        .satisfies(found -> assertThat(found.message()).contains("once for each `v`"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9 < sum m : { sale{shop: d, pence: m}, scan{shop: d, at: _v}, _v < 5 }",
        "9 < sum m : { sale{shop: d, at: t, pence: m}, scan{shop: d, at: v}, v = t + 1 }",
        "9 < sum m : { sale{shop: d, pence: m}, region(d, v), v != g }",
        "9 < sum u - t : { sale{shop: d, at: t}, scan{shop: d, at: u} }",
        "9 < sum m : { sale{item: i, at: t, pence: m}, fee{item: i, kind: \"k\", pence: v} @ t, v > 0 }",
        "9 < sum m : { sale{shop: d, pence: m}, scan{shop: d, at: v}, v = max u : scan{shop: d, at: u} }",
        "9 < sum m : { sale{shop: d, pence: m}, scan{shop: d, at: v}, !{ scan{shop: d, at: u}, u > v } }",
        "9 < sum m : { sale{item: i, at: t, pence: m}, on(i) @ t }. .state on(i: symbol) +on(i) @ t :- sale{item: i, at: t}"
      })
  void oneWithASingleMatchOrThatAsksForEachIsNot(String body) {
    assertThat(check(body).diagnostics()).isEmpty();
  }

  private static Sums.Stored stored(String body) {
    return Language.storedSums(
        Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow(),
        new Source("r.dl", RULES + body));
  }

  @Test
  void theMarkOfFormats10IsNoPartOfWhatTheAuthorSees() {
    String unfinished = ".decl r(n: number)\nr(n) :- n = sum 1 : { r(_) }";
    var stored = new Source("r.dl", unfinished + MARK);
    assertThat(new LinkedText(stored.text()).ownText()).isEqualTo(unfinished);
    assertThat(Diagnostics.render(Language.parse(stored).diagnostics()))
        .isEqualTo(
            Diagnostics.render(Language.parse(new Source("r.dl", unfinished)).diagnostics()));
  }
}
