package dev.tallymark.cli.lsp;

import dev.tallymark.analyzer.explain.Explanation;
import dev.tallymark.cli.source.Sources;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.seal.Invariant;
import java.util.List;
import java.util.Optional;
import org.eclipse.lsp4j.Position;
import org.eclipse.lsp4j.Range;

/**
 * One version of a file, with its modules and its schema. A source's name is its URI; a schema's
 * schema is itself.
 */
record Draft(Source source, Result<Source> linked, Optional<Source> schemaSource) {
  Result<Schema> schema() {
    return schemaSource.map(Language::schema).orElse(Result.of(Schema.EMPTY, List.of()));
  }

  /** A schema has diagnostics and no explanation. */
  Result<Explanation> explain() {
    try {
      return schemaSource.equals(Optional.of(source))
          ? Result.refused(schema().diagnostics())
          : schema().then(known -> linked.then(whole -> Sources.explain(known, whole)));
    } catch (RuntimeException | StackOverflowError | Invariant.Broken bug) {
      return Result.refused(
          List.of(
              Diagnostic.error(
                  "compiler-failed",
                  "the compiler failed on this program: " + bug,
                  Span.NOWHERE,
                  "")));
    }
  }

  /** The protocol counts in UTF-16, as Java does. */
  int offset(Position position) {
    String text = source.text();
    int start = 0;
    for (int line = 0; line < position.getLine() && start < text.length(); line++) {
      start = endOfLine(text, start) + 1;
    }
    return start >= text.length()
        ? text.length()
        : Math.min(start + position.getCharacter(), endOfLine(text, start));
  }

  static Range range(Span span) {
    return new Range(
        position(span.source().text(), span.start()), position(span.source().text(), span.end()));
  }

  private static Position position(String text, int offset) {
    int line = (int) text.chars().limit(offset).filter(c -> c == '\n').count();
    return new Position(line, offset - text.lastIndexOf('\n', offset - 1) - 1);
  }

  private static int endOfLine(String text, int from) {
    int end = text.indexOf('\n', from);
    return end < 0 ? text.length() : end;
  }
}
