package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.explain.Analyzed;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Programs that a freight company would write keep state for ever only if their meaning needs it.
 */
class FreightProgramsTest {
  static Stream<Named<String>> programs() throws IOException {
    try (InputStream in = FreightProgramsTest.class.getResourceAsStream("/freight.dl")) {
      return Stream.of(
              new String(requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8).split("\n\n"))
          .map(program -> Named.of(program.lines().findFirst().orElseThrow(), program));
    }
  }

  @ParameterizedTest
  @MethodSource("programs")
  void keepsNothingForEverUnlessItsTitleSaysSo(String program) {
    Explanation explanation =
        Compiler.explain(Analyzed.SCHEMA, new Source("test.dl", program)).orElseThrow();
    assertThat(explanation.state())
        .filteredOn(Explanation.Kept::forEver)
        .hasSize(program.contains("keeps a row for each parcel") ? 1 : 0)
        .allMatch(kept -> kept.toString().contains("only the latest row of each key"));
  }
}
