package dev.tallymark.language.parse;

import dev.tallymark.language.grammar.RulesLexer;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenSource;

/**
 * Reads {@code scan{due:-1}} as a colon and a minus, where the lexer has seen the {@code :-} of a
 * rule. That one follows a head, and never a lone word within braces.
 */
final class FieldColons {
  private FieldColons() {}

  /** All the tokens, and the end of the file. */
  static List<Token> split(TokenSource lexer) {
    var tokens = new ArrayList<Token>();
    int openBraces = 0;
    do {
      Token token = lexer.nextToken();
      openBraces =
          switch (token.getType()) {
            case RulesLexer.LBRACE -> openBraces + 1;
            case RulesLexer.RBRACE -> openBraces - 1;
            case RulesLexer.DOT -> 0;
            default -> openBraces;
          };
      if (token.getType() == RulesLexer.IF && openBraces > 0 && endsWithFieldName(tokens)) {
        tokens.add(character(token, 0, RulesLexer.COLON));
        tokens.add(character(token, 1, RulesLexer.MINUS));
      } else {
        tokens.add(token);
      }
    } while (tokens.getLast().getType() != Token.EOF);
    return tokens;
  }

  private static boolean endsWithFieldName(List<Token> tokens) {
    int before = tokens.size() < 2 ? Token.EOF : tokens.get(tokens.size() - 2).getType();
    return before == RulesLexer.LBRACE || before == RulesLexer.COMMA;
  }

  private static Token character(Token whole, int offset, int type) {
    var part = new CommonToken(whole);
    part.setType(type);
    part.setText(whole.getText().substring(offset, offset + 1));
    part.setStartIndex(whole.getStartIndex() + offset);
    part.setStopIndex(part.getStartIndex());
    part.setCharPositionInLine(whole.getCharPositionInLine() + offset);
    return part;
  }
}
