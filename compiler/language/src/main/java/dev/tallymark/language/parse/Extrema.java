package dev.tallymark.language.parse;

import dev.tallymark.language.grammar.RulesParser;
import java.util.ArrayDeque;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.WritableToken;

/**
 * Tells the function {@code min(a, b)} from the aggregate {@code min (a) : ...} by the comma, in
 * one sweep. Left to ANTLR, this is the grammar's only unbounded lookahead, repeated at each level.
 */
final class Extrema {
  private Extrema() {}

  static void mark(List<Token> tokens) {
    var beforeOpenBrackets = new ArrayDeque<Token>();
    for (int i = 1; i < tokens.size(); i++) {
      switch (tokens.get(i).getType()) {
        case RulesParser.LPAREN -> beforeOpenBrackets.push(tokens.get(i - 1));
        case RulesParser.LBRACE -> beforeOpenBrackets.push(tokens.get(i));
        case RulesParser.RPAREN, RulesParser.RBRACE -> beforeOpenBrackets.poll();
        case RulesParser.DOT -> beforeOpenBrackets.clear();
        case RulesParser.COMMA -> {
          if (beforeOpenBrackets.peek() instanceof WritableToken word
              && (word.getType() == RulesParser.MIN || word.getType() == RulesParser.MAX)) {
            word.setType(RulesParser.EXTREMUM);
          }
        }
        default -> {}
      }
    }
  }
}
