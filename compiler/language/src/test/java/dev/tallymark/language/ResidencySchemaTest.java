package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResidencySchemaTest {
  private static Result<Schema> schema(String text) {
    return Language.schema(new Source("schema.dl", text));
  }

  @Test
  void aStreamAndItsLateCompanionShareBlindedColumnsAndTheOffsiteLimit() {
    Schema schema =
        schema(".stream s(p: symbol blinded, d: symbol owner, t: time clock) offsite 3d")
            .value()
            .orElseThrow();
    assertThat(schema.streams()).hasSize(2);
    for (Relation stream : schema.streams()) {
      assertThat(stream.columnsWith(Column.Role.BLINDED)).containsExactly(0);
      assertThat(stream.kind()).isEqualTo(new Relation.Stream(OptionalLong.of(259_200_000)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          .stream s(d: symbol owner blinded, t: time clock)                | at most one role
          .stream s(d: symbol owner, t: time clock blinded)                | at most one role
          .stream s(n: number blinded, d: symbol owner, t: time clock)     | must be a `symbol`
          .static s(p: symbol blinded)                                     | only a stream's columns
          .static s(p: symbol) offsite 3d                                  | only a stream has
          .stream s(d: symbol owner, t: time clock) offsite                | takes one duration
          .stream s(d: symbol owner, t: time clock) offsite 1d offsite 2d  | takes one duration
          .stream s(d: symbol owner, t: time clock) ofsite 1d              | unknown limit
          """)
  void misusesAreRefused(String text, String message) {
    assertThat(schema(text).diagnostics().stream().map(Diagnostic::message))
        .anyMatch(found -> found.contains(message));
  }
}
