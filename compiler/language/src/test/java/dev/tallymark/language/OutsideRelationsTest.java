package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.parse.OutsideRelations;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutsideRelationsTest {
  private static final String PROGRAM =
      ".decl o(t: time) .output o o(bucket(t, 1h) + (1)) :- used(t).";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | other(bucket(t, 1h)) :- customs{at: t}.
          false | other(t + (1)) :- customs{at: t}.
          false | +other(1) @ bucket(t, 1h) :- customs{at: t}.
          false | .decl other, used(t: time) other(t) :- customs{at: t}.
          true  | .decl other, used(t: time) used(t) :- customs{at: t}.
          true  | other(bucket(t, 1h)), used(t) :- customs{at: t}.
          true  | +other(1) @ bucket(t, 1h), used(t) :- customs{at: t}.
          true  | +other(1) @ t :- customs{at: t}. used(t) :- scan{at: t}, other(1) @ t.
          """)
  void aModulesRuleCountsOnlyIfTheProgramDependsOnIt(boolean counts, String module) {
    var linked = new LinkedText(PROGRAM + LinkedText.section("m", 1, module));

    assertThat(OutsideRelations.of(linked).contains("customs")).isEqualTo(counts);
  }
}
