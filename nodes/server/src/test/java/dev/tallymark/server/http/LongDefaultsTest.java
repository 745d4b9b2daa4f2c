package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongDefaultsTest {
  /** The second line has an escape, and so takes the other parser. */
  @ParameterizedTest
  @ValueSource(
      strings = {"{\"depot\":\"d000\",\"at\":1}\n", "{\"dep\\u006ft\":\"d000\",\"at\":1}\n"})
  void aSmallBodyIsRefusedAsSoonAsItsDefaultsHaveMadeItTooLarge(String line) {
    String text =
        ".stream ping(depot: symbol owner, at: time clock, terms: symbol = \"%s\")"
            .formatted("x".repeat(60_000));
    Schema schema = Language.schema(new Source("schema.dl", text)).orElseThrow();
    Relation ping = schema.streams().getFirst();
    var facts = new FactLines(ping, schema.layout(ping), "d000", TimeRule.MILLISECONDS);

    assertThatThrownBy(() -> facts.accept(line.repeat(1_000).getBytes(UTF_8)))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("With their defaults");
    assertThat((long) facts.bytes()).isLessThan(FactLines.MAX_ROWS_BYTES + 61_000);
  }
}
