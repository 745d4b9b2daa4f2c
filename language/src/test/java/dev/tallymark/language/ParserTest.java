package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Source;
import dev.tallymark.language.syntax.Statement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ParserTest {
  @Test
  void readsTheNorthgateExamples() throws IOException {
    try (var files =
        Files.walk(Path.of(System.getProperty("tallymark.home"), "examples/northgate"))) {
      for (Path file : files.filter(f -> f.toString().endsWith(".dl")).toList()) {
        var parsed = Language.parse(new Source(file.toString(), Files.readString(file)));
        assertThat(Diagnostics.render(parsed.diagnostics())).isEmpty();
        assertThat(parsed.orElseThrow().all(Statement.Declaration.class)).isNotEmpty();
      }
    }
  }
}
