package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.rules.ShortSums;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShortSumsTest {
  private static final String SCHEMA =
      """
      .stream sale(item: symbol, shop: symbol owner, at: time clock, pence: number)
      .stream scan(shop: symbol owner, route: symbol, parcel: symbol blinded, status: symbol, at: time clock) late 1h
      .static region(shop: symbol, name: symbol)
      .static tariff(item: symbol, pence: number)
      """;

  private static Result<Program> check(String body) {
    return Language.check(
        Language.schema(new Source("schema.dl", SCHEMA)).orElseThrow(),
        new Source("r.dl", ".decl r(g: symbol) .output r r(g) :- region(_, g), " + body + "."));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9 < sum m : { sale{shop: d, pence: m}, region(d, g) }",
        "9.0 < mean m : { sale(_, d, _, m), region(d, g) }",
        "9 < sum 2 * m : { sale{shop: d, pence: m}, region(d, g) }",
        "9 < sum n : { sale{shop: d, pence: m}, region(d, g), n = 2 * m }",
        "9 < sum m : { sale{shop: d, pence: m}, region(e, g), d = e }",
        "9 < sum m : { sale{item: g, shop: d, pence: m}, region(d, n) }",
        "9 < sum m : { sale{item: i}, tariff(i, m) }",
        "9 < sum 1 : { sale{shop: d}, region(d, g) }",
        "9 < sum 250 : { sale{shop: d, pence: _m}, region(d, g) }",
        "9 < sum 250 : { scan{shop: d, status: _s}, region(d, g) }",
        "9 < sum 250 : { scan{shop: _d}, region(_e, g) }",
        "tariff(g, c), 9 < sum c : { sale{shop: d}, region(d, g) }",
        "tariff(g, c), 9 < sum c : { sale{shop: d, pence: c}, region(d, g) }",
        "tariff(g, c), 9 < sum n : { sale{shop: d}, region(d, g), n = 2 * c }",
        "9 < sum 250 : { sale{shop: d}, region(d, n) }",
        "9 < sum 250 : { sale{shop: d, at: t}, t < 1d, region(d, g) }",
        "9 < sum 250 : { sale{shop: d}, sale{item: i, shop: d, pence: 0} }",
        "9 < sum 250 : { region(_, i), tariff(i, m) }",
        "9 < sum m : { sale{shop: d, at: t, pence: m}, t < 1d, region(d, g) }",
        "9 < sum m : { sale{item: i, shop: d, pence: m}, region(i, g) }",
        "9 < sum m : { sale{item: i, shop: d, pence: m}, i != \"a\", region(d, g) }",
        "9 < sum 250 : { sale{shop: d, pence: m}, m > 0, region(d, g) }",
        "9 < sum 250 : { sale{shop: d, pence: m}, m = range(1, 5), region(d, g) }",
        "9 < sum 250 : { sale{shop: d, pence: m}, !tariff(_, m), region(d, g) }",
        "9 < sum if(m > 0, 250, 0) : { sale{shop: d, pence: m}, region(d, g) }",
        "9 < sum c : { sale{shop: g, at: t}, t < 1d, tariff(i, c) }",
        "9 < sum c : { sale{shop: g}, sale(i, \"rates\", t, c) }",
        "9 < sum n : { sale{shop: g}, n = max m : { tariff(_, m) } }",
        "9 < sum m : { sale{pence: m}, m > count : { region(_, g) } }",
        "!{ 9 < sum m : { sale{shop: d, pence: m}, region(d, g) } }",
        "(g = \"a\" ; g = \"b\"), 9 < sum m : { sale{shop: d, pence: m}, region(d, g) }"
      })
  void aSumThatTakesEqualValuesForOneIsFoundOnce(String body) {
    Result<Program> checked = check(body);
    assertThat(checked.diagnostics()).extracting(Diagnostic::code).contains("uncounted-wildcard");
    assertThat(ShortSums.in(checked.orElseThrow())).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "9 < sum m : { sale{pence: m} }",
        "9 < sum 250 : { scan{shop: d, parcel: _p}, region(d, g) }",
        "9 < sum m : { sale{shop: d, pence: m}, !region(d, g) }",
        "9 < sum m : { sale{item: i, shop: d, pence: m}, region(d, g) }",
        "9 < sum m : { sale{item: i, shop: d, at: t, pence: m}, t < 1d, region(d, _) }",
        "9 < sum m : { sale(i, d, t, m), i != \"a\", region(d, _) }",
        "9 < sum m : { sale{shop: d, pence: m, item: _item, at: _at}, region(d, g) }",
        "9 < sum m : { tariff(i, m), region(i, g) }",
        "9 < sum 250 : { sale{shop: g} }",
        "9 < sum 250 : { sale{item: i, shop: d}, region(d, g) }",
        "9 < sum 250 : { sale{item: i, shop: d}, region(d, _) }",
        "9 < sum 250 : { sale(i, d, t, m), region(d, _) }",
        "9 < sum 250 : { tariff(d, 1), region(d, g) }",
        "9 < count : { sale{shop: d}, region(d, g) }",
        "9 < median m : { sale{shop: d, pence: m}, region(d, g) }",
        "9 < max m : { sale{shop: d, pence: m}, region(d, g) }"
      })
  void noOtherAggregateIs(String body) {
    assertThat(ShortSums.in(check(body).orElseThrow())).isEmpty();
  }

  @Test
  void theRefusalShowsBothWaysToWriteIt() {
    Program program = check("9 < sum m : { sale{shop: d, pence: m}, region(d, g) }").orElseThrow();
    assertThat(Diagnostics.render(ShortSums.in(program)))
        .contains("error[uncounted-wildcard]", "sale{..., item: _item, at: _at}", "once(g, d, m)");
  }
}
