package dev.tallymark.language.parse;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The features of Soufflé that this language leaves out, each with what to do instead. */
enum Unsupported {
  RECORDS("records", "give each field a column of its own"),
  ALGEBRAIC_TYPES("algebraic data types", "give each branch a relation of its own"),
  COMPONENTS("components", "declare the relations at the top level"),
  USER_FUNCTORS("user-defined functors", "use the built-in functions, or a `.static` table"),
  LATTICES("lattices", "use a `min` or `max` aggregate"),
  INCLUDES("includes", "a program is one file: paste the other in"),
  PREPROCESSOR("preprocessor directives", "a program is one file, with no macros"),
  LIMIT_SIZE("size limits", "bound the recursion with a comparison"),
  EQUIVALENCES("equivalence relations", "write the reflexive, symmetric and transitive rules"),
  SUBSUMPTION("subsumption rules", "select the best tuples with `min`, `max` or `!{ ... }`"),
  DEBUGGING("debugging aids", "remove it");

  private final String plural;
  private final String help;

  Unsupported(String plural, String help) {
    this.plural = plural;
    this.help = help;
  }

  Diagnostic at(Span span, String written) {
    String message = plural + " (`" + written + "`) are not supported";
    return Diagnostic.error("not-supported", message, span, "a Soufflé feature").help(help);
  }

  static Diagnostic orderDependent(Span span, String written, String help) {
    String message = "`" + written + "` depends on the order of evaluation";
    return Diagnostic.error("order-dependent", message, span, "refused")
        .note("answers must be the same in whatever order facts arrive, on every node")
        .help(help);
  }

  /** The first use of each feature that the grammar cannot read. */
  static Collection<Diagnostic> scan(List<Token> tokens, Places places) {
    var found = new LinkedHashMap<String, Diagnostic>();
    for (int i = 0; i < tokens.size(); i++) {
      Diagnostic use = useAt(tokens, i, places);
      if (use != null) {
        found.putIfAbsent(use.help().orElseThrow(), use);
      }
    }
    return found.values();
  }

  private static @Nullable Diagnostic useAt(List<Token> tokens, int i, Places places) {
    Token token = tokens.get(i);
    String text = token.getText();
    Span span = places.of(token);
    boolean beforeName = typeAt(tokens, i + 1) == RulesLexer.IDENT;
    int before = typeAt(tokens, i - 1);
    return switch (text) {
      case "[", "nil" -> RECORDS.at(span, text);
      case "$" ->
          beforeName
              ? ALGEBRAIC_TYPES.at(span, text)
              : orderDependent(span, text, "`$` is `autoinc`: identify a tuple by its own columns");
      case "{" ->
          typeAt(tokens, i - 4) == RulesLexer.TYPE && tokens.get(i - 2).getText().equals("=")
              ? ALGEBRAIC_TYPES.at(span, text)
              : null;
      case "@" ->
          beforeName
                  && typeAt(tokens, i + 2) == RulesLexer.LPAREN
                  && before != RulesLexer.RPAREN
                  && before != RulesLexer.RBRACE
              ? USER_FUNCTORS.at(span, text)
              : null;
      case ".comp", ".init", ".override" -> COMPONENTS.at(span, text);
      case ".functor" -> USER_FUNCTORS.at(span, text);
      case ".lattice" -> LATTICES.at(span, text);
      case ".include", ".once" -> INCLUDES.at(span, text);
      case ".limitsize" -> LIMIT_SIZE.at(span, text);
      case "debug_delta" -> DEBUGGING.at(span, text);
      case "choice-domain" -> orderDependent(span, text, "choose with `min` or `max`");
      default -> isPreprocessor(token) ? PREPROCESSOR.at(span, text) : null;
    };
  }

  private static boolean isPreprocessor(Token token) {
    return token.getType() == RulesLexer.PREPROCESSOR
        && token
            .getText()
            .matches("#\\s*(include|define|undef|if|ifn?def|elif|else|endif|pragma|line)");
  }

  private static int typeAt(List<Token> tokens, int i) {
    return i >= 0 && i < tokens.size() ? tokens.get(i).getType() : Token.EOF;
  }
}
