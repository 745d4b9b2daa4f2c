package dev.tallymark.language.parse;

import dev.tallymark.language.grammar.RulesLexer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/**
 * Reads {@code parcels.valid_scan} as one name. Such a dot may also end a rule, as in {@code x =
 * y.next(1).}, so the word before it must name an import, or stand where a subgoal begins.
 */
final class QualifiedNames {
  private static final Set<String> BEFORE_A_SUBGOAL = Set.of(":-", ",", ";", "!", "{", "(", ":");

  private QualifiedNames() {}

  static Set<String> imported(List<Token> tokens) {
    return listedAfter(RulesLexer.IMPORT, tokens);
  }

  /** The names that follow each directive of this kind. */
  static Set<String> listedAfter(int directive, List<Token> tokens) {
    var names = new LinkedHashSet<String>();
    for (int i = 0; i < tokens.size(); i++) {
      boolean nameFollows = tokens.get(i).getType() == directive;
      for (int at = i + 1; nameFollows && tokens.get(at).getType() == RulesLexer.IDENT; at += 2) {
        names.add(tokens.get(at).getText());
        nameFollows = tokens.get(at + 1).getType() == RulesLexer.COMMA;
      }
    }
    return names;
  }

  /** The last of the tokens is the end of the file. */
  static List<Token> join(List<Token> tokens) {
    Set<String> modules = imported(tokens);
    var joined = new ArrayList<Token>();
    for (int i = 0; i < tokens.size(); i++) {
      Token first = tokens.get(i);
      int last = endOfName(tokens, i);
      if (last > i
          && (modules.contains(first.getText())
              || (i > 0 && BEFORE_A_SUBGOAL.contains(tokens.get(i - 1).getText())))) {
        var name = new CommonToken(first);
        name.setStopIndex(tokens.get(last).getStopIndex());
        joined.add(name);
        i = last;
      } else {
        joined.add(first);
      }
    }
    return joined;
  }

  private static int endOfName(List<Token> tokens, int first) {
    if (tokens.get(first).getType() != RulesLexer.IDENT || !touchesNext(tokens, first)) {
      return first;
    }
    Token next = tokens.get(first + 1);
    if (next.getType() == RulesLexer.DOT) {
      boolean nameFollows = tokens.get(first + 2).getType() == RulesLexer.IDENT;
      return nameFollows && touchesNext(tokens, first + 1) ? first + 2 : first;
    }
    // The lexer takes the end of `parcels.state{` for a directive.
    return next.getText().startsWith(".") ? first + 1 : first;
  }

  private static boolean touchesNext(List<Token> tokens, int at) {
    return tokens.get(at).getStopIndex() + 1 == tokens.get(at + 1).getStartIndex();
  }
}
