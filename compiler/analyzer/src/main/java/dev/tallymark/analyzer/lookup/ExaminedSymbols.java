package dev.tallymark.analyzer.lookup;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the constants whose text may matter: those that can meet a function, a pattern or an order,
 * by way of columns and equations. The compiler might work such a test out. Any other constant is
 * only ever tested for equality, so a plan stays right if that is given another name throughout.
 */
final class ExaminedSymbols {
  private sealed interface Node {}

  private record Constant(String symbol) implements Node {}

  private record Variable(int rule, String name) implements Node {}

  private record Column(String relation, int position) implements Node {}

  private record Examined() implements Node {}

  private final Map<Node, List<Node>> neighbours = new HashMap<>();
  private int rule;

  private ExaminedSymbols() {}

  static Set<String> in(Program program) {
    var graph = new ExaminedSymbols();
    for (Rule one : program.rules()) {
      graph.rule++;
      graph.add(one.head());
      one.body().forEach(graph::add);
    }
    var symbols = new HashSet<String>();
    for (var reached = new ArrayDeque<Node>(List.of(new Examined())); !reached.isEmpty(); ) {
      Node node = reached.remove();
      if (node instanceof Constant(String symbol)) {
        symbols.add(symbol);
      }
      if (graph.neighbours.remove(node) instanceof List<Node> next) {
        reached.addAll(next);
      }
    }
    return symbols;
  }

  private void add(Literal literal) {
    switch (literal) {
      case Literal.Atom(String relation, List<Term> arguments, _) -> {
        for (int position = 0; position < arguments.size(); position++) {
          connect(new Column(relation, position), nodeOf(arguments.get(position)));
        }
      }
      case Literal.Comparison(var operator, Term left, Term right, _) -> {
        connect(nodeOf(left), nodeOf(right));
        if (operator != Literal.Operator.EQUAL && operator != Literal.Operator.NOT_EQUAL) {
          examine(left);
        }
      }
      case Literal.Range(_, Term from, Term to, var step, _) -> {
        examine(from);
        examine(to);
        step.ifPresent(this::examine);
      }
      case Literal.Negation negation -> negation.body().forEach(this::add);
      case Literal.Aggregate aggregate -> {
        examine(aggregate.result());
        aggregate.target().ifPresent(this::examine);
        aggregate.body().forEach(this::add);
      }
    }
  }

  private Node nodeOf(Term term) {
    return switch (term) {
      case Term.Symbol(String symbol) -> new Constant(symbol);
      case Term.Variable(String name, _) -> new Variable(rule, name);
      case Term.Numeric _ -> new Examined();
      case Term.Call call -> {
        call.arguments().forEach(this::examine);
        yield new Examined();
      }
    };
  }

  private void examine(Term term) {
    connect(nodeOf(term), new Examined());
  }

  private void connect(Node one, Node other) {
    neighbours.computeIfAbsent(one, _ -> new ArrayList<>()).add(other);
    neighbours.computeIfAbsent(other, _ -> new ArrayList<>()).add(one);
  }
}
