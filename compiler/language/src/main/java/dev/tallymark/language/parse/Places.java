package dev.tallymark.language.parse;

import dev.tallymark.language.core.Source;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.grammar.RulesLexer;
import dev.tallymark.language.syntax.Name;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;

/** Finds ANTLR's tokens and nodes in the source. */
record Places(Source source) {
  Span of(Token token) {
    int length = source.text().length();
    int start = Math.min(token.getStartIndex(), length);
    return new Span(source, start, Math.clamp(token.getStopIndex() + 1, start, length));
  }

  Span of(ParserRuleContext node) {
    return new Span(source, of(node.getStart()).start(), of(node.getStop()).end());
  }

  Name name(Token token) {
    return new Name(token.getText(), of(token));
  }

  Name name(TerminalNode node) {
    return name(node.getSymbol());
  }

  static boolean isDirective(Token token) {
    return token.getType() >= RulesLexer.DECL && token.getType() <= RulesLexer.PLAN;
  }
}
