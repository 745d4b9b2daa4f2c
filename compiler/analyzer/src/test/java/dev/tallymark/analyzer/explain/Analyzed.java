package dev.tallymark.analyzer.explain;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.language.Diagnostics;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Analyzes programs over the Northgate schema, and puts the outcome in words. */
public final class Analyzed {
  public static final Path NORTHGATE =
      Path.of(System.getProperty("tallymark.home"), "examples", "northgate");

  /** Nothing is blinded, so that tests can compute from parcel numbers anywhere. */
  public static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema.dl",
                  read(NORTHGATE.resolve("schema.dl")).text().replace(" blinded,", ",")))
          .orElseThrow();

  private Analyzed() {}

  public static Source read(Path file) {
    try {
      return new Source(file.getFileName().toString(), Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Source example(String name) {
    return read(NORTHGATE.resolve("programs").resolve(name + ".dl"));
  }

  public static Program program(String text) {
    return accepted(Language.check(SCHEMA, new Source("test.dl", text)));
  }

  public static Analysis analysis(String text) {
    return accepted(Analyzer.analyze(program(text)));
  }

  /** The needs of the points in the rules for one relation: "stream, depots, through". */
  public static List<String> needs(String relation, String text) {
    Analysis analysis = analysis(text);
    List<Analysis.Verdict> own =
        analysis.points().stream()
            .filter(v -> v.rule().head().relation().equals(relation))
            .toList();
    return new PointReports(analysis)
        .needs(own).stream().map(n -> n.stream() + ", " + n.depots() + ", " + n.through()).toList();
  }

  public static List<String> words(List<Wait> waits) {
    return waits.stream()
        .map(w -> Words.stream(w) + ", " + Words.depots(w) + ", " + Words.through(w.through()))
        .toList();
  }

  /** What the analyzer finds wrong with a program that the checker accepts. */
  public static List<Diagnostic> errors(String text) {
    return Analyzer.analyze(program(text)).diagnostics();
  }

  private static <T> T accepted(Result<T> result) {
    return result
        .value()
        .orElseThrow(() -> new AssertionError(Diagnostics.render(result.diagnostics())));
  }
}
