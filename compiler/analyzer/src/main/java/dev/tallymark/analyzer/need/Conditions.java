package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Conjunctions that never change: timeless atoms, their negations, and comparisons. Variables that
 * are not known only have to exist. Leaving a literal out always gives a weaker, safe, condition.
 */
final class Conditions {
  private static final int MAX_LITERALS = 12;
  private static final int MAX_TRIES = 2_000;

  private Conditions() {}

  /** The literals that can be evaluated from the known variables, with equalities applied. */
  static List<Literal> evaluable(
      List<Literal> literals, Definitions definitions, Set<Variable> known) {
    var applied = new ArrayList<Literal>();
    // An atom's argument cannot be a call, so such a variable stays, beside its equality.
    Substitution simple =
        Substitution.by(v -> definitions.apply(v) instanceof Term.Call ? v : definitions.apply(v));
    for (Variable variable : known) {
      applied.add(Literals.equal(variable, simple.apply(variable)));
    }
    applied.addAll(simple.body(literals));
    var looked =
        Variables.of(applied.stream().filter(l -> !(l instanceof Literal.Comparison)).toList());
    applied.removeIf(literal -> idle(literal, looked));
    return grounded(applied, known);
  }

  /** Those that bear on the roots, nearest first, without passing through the stops. */
  static List<Literal> about(
      List<Literal> literals, Set<Variable> roots, Set<Variable> stops, Set<Variable> known) {
    var reached = new HashSet<>(roots);
    var kept = new LinkedHashMap<String, Literal>();
    for (int before = -1; before != kept.size(); ) {
      before = kept.size();
      for (Literal literal : literals) {
        Set<Variable> variables = Variables.of(literal);
        if (kept.size() < MAX_LITERALS && !Collections.disjoint(variables, reached)) {
          kept.putIfAbsent(key(literal), literal);
          variables.stream().filter(v -> !stops.contains(v)).forEach(reached::add);
        }
      }
    }
    var fixed = new HashSet<>(known);
    fixed.addAll(roots);
    return core(grounded(List.copyOf(kept.values()), known), fixed, known);
  }

  /** As much of {@code a} as {@code b} implies. */
  static List<Literal> either(List<Literal> a, List<Literal> b, Set<Variable> known) {
    if (implies(b, a, known, Map.of())) {
      return a;
    }
    var common = new ArrayList<Literal>();
    for (Literal literal : a) {
      common.add(literal);
      if (!implies(b, common, known, Map.of())) {
        common.removeLast();
      }
    }
    return grounded(common, known);
  }

  /** Whether {@code weak} can be mapped into {@code strong}, leaving the fixed variables alone. */
  static boolean implies(
      List<Literal> strong, List<Literal> weak, Set<Variable> fixed, Map<Variable, Term> start) {
    var map = new HashMap<>(start);
    fixed.forEach(variable -> map.put(variable, variable));
    // A negation is matched by name, so it goes last, when its outer variables have images.
    List<Literal> ordered =
        weak.stream().sorted(Comparator.comparing(l -> l instanceof Literal.Point)).toList();
    return new Embedding(strong).extend(ordered, map);
  }

  /** Without the literals that the others imply. */
  private static List<Literal> core(
      List<Literal> literals, Set<Variable> fixed, Set<Variable> known) {
    List<Literal> core = literals;
    for (int i = core.size() - 1; i >= 0; i--) {
      var fewer = new ArrayList<>(core);
      fewer.remove(i);
      if (implies(fewer, core, fixed, Map.of()) && grounded(fewer, known).size() == fewer.size()) {
        core = fewer;
      }
    }
    return List.copyOf(core);
  }

  private static List<Literal> grounded(List<Literal> literals, Set<Variable> known) {
    Set<Variable> bound = Variables.bound(literals, known);
    return literals.stream().filter(l -> bound.containsAll(Variables.of(l))).toList();
  }

  /** A comparison that says nothing, or is about times that no timeless relation holds. */
  private static boolean idle(Literal literal, Set<Variable> looked) {
    return literal instanceof Literal.Comparison(var operator, var left, var right, _)
        && ((operator == Literal.Operator.EQUAL && left.equals(right))
            || (Linear.isInteger(left.type())
                && Collections.disjoint(Variables.of(literal), looked)));
  }

  /** The same for literals that differ only in their place and in a point's own variables. */
  private static String key(Literal literal) {
    return Printer.print(new Names("§k").keeping(Variables.of(literal)).apply(literal));
  }

  /** A bounded search for a homomorphism. */
  private static final class Embedding {
    private final List<Literal> target;
    private int tries;

    Embedding(List<Literal> target) {
      this.target = target;
    }

    boolean extend(List<Literal> rest, Map<Variable, Term> map) {
      if (rest.isEmpty()) {
        return true;
      }
      for (Literal image : target) {
        var longer = new HashMap<>(map);
        if (tries++ < MAX_TRIES
            && match(rest.getFirst(), image, longer)
            && extend(rest.subList(1, rest.size()), longer)) {
          return true;
        }
      }
      return false;
    }

    private static boolean match(Literal literal, Literal image, Map<Variable, Term> map) {
      return switch (literal) {
        case Literal.Atom atom when image instanceof Literal.Atom other ->
            atom.relation().equals(other.relation())
                && match(atom.arguments(), other.arguments(), map);
        case Literal.Comparison test when image instanceof Literal.Comparison other ->
            test.operator() == other.operator()
                && match(
                    List.of(test.left(), test.right()), List.of(other.left(), other.right()), map);
        case Literal.Negation negation when image instanceof Literal.Negation -> {
          var outer = new HashMap<>(map);
          outer.keySet().retainAll(negation.outer());
          yield outer.keySet().containsAll(negation.outer())
              && Printer.print(new Names("§k").apart(outer).apply(literal)).equals(key(image));
        }
        default -> false;
      };
    }

    private static boolean match(List<Term> terms, List<Term> images, Map<Variable, Term> map) {
      return terms.size() == images.size()
          && IntStream.range(0, terms.size())
              .allMatch(i -> match(terms.get(i), images.get(i), map));
    }

    private static boolean match(Term term, Term image, Map<Variable, Term> map) {
      return switch (term) {
        case Variable variable -> map.computeIfAbsent(variable, _ -> image).equals(image);
        case Term.Call call ->
            image instanceof Term.Call other
                && call.functor() == other.functor()
                && match(call.arguments(), other.arguments(), map);
        case Term.Symbol _, Term.Numeric _ -> term.equals(image);
      };
    }
  }
}
