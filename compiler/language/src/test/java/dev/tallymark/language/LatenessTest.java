package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.SchemaAddition;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.declare.SchemaComparison;
import dev.tallymark.language.rules.LateUnions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatenessTest {
  private static final String PLAIN =
      ".static site(d: symbol) .stream scan(p: symbol, d: symbol owner, at: time clock)";
  private static final String LATE = PLAIN + " offsite 3d late 6h";
  private static final String RULE = ".decl out(p: symbol) .output out out(p) :- scan{p: p}.\n";

  @Test
  void theSchemaGivesTheDefaultAndAProgramOverridesIt() {
    assertThat(latenessOf(PLAIN, RULE)).isEmpty();
    assertThat(latenessOf(LATE, RULE)).isEqualTo(Map.of("scan", 21_600_000L));
    assertThat(latenessOf(LATE, RULE + ".late scan 15m")).isEqualTo(Map.of("scan", 900_000L));
    assertThat(latenessOf(PLAIN, ".late scan 1d " + RULE)).isEqualTo(Map.of("scan", 86_400_000L));
  }

  @Test
  void aLatenessOfZeroChangesNoRule() {
    Program program = check(LATE, RULE + ".late scan 0s").orElseThrow();
    assertThat(LateUnions.asWritten(program).rules()).isEqualTo(program.rules());
    assertThat(LateUnions.latenessIn(program)).isEqualTo(Map.of("scan", 0L));
  }

  @Test
  void aRelationMayStillBeNamedLate() {
    String program = ".decl late(p: symbol)\nlate(\"a\").late(\"b\").late{p: \"c\"}. .output late";
    assertThat(check(PLAIN, program).orElseThrow().rules()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          .late scan                       | write `.late scan 15m`
          .late scan 15                    | write `.late scan 15m`
          .late scan -1h                   | write `.late scan 15m`
          .late 15m                        | write `.late scan 15m`
          .late scna 15m                   | `scan`
          .late site 15m                   | the streams are scan
          .late scan_late 15m              | write `.late scan`
          .late scan 1h .late scan 2h      | keep one
          .late scan 99999d                | at most `36500d`
          .lat scan 1h                     | `.late`
          out(p) :- scan_late{p: p}.       | add the line `.late scan 0s`
          .output scan_late                | add the line `.late scan 0s`
          .decl other(p: symbol) late 1h   | A program writes `.late scan 6h`
          """)
  void aMistakeIsToldWhatToWrite(String text, String help) {
    Result<Program> checked = check(LATE, RULE + text);
    assertThat(checked.value()).isEmpty();
    assertThat(checked.diagnostics().getFirst().help().orElseThrow()).contains(help);
  }

  @Test
  void aStreamThatIsAnOutputItselfWarnsThatItLacksLateFacts() {
    assertThat(check(LATE, ".output scan").diagnostics())
        .extracting(Diagnostic::code)
        .containsExactly("late-facts-left-out");
  }

  @Test
  void aSchemaMayGainItButNotChangeOrLoseIt() {
    SchemaAddition added = addition(PLAIN, PLAIN + " late 6h").orElseThrow();
    assertThat(added.applyTo(schema(PLAIN), schema(PLAIN + " late 6h")).latenessOf(0))
        .hasValue(21_600_000);
    assertThat(addition(LATE, LATE).orElseThrow().isEmpty()).isTrue();
    assertThat(addition(PLAIN + " late 6h", PLAIN + " late 7h").value()).isEmpty();
    assertThat(addition(PLAIN + " late 6h", PLAIN).value()).isEmpty();
  }

  private static Result<SchemaAddition> addition(String before, String after) {
    return SchemaComparison.addition(schema(before), schema(after), new Source("schema.dl", after));
  }

  private static Map<String, Long> latenessOf(String schema, String program) {
    return LateUnions.latenessIn(check(schema, program).orElseThrow());
  }

  private static Result<Program> check(String schema, String program) {
    return Language.check(schema(schema), new Source("program.dl", program));
  }

  private static Schema schema(String text) {
    return Language.schema(new Source("schema.dl", text)).orElseThrow();
  }
}
