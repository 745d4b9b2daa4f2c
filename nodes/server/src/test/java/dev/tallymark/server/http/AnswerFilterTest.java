package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerFilterTest {
  private static final Relation WEIGHTS =
      new Relation(
          "weights",
          List.of(new Column("grams", Type.FLOAT, Column.Role.PLAIN)),
          new Relation.Derived(),
          Span.NOWHERE);
  private static final Relation ROUTES =
      new Relation(
          "routes",
          List.of(new Column("route", Type.SYMBOL, Column.Role.PLAIN)),
          new Relation.Derived(),
          Span.NOWHERE);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "==Bern",
        "!==Bern",
        "<>Bern",
        "=>Bern",
        "=<Bern",
        "=\"Bern\"",
        "!='Bern'",
        "=“Bern”",
        "= Bern"
      })
  void anotherLanguagesOperatorOrQuotesAreNoPartOfASymbol(String rest) {
    assertThatThrownBy(() -> AnswerFilter.condition(ROUTES, "route" + rest, TimeRule.UNKNOWN))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("no quotes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Bad Ems", "'s-Hertogenbosch", "a=b", "QQ==", "A->B", "12\""})
  void aSymbolMayHaveSuchSignsElsewhere(String route) {
    assertThat(
            AnswerFilter.condition(ROUTES, "route=" + route, TimeRule.UNKNOWN)
                .holds(List.of(route)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"=Bern", "\"Bern\"", " Bern", "<none>"})
  void twoBoundsFindAnySymbol(String route) {
    assertThat(
            AnswerFilter.condition(ROUTES, "route>=" + route, TimeRule.UNKNOWN)
                .holds(List.of(route)))
        .isTrue();
    assertThat(
            AnswerFilter.condition(ROUTES, "route<=" + route, TimeRule.UNKNOWN)
                .holds(List.of(route)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.3e18", "2.3e+18", "2.3E 18"})
  void anExponentMayHaveAPlusSign(String written) {
    List<Object> row = List.of(Double.doubleToLongBits(2.3e18));

    assertThat(AnswerFilter.condition(WEIGHTS, "grams=" + written, TimeRule.UNKNOWN).holds(row))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"<", "<=", ">", ">=", "=", "!="})
  void notANumberIsOnlyUnequalToANumber(String operator) {
    List<Object> row = List.of(Double.doubleToLongBits(Double.NaN));

    assertThat(
            AnswerFilter.condition(WEIGHTS, "grams" + operator + "100", TimeRule.UNKNOWN)
                .holds(row))
        .isEqualTo(operator.equals("!="));
  }
}
