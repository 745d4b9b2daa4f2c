package dev.tallymark.language.syntax;

import dev.tallymark.language.core.Source;
import java.util.List;

/** A schema or a program as it was written: well formed, but with no name or type checked. */
public record Tree(Source source, List<Statement> statements) {
  /** The statements of one kind, in order. */
  public <T extends Statement> List<T> all(Class<T> kind) {
    return statements.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
