package dev.tallymark.language.parse;

import dev.tallymark.language.grammar.RulesParser;
import dev.tallymark.language.text.Limits;
import dev.tallymark.language.text.Refusal;
import org.antlr.v4.runtime.DefaultErrorStrategy;
import org.antlr.v4.runtime.NoViableAltException;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;

/** The generated parser, made to stop at a statement's first error, and within the limits. */
final class BoundedParser extends RulesParser {
  private final Places places;
  private int statementStart;

  BoundedParser(TokenStream tokens, Places places) {
    super(tokens);
    this.places = places;
    getInterpreter().setPredictionMode(PredictionMode.SLL);
    removeErrorListeners();
    setErrorHandler(new Stop());
  }

  StatementContext next() {
    statementStart = _input.index();
    setContext(null);
    _precedenceStack.clear();
    _precedenceStack.push(0);
    return statement();
  }

  @Override
  public void enterRecursionRule(ParserRuleContext node, int state, int rule, int precedence) {
    checkLimits(node);
    super.enterRecursionRule(node, state, rule, precedence);
  }

  @Override
  public void enterRule(ParserRuleContext node, int state, int rule) {
    checkLimits(node);
    super.enterRule(node, state, rule);
  }

  private void checkLimits(ParserRuleContext node) {
    // One level of brackets takes four rules of the grammar.
    if (node.depth() > 4 * Limits.NESTING) {
      throw Expressions.tooDeep(places.of(getCurrentToken()));
    }
    if (_input.index() - statementStart > Limits.TOKENS_IN_A_STATEMENT) {
      throw new Refusal(
          Limits.exceeded(
              "this statement has more than " + Limits.TOKENS_IN_A_STATEMENT + " tokens",
              places.of(getCurrentToken()),
              "split it, and give the parts relations of their own"));
    }
  }

  private final class Stop extends DefaultErrorStrategy {
    @Override
    public void sync(org.antlr.v4.runtime.Parser parser) {}

    @Override
    public void reportError(org.antlr.v4.runtime.Parser parser, RecognitionException e) {
      if (e instanceof NoViableAltException) {
        _input.seek(e.getOffendingToken().getTokenIndex());
      }
      throw refusal();
    }

    @Override
    public Token recoverInline(org.antlr.v4.runtime.Parser parser) {
      throw refusal();
    }

    private Refusal refusal() {
      return new Refusal(
          new SyntaxErrors(places, _input, statementStart).describe(BoundedParser.this));
    }
  }
}
