package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Diagnostic;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoneVariablesTest {
  private static List<Diagnostic> check(String body) {
    return Examples.check(".decl r(p: symbol) .output r\nr(parcel) :- " + body + ".").diagnostics();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scan{parcel: parcel, status: arrive}",
        "scan{parcel: parcel, depot: d}, region(d, arrive)",
        "scan{parcel: parcel, status: s}, s = arrive",
        "scan{parcel: parcel, status: s}, arrive = s",
        "(scan{parcel: parcel, status: arrive} ; scan_late{parcel: parcel, status: arrive})",
        "scan{parcel: parcel}, !{ scan{parcel: parcel, status: arrive} }",
        "scan{parcel: parcel, status: arrive}, scan{parcel: parcel, status: arrive}",
        "scan{parcel: parcel, status: arrive}, !{ scan_late{parcel: parcel, status: arrive} }",
        "scan{parcel: parcel, status: s}, scan{status: z}, s = arrive, z = arrive",
        "scan{parcel: parcel}, !{ scan{status: arrive, at: 1} }, 1 < count : scan{status: arrive}",
        "scan{parcel: parcel}, 2 < count : { scan{parcel: parcel, status: arrive} }"
      })
  void forgottenQuotesGetOneWarningAtTheWord(String body) {
    assertThat(check(body))
        .isNotEmpty()
        .hasSizeLessThanOrEqualTo(body.split("arrive", -1).length - 1)
        .allSatisfy(
            found -> {
              assertThat(found.severity()).isEqualTo(Diagnostic.Severity.WARNING);
              assertThat(found.labels().getFirst().span().text()).isEqualTo("arrive");
              assertThat(found.help().orElseThrow()).contains("\"arrive\"", "_arrive");
            });
  }

  @Test
  void soDoCodesAndMisspellings() {
    assertThat(check("scan{parcel: parcel, depot: d007, route: A}, !{ scan{parcel: parcle} }"))
        .map(found -> found.labels().getFirst().span().text())
        .containsExactly("d007", "A", "parcle");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scan{parcel: parcel, status: \"arrive\"}",
        "scan{parcel: parcel, status: _arrive}",
        "scan{parcel: parcel, depot: d, route: route, status: x, at: seen}",
        "scan{parcel: parcel, depot: here}, region(here, _)",
        "scan{parcel: parcel, depot: here}, scan{parcel: box, depot: here}, scan{parcel: box}",
        "scan{parcel: parcel, status: same}, scan{status: same}",
        "scan{parcel: parcel, status: old_status, route: r1}, scan{status: old_status, route: r1}",
        "scan{parcel: parcel, status: _kind}, scan{status: _kind}",
        "scan{parcel: parcel, status: kind}, scan{status: kind}, kind != \"a\"",
        "scan{parcel: parcel, status: before}, scan{status: after}, before = after",
        "scan{parcel: parcel, route: way}, route_stop(way, _)",
        "scan{parcel: parcel, depot: d}, region(d, part), region(\"d001\", part)",
        "scan{parcel: parcel, depot: here}, (here = \"a\" ; parcel = \"b\")",
        "scan{parcel: parcel, depot: d}, total = count : { scan{parcel: p, depot: d} }",
        "scan{parcel: parcel}, 1 < count distinct here : { scan{parcel: parcel, depot: here} }"
      })
  void soundRulesGetNone(String body) {
    assertThat(check(body)).isEmpty();
  }

  @Test
  void aCodeThatLacksItsQuotesTwiceGetsOneEvenInAKey() {
    assertThat(check("scan{parcel: parcel, depot: d007}, scan{depot: d007}"))
        .map(found -> found.labels().getFirst().span().text())
        .containsExactly("d007");
  }

  @Test
  void aRuleWithAnErrorGetsOnlyThat() {
    assertThat(check("scan{parcel: parcle}"))
        .map(Diagnostic::severity)
        .containsExactly(Diagnostic.Severity.ERROR);
  }
}
