package dev.tallymark.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableTest {
  @Test
  void valuesThatDifferOnlyInControlCharactersPrintDifferently() {
    assertThat(
            Stream.of("é日", "a b", "a\0", "a\1", "a\177", "a\205", "")
                .map(value -> Table.printable(Table.unambiguous(value))))
        .containsExactly(
            "é日",
            "\"a b\"",
            "\"a\\u0000\"",
            "\"a\\u0001\"",
            "\"a\\u007F\"",
            "\"a\\u0085\"",
            "\"\"");
  }
}
