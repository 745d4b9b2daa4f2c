package dev.tallymark.language;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The Northgate schema and programs. */
final class Examples {
  static final Path HOME = Path.of(System.getProperty("tallymark.home"));
  static final Source SCHEMA_SOURCE = read(HOME.resolve("examples/northgate/schema.dl"));
  static final Schema SCHEMA = Language.schema(SCHEMA_SOURCE).orElseThrow();

  private Examples() {}

  static List<Source> programs() {
    return files(HOME.resolve("examples/northgate/programs")).stream().map(Examples::read).toList();
  }

  static List<Path> files(Path directory) {
    try (var files = Files.list(directory)) {
      return files.filter(f -> f.toString().endsWith(".dl")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Source read(Path file) {
    try {
      return new Source(file.getFileName().toString(), Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Result<Program> check(String text) {
    return Language.check(SCHEMA, new Source("test.dl", text));
  }
}
