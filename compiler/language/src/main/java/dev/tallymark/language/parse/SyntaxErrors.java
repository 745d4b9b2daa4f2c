package dev.tallymark.language.parse;

import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import dev.tallymark.language.grammar.RulesParser;
import dev.tallymark.language.text.Spelling;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;

/** Says in an analyst's words why the parser stopped at the current token. */
record SyntaxErrors(Places places, TokenStream tokens, int statementStart) {
  private static final List<String> DIRECTIVES =
      List.of(
          ".decl",
          ".import",
          ".output",
          ".input",
          ".type",
          ".state",
          ".late",
          ".stream",
          ".static",
          ".reference");
  private static final String DURATIONS =
      "a duration is a whole number and one of ms, s, m, h and d";

  Diagnostic describe(RulesParser parser) {
    Token found = tokens.LT(1);
    return badToken(found)
        .or(() -> spelledUnit(found))
        .or(this::notBeforeBraces)
        .or(() -> commonSlip(found))
        .orElseGet(() -> unexpected(parser, found));
  }

  private Optional<Diagnostic> badToken(Token token) {
    Span span = places.of(token);
    return Optional.ofNullable(
        switch (token.getType()) {
          case RulesLexer.OPEN_STRING ->
              error("this string has no end", span, "a `\"` is missing on this line");
          case RulesLexer.OPEN_COMMENT ->
              error("this comment has no end", part(span, 2), "no `*/` follows");
          case RulesLexer.BAD_NUMBER ->
              error(quote(token) + " is neither a number nor a duration", span, "unknown unit")
                  .help(DURATIONS + ", as in `90m`");
          case RulesLexer.STRAY -> stray(span);
          default -> null;
        });
  }

  private Diagnostic stray(Span span) {
    int character = span.source().text().codePointAt(span.start());
    String shown =
        character > ' ' && character < 127
            ? "`" + (char) character + "`"
            : "U+%04X".formatted(character);
    var error =
        error("unexpected character " + shown, part(span, Character.charCount(character)), "here");
    return switch (character) {
      case '\'', '“', '”' -> error.help("strings take straight double quotes: \"like this\"");
      case '&' -> error.help("write `,` for \"and\", and `band` for the bitwise operator");
      case '#' -> error.help("comments begin with `//`");
      default -> error;
    };
  }

  /** As in {@code 6 hours}. */
  private Optional<Diagnostic> spelledUnit(Token found) {
    if (found.getTokenIndex() == statementStart
        || (tokens.LA(-1) != RulesLexer.INTEGER && tokens.LA(-1) != RulesLexer.FLOAT)) {
      return Optional.empty();
    }
    String unit =
        switch (found.getText().toLowerCase(Locale.ROOT)) {
          case "ms", "millis", "millisecond", "milliseconds" -> "ms";
          case "s", "sec", "secs", "second", "seconds" -> "s";
          case "m", "min", "mins", "minute", "minutes" -> "m";
          case "h", "hr", "hrs", "hour", "hours" -> "h";
          case "d", "day", "days" -> "d";
          case "w", "week", "weeks" -> " * 7d";
          default -> "";
        };
    if (unit.isEmpty() || tokens.LA(2) == RulesLexer.LPAREN || tokens.LA(2) == RulesLexer.LBRACE) {
      return Optional.empty(); // an atom has that name, and a comma or a full stop is missing
    }
    Token number = tokens.LT(-1);
    Span word = places.of(found);
    var whole = new Span(word.source(), places.of(number).start(), word.end());
    String example = number.getType() == RulesLexer.INTEGER ? number.getText() + unit : "90m";
    return Optional.of(
        error("a number and " + quote(found) + " are not a duration", whole, "not a duration")
            .help(DURATIONS + ", with no space, as in `" + example + "`"));
  }

  /** The parser takes {@code not { ... }} for an atom, and so stops only inside the braces. */
  private Optional<Diagnostic> notBeforeBraces() {
    return openBracket()
        .filter(
            open -> open.getType() == RulesLexer.LBRACE && open.getTokenIndex() > statementStart)
        .map(open -> tokens.get(open.getTokenIndex() - 1))
        .filter(word -> word.getText().equalsIgnoreCase("not"))
        .map(
            word ->
                error("there is no operator " + quote(word), places.of(word), "unknown operator")
                    .help("write `!{ ... }`"));
  }

  private Optional<Diagnostic> commonSlip(Token found) {
    Span span = places.of(found);
    if (found.getTokenIndex() == statementStart) {
      if (found.getType() != RulesLexer.DOT || tokens.LA(2) != RulesLexer.IDENT) {
        return Optional.empty();
      }
      var whole = new Span(span.source(), span.start(), places.of(tokens.LT(2)).end());
      String word = "." + tokens.LT(2).getText();
      return Optional.of(
          Spelling.suggest(
              error("unknown directive `" + word + "`", whole, "not a directive"),
              word,
              DIRECTIVES,
              "the directives are " + String.join(", ", DIRECTIVES)));
    }
    Token last = tokens.LT(-1);
    String rewrite =
        switch (last.getText() + " " + found.getText()) {
          case "= =" -> "=";
          case "< >" -> "!=";
          case "= <" -> "<=";
          case "= >" -> ">=";
          default -> last.getText().equals("not") ? "!" : "";
        };
    if (!rewrite.isEmpty()) {
      int end = rewrite.equals("!") ? places.of(last).end() : span.end();
      var whole = new Span(span.source(), places.of(last).start(), end);
      return Optional.of(
          error("there is no operator `" + whole.text() + "`", whole, "unknown operator")
              .help("write `" + rewrite + "`"));
    }
    if (isFold(last) && List.of(",", ")", "=", ".").contains(found.getText())) {
      return Optional.of(
          error(quote(last) + " is a reserved word", places.of(last), "this starts an aggregate")
              .help("give the variable another name, or write `n = count : { ... }`"));
    }
    return Optional.empty();
  }

  private Diagnostic unexpected(RulesParser parser, Token found) {
    Span span = places.of(found);
    if (found.getTokenIndex() == statementStart) {
      return error("expected a rule or a directive, found " + quote(found), span, "here");
    }
    Token last = tokens.LT(-1);
    Span end = new Span(span.source(), places.of(last).end(), places.of(last).end());
    boolean nextLine = found.getLine() > last.getLine() || found.getType() == Token.EOF;
    String wanted = wanted(parser);
    if (wanted.contains("`.`") && nextLine) {
      boolean indented = found.getCharPositionInLine() > 0 && found.getType() == RulesLexer.IDENT;
      return error(
              "expected " + wanted + ", found " + quote(found), end, "something is missing here")
          .help(indented ? "separate subgoals with `,`" : "end the rule with `.`");
    }
    var error =
        error(
            "expected " + wanted + ", found " + quote(found),
            found.getType() == Token.EOF ? end : span,
            "expected " + wanted);
    Optional<Token> open = openBracket();
    if (open.isPresent() && (wanted.contains("`)`") || wanted.contains("`}`"))) {
      error = error.label(places.of(open.get()), "this bracket is still open");
    }
    return isFold(found) ? error.note(quote(found) + " is a reserved word") : error;
  }

  private String wanted(RulesParser parser) {
    ParserRuleContext node = parser.getContext();
    if (node instanceof RulesParser.GoalContext) {
      return "a subgoal";
    }
    var expected = parser.getExpectedTokens();
    if (expected.contains(RulesLexer.FLOAT)) {
      return "an expression";
    }
    if (expected.contains(RulesLexer.IDENT)) {
      return "a name";
    }
    // The parser has already left the loops that a comma would have continued.
    boolean closes =
        expected.contains(RulesLexer.DOT)
            || expected.contains(RulesLexer.RPAREN)
            || expected.contains(RulesLexer.RBRACE);
    var words = new LinkedHashSet<String>();
    if (node instanceof RulesParser.ClauseContext clause && clause.body() == null) {
      words.add("`:-`");
    } else if (closes) {
      words.add("`,`");
    }
    for (int type : expected.toList()) {
      String literal = parser.getVocabulary().getLiteralName(type);
      words.add(
          literal == null ? "a value" : "`" + literal.substring(1, literal.length() - 1) + "`");
    }
    return String.join(" or ", words);
  }

  private Optional<Token> openBracket() {
    var open = new ArrayDeque<Token>();
    for (int i = statementStart; i < tokens.index(); i++) {
      switch (tokens.get(i).getType()) {
        case RulesLexer.LPAREN, RulesLexer.LBRACE -> open.push(tokens.get(i));
        case RulesLexer.RPAREN, RulesLexer.RBRACE -> open.poll();
        default -> {}
      }
    }
    return Optional.ofNullable(open.peek());
  }

  private static boolean isFold(Token token) {
    return token.getType() >= RulesLexer.COUNT && token.getType() <= RulesLexer.MEAN;
  }

  private static Span part(Span span, int length) {
    return new Span(span.source(), span.start(), span.start() + length);
  }

  private static String quote(Token token) {
    if (token.getType() == Token.EOF) {
      return "the end of the file";
    }
    return token.getText().length() > 40 ? "a long token" : "`" + token.getText() + "`";
  }

  static Diagnostic error(String message, Span span, String label) {
    return Diagnostic.error("syntax", message, span, label);
  }
}
