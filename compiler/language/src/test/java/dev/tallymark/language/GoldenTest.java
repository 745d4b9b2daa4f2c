package dev.tallymark.language;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Each source under {@code golden} against the text beside it: its diagnostics, then its lowered
 * rules. {@code -Dgolden.update=true} rewrites those texts; read the difference before committing.
 */
class GoldenTest {
  static final Path GOLDEN = Examples.HOME.resolve("compiler/language/src/test/resources/golden");

  @TestFactory
  Stream<DynamicTest> sources() {
    return Examples.files(GOLDEN).stream()
        .map(file -> DynamicTest.dynamicTest(file.getFileName().toString(), () -> compare(file)));
  }

  private static void compare(Path file) throws IOException {
    String actual = outcome(Examples.read(file));
    Path expected = file.resolveSibling(file.getFileName().toString().replace(".dl", ".txt"));
    // Saves editing the expected texts by hand. It is off because the test then cannot fail. Turn
    // it on after an intended change to diagnostics or lowering. The gain was not measured, and no
    // journal entry covers this switch.
    if (Boolean.getBoolean("golden.update")) {
      Files.writeString(expected, actual);
    }
    assertThat(actual).isEqualTo(Files.readString(expected));
  }

  private static String outcome(Source source) {
    if (source.name().startsWith("schema")) {
      return Diagnostics.render(Language.schema(source).diagnostics());
    }
    Result<Program> result = Language.check(Examples.SCHEMA, source);
    result.value().ifPresent(WellFormed::check);
    return Diagnostics.render(result.diagnostics()) + result.value().map(Printed::of).orElse("");
  }
}
