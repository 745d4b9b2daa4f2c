package dev.tallymark.language;

import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.language.parse.Parser;
import dev.tallymark.language.syntax.Tree;

/** The front of the compiler. */
public final class Language {
  private Language() {}

  /** The syntax of a schema or a program. */
  public static Result<Tree> parse(Source source) {
    return Parser.parse(source);
  }

  public static Result<Schema> schema(Source source) {
    throw new UnsupportedOperationException("schemas are parsed but not yet checked");
  }

  public static Result<Program> check(Schema schema, Source source) {
    throw new UnsupportedOperationException("programs are parsed but not yet checked");
  }
}
