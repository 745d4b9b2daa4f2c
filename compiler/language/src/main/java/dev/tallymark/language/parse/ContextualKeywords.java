package dev.tallymark.language.parse;

import dev.tallymark.language.grammar.RulesParser;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;

/**
 * Marks the names {@code if}, {@code distinct}, {@code median}, {@code percentile}, {@code top} and
 * {@code bottom} where they are keywords. They are not reserved, so a program may still give them
 * to its own things.
 */
final class ContextualKeywords {
  /** The aggregated expression of such an aggregate has at most this many tokens. */
  private static final int LONGEST_TARGET = 200;

  private static final Set<String> ENDS_AN_EXPRESSION =
      Set.of(",", ";", ".", ":-", "=", "!=", "<", "<=", ">", ">=", "<:", "{", "}", "@");

  private ContextualKeywords() {}

  static void mark(List<Token> tokens) {
    boolean ifIsRelation = false;
    for (int i = 1; i + 3 < tokens.size(); i++) {
      // Only a declaration has a colon after the first name in the brackets.
      ifIsRelation |=
          tokens.get(i).getText().equals("if")
              && (Places.isDirective(tokens.get(i - 1))
                  || (tokens.get(i + 2).getType() == RulesParser.IDENT
                      && tokens.get(i + 3).getType() == RulesParser.COLON));
    }
    for (int i = 1; i + 1 < tokens.size(); i++) {
      if (tokens.get(i).getType() != RulesParser.IDENT
          || Places.isDirective(tokens.get(i - 1))
          || !(tokens.get(i) instanceof WritableToken word)) {
        continue;
      }
      boolean bracketFollows = tokens.get(i + 1).getType() == RulesParser.LPAREN;
      word.setType(
          switch (word.getText()) {
            case "if" ->
                bracketFollows && !ifIsRelation ? RulesParser.CONDITIONAL : RulesParser.IDENT;
            case "distinct" ->
                tokens.get(i - 1).getType() == RulesParser.COUNT
                    ? RulesParser.DISTINCT
                    : RulesParser.IDENT;
            case "median" -> targetFollows(tokens, i + 1) ? RulesParser.MEDIAN : RulesParser.IDENT;
            case "percentile" ->
                bracketFollows && targetFollows(tokens, i + 1)
                    ? RulesParser.PERCENTILE
                    : RulesParser.IDENT;
            case "top", "bottom" ->
                bracketFollows && targetFollows(tokens, i + 1)
                    ? RulesParser.TOP
                    : RulesParser.IDENT;
            default -> RulesParser.IDENT;
          });
    }
  }

  /** Whether an expression that does not begin with an operator starts here, and then a colon. */
  private static boolean targetFollows(List<Token> tokens, int from) {
    int first = tokens.get(from).getType();
    if (first != RulesParser.IDENT
        && first != RulesParser.LPAREN
        && first != RulesParser.EXTREMUM
        && first != RulesParser.INTEGER
        && first != RulesParser.FLOAT) {
      return false;
    }
    int depth = 0;
    for (Token token : tokens.subList(from, Math.min(tokens.size(), from + LONGEST_TARGET))) {
      depth +=
          token.getType() == RulesParser.LPAREN
              ? 1
              : token.getType() == RulesParser.RPAREN ? -1 : 0;
      if (depth == 0 && token.getType() == RulesParser.COLON) {
        return true;
      }
      if (depth < 0
          || Places.isDirective(token)
          || (depth == 0 && ENDS_AN_EXPRESSION.contains(token.getText()))) {
        return false;
      }
    }
    return false;
  }
}
