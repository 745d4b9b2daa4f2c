package dev.tallymark.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.engine.files.TableFiles;
import dev.tallymark.input.TimeRule;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FactFilesTest {
  private static final Relation NAMES =
      Language.schema(new Source("schema", ".static names(name: symbol)"))
          .orElseThrow()
          .statics()
          .getFirst();

  /** Latin-1, a character cut short, an overlong NUL, a surrogate, and a code beyond Unicode. */
  @ParameterizedTest
  @ValueSource(strings = {"e9", "e697", "c080", "eda080", "f4908080"})
  void aSymbolThatIsNotUtf8IsRefusedWithItsPlace(String hex, @TempDir Path directory)
      throws IOException {
    Path file = Files.write(directory.resolve("f"), HexFormat.of().parseHex("610a61" + hex + "0a"));
    assertThatThrownBy(() -> FactFiles.read(file, NAMES))
        .hasMessageEndingWith(":2:1: column 1 (name) is not valid UTF-8");
  }

  @Test
  void aByteOrderMarkAtTheStartIsNoPartOfTheFirstValue(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("f"), "\uFEFFa\r\n\uFEFFb\n");
    assertThat(FactFiles.read(file, NAMES).stream().map(Values::decode))
        .containsExactly(List.of("a"), List.of("\uFEFFb"));
    assertThat(FactFiles.read(Files.writeString(file, "\uFEFF"), NAMES)).isEmpty();
  }

  @Test
  void aFleetThatWasFoundedWithAByteOrderMarkKeepsItsRows(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("names.facts"), "\uFEFFa\n");
    var schema = Language.schema(new Source("schema", ".static names(name: symbol)")).orElseThrow();
    assertThat(FactFiles.foundingStatics(directory, schema).values().iterator().next())
        .map(Values::decode)
        .containsExactly(List.of("\uFEFFa"));
  }

  @Test
  void aFleetsCopyHasTheRowsOfTheTableThatItWasFoundedWith(@TempDir Path directory)
      throws IOException {
    String declaration = ".static t(s: symbol, f: float, u: unsigned, at: time, n: number = 7)";
    var schema = Language.schema(new Source("schema", declaration)).orElseThrow();
    Path file = directory.resolve("t.facts");
    Files.writeString(
        file, "At, S, F, U\r1970-01-02, \" \"\"a\", 0.1, 18446744073709551615\r,,,\r");

    List<byte[]> rows =
        TableFiles.read(file, schema.statics().getFirst(), schema, TimeRule.MILLISECONDS);
    Files.write(file, TableFiles.asFoundingCopy(rows, schema.statics().getFirst(), schema));

    assertThat(FactFiles.foundingStatics(directory, schema).values().iterator().next())
        .map(Values::decode)
        .containsExactly(List.of(" \"a", Values.bits(0.1), -1L, 86_400_000L, 7L));
  }

  @Test
  void anyUnicodeTextIsReadAsItIs(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("f"), "é日😀\n\0\n");
    assertThat(FactFiles.read(file, NAMES).stream().map(Values::decode))
        .containsExactly(List.of("é日😀"), List.of("\0"));
  }
}
