package dev.tallymark.cli.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.NewRules;
import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.CompileBudget;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.server.StartupCost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  public static Result<Source> read(Path file) {
    try {
      return Result.of(
          new Source(file.toString(), new String(Files.readAllBytes(file), UTF_8)), List.of());
    } catch (IOException e) {
      String why = Files.exists(file) ? e.getMessage() : "there is no such file";
      return Result.refused(
          List.of(
              Diagnostic.error(
                  "unreadable-file", "cannot read " + file + ": " + why, Span.NOWHERE, "")));
    }
  }

  /** A program that reads files is for {@code eval}, so it is explained as that would run it. */
  public static Result<Explanation> explain(Schema schema, Source source) {
    Result<Explanation> onFleet = explainForAFleet(schema, source);
    return onFleet.diagnostics().stream().anyMatch(d -> d.code().equals("input-in-fleet"))
        ? Compiler.explain(schema, source, new Layout.OneProcess())
        : onFleet;
  }

  /** Refuses also a plan that is too large for a fleet to store or to start. */
  public static Result<Explanation> explainForAFleet(Schema schema, Source source) {
    return new CompileBudget()
        .limit(
            source,
            () ->
                asNewRules(Language.check(schema, source))
                    .then(both -> ifItCanStart(source, both)));
  }

  private static Result<Compiler.Explained> asNewRules(Result<Program> checked) {
    return Compiler.compileAndExplain(checked, Compiler.SEVERAL_SHARDS)
        .then(both -> Result.of(both, NewRules.refusals(checked.orElseThrow(), both.plan())));
  }

  private static Result<Explanation> ifItCanStart(Source source, Compiler.Explained both) {
    return CompiledProgram.of(source, both.plan(), both.lookBack())
        .then(compiled -> StartupCost.checkWithoutTables(source, both.plan(), compiled.outline()))
        .then(_ -> Result.of(both.explanation(), List.of()));
  }
}
