package dev.tallymark.language.parse;

import dev.tallymark.language.core.LinkedText;
import dev.tallymark.language.grammar.RulesLexer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/**
 * Finds the relations that a text uses and does not declare, from its tokens alone. That is quick,
 * and works for a stored text that today's compiler would refuse.
 */
public final class OutsideRelations {
  private final Queue<String> reached = new ArrayDeque<>();

  /** By the name in a head: the names in each such clause of a module, until it is reached. */
  private final Map<String, List<List<String>>> clauses = new HashMap<>();

  private OutsideRelations() {}

  /**
   * Has each stream and static relation that the text reads, among the names of functions. Every
   * rule of its own counts, but a module's rule only if the text depends on it.
   */
  public static Set<String> of(LinkedText linked) {
    List<Token> tokens = Parser.tokensToParse(linked.text());
    var search = new OutsideRelations();
    search.reached.addAll(QualifiedNames.listedAfter(RulesLexer.OUTPUT, tokens));
    search.reached.addAll(QualifiedNames.listedAfter(RulesLexer.PRINTSIZE, tokens));
    search.readClauses(tokens, linked.ownText().length());
    Set<String> used = search.followClauses();
    used.removeAll(QualifiedNames.listedAfter(RulesLexer.DECL, tokens));
    used.removeAll(QualifiedNames.listedAfter(RulesLexer.STATE, tokens));
    return Set.copyOf(used);
  }

  private void readClauses(List<Token> tokens, int ownLength) {
    List<String> clause = new ArrayList<>();
    boolean inHead = true;
    int depth = 0;
    // What looks like an atom in a head's time, or in a declaration before it, defines nothing.
    boolean inTime = false;
    boolean inDeclaredNames = false;
    for (int i = 0; i + 1 < tokens.size(); i++) {
      Token token = tokens.get(i);
      switch (token.getType()) {
        case RulesLexer.LPAREN, RulesLexer.LBRACE -> {
          depth++;
          inDeclaredNames = false;
        }
        case RulesLexer.RPAREN, RulesLexer.RBRACE -> depth--;
        case RulesLexer.DECL, RulesLexer.STATE -> inDeclaredNames = true;
        case RulesLexer.AT -> inTime = true;
        case RulesLexer.COMMA, RulesLexer.DOT -> inTime &= depth > 0;
        default -> {}
      }
      if (token.getType() == RulesLexer.DOT) {
        clause = new ArrayList<>();
        inHead = true;
      } else if (token.getType() == RulesLexer.IF) {
        inHead = false;
      } else if (beginsAtom(tokens, i)) {
        (token.getStartIndex() < ownLength ? reached : clause).add(token.getText());
        if (inHead && depth == 0 && !inTime && !inDeclaredNames) {
          clauses.computeIfAbsent(token.getText(), _ -> new ArrayList<>()).add(clause);
        }
      }
    }
  }

  private static boolean beginsAtom(List<Token> tokens, int at) {
    int before = at == 0 ? Token.EOF : tokens.get(at - 1).getType();
    int after = tokens.get(at + 1).getType();
    return (after == RulesLexer.LPAREN || after == RulesLexer.LBRACE)
        && before != RulesLexer.DECL
        && before != RulesLexer.STATE;
  }

  private Set<String> followClauses() {
    var used = new HashSet<String>();
    while (reached.poll() instanceof String name) {
      if (used.add(name)) {
        for (List<String> clause : clauses.getOrDefault(name, List.of())) {
          reached.addAll(clause);
          clause.clear();
        }
      }
    }
    return used;
  }
}
