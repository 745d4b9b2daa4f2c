package dev.tallymark.language.core;

/** A stretch of a source text, as character offsets: {@code start} inclusive, {@code end} not. */
public record Span(Source source, int start, int end) {
  /** For what no analyst wrote. */
  public static final Span NOWHERE = new Span(new Source("", ""), 0, 0);

  public String text() {
    return CompileBudget.read(source.text().substring(start, end));
  }

  @Override
  public String toString() {
    return source.name() + "@" + start;
  }
}
