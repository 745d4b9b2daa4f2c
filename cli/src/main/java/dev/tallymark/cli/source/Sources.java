package dev.tallymark.cli.source;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** What the tools that read an analyst's files have in common. */
public final class Sources {
  public static final String SCHEMA_FILE = "schema.dl";

  private Sources() {}

  /** The {@code schema.dl} beside a file, or in the nearest directory above it. */
  public static Optional<Path> schemaNear(Path file) {
    return Stream.iterate(
            file.toAbsolutePath().normalize().getParent(), Objects::nonNull, Path::getParent)
        .map(directory -> directory.resolve(SCHEMA_FILE))
        .filter(Files::isRegularFile)
        .findFirst();
  }

  /** A program that reads files is for {@code eval}, so it is explained as that would run it. */
  public static Result<Explanation> explain(Schema schema, Source source) {
    Result<Explanation> onFleet = Compiler.explain(schema, source);
    return onFleet.diagnostics().stream().anyMatch(d -> d.code().equals("input-in-fleet"))
        ? Compiler.explain(schema, source, new Layout.OneProcess())
        : onFleet;
  }
}
