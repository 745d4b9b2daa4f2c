package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferencesTest {
  private static final String ACCOUNT =
      ".reference account(customer: symbol key, at: time clock, tier: symbol)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          .reference r(k: symbol, at: time clock)                       | has no `key` column
          .reference r(k: symbol key)                                   | has no `clock` column
          .reference r(k: symbol key, at: time clock key)               | the clock cannot be a part of the key
          .reference r(k: float key, at: time clock)                    | cannot be a `float`
          .reference r(k: number key = 1, at: time clock)               | cannot have a default
          .reference r(k: symbol key, d: symbol owner, at: time clock)  | has no `owner`
          .reference r(k: symbol key, n: symbol private, at: time clock) | has no `private` column
          .reference r(k: symbol key, at: time clock, _deleted: number) | cannot have a column named `_deleted`
          .reference r(k: symbol key, at: time clock) late 1h           | only a stream has
          .stream s(k: symbol key, d: symbol owner, at: time clock)     | only a reference's columns
          """)
  void aBadDeclarationIsRefusedWithItsCause(String schema, String cause) {
    Result<Schema> result = Language.schema(new Source("schema", schema));
    assertThat(result.value()).isEmpty();
    assertThat(Diagnostics.render(result.diagnostics())).contains(cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          o(k) :- account{tier: k}.                    | is a reference, and needs a time
          o(k) :- account{tier: k} @ t.                | `t`
          o(k) :- account{tier: k, _deleted: 1} @ 5.   | has no column `_deleted`
          o(k) :- account(_, _, k, 1) @ 5.             | has 3 columns, not 4
          o(k) :- account_late{tier: k} @ 5.           | has no late rows
          +account("a", 1, "b") @ 1.                   | a rule cannot add to `account`
          .output account                              | cannot be an output
          .late account 1h                             | has no late rows
          """)
  void soIsABadUse(String rule, String cause) {
    Schema schema = Language.schema(new Source("schema", ACCOUNT)).orElseThrow();
    Result<Program> result =
        Language.check(schema, new Source("rules", ".decl o(k: symbol)\n" + rule));
    assertThat(result.value()).isEmpty();
    assertThat(Diagnostics.render(result.diagnostics())).contains(cause);
  }

  @Test
  void theManualsExamplePasses() throws IOException {
    List<String> blocks =
        Pattern.compile("```(?:schema|datalog)\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Examples.HOME.resolve("docs/references.md")))
            .results()
            .map(block -> block.group(1))
            .toList();
    Schema schema = Language.schema(new Source("schema", blocks.getFirst())).orElseThrow();
    assertThat(Language.check(schema, new Source("rules", blocks.get(1))).diagnostics()).isEmpty();
  }
}
