package dev.tallymark.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.engine.Values;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.Need;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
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

  @Test
  void theCursorOfAnAnswerThatIsLeftOutGoesToTheOneBefore() {
    var filter =
        new AnswerFilter(
            Optional.of(ROUTES.name()),
            List.of(AnswerFilter.condition(ROUTES, "route=Bern", TimeRule.UNKNOWN)));
    List<Tally.Event> events =
        List.of(
            answer("Bern", "1"),
            answer("Chur", "2"),
            answer("Bern", ""),
            answer("Chur", "4"),
            answer("Bern", ""));

    assertThat(filter.select(events)).map(Tally.Event::cursor).containsExactly("1", "4", "");
  }

  private static Tally.Answer answer(String route, String cursor) {
    byte[] row = Values.encode(List.of(route));
    return new Tally.Answer(ROUTES, row, 0, Need.NOTHING, Optional.empty(), cursor, 1, false);
  }
}
