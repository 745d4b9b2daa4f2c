package dev.tallymark.tally.why;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The ways to derive a row whose relations wait for each other too deeply to be unfolded. Each such
 * relation shows the candidates of its own rules, which read the finished rows of those beneath it.
 *
 * <p>Whatever could still lead to the row is then a candidate in the lowest relation that has not
 * decided it. A relation learns only the row's symbols and the bounds on its times, so it may also
 * have candidates that lead to other rows.
 */
final class Layers {
  /** A bound beyond this says only that the value is a clock. */
  private static final long FAR = 1L << 52;

  /** The rows of a relation that have these symbols, by column. */
  private record Layer(String relation, SortedMap<Integer, Term> symbols) {}

  private record Window(long first, long last) {
    Window hull(Window other) {
      return new Window(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private final Subject subject;
  private final Collection<Term> named;
  private final Map<Layer, Map<Integer, Window>> times = new LinkedHashMap<>();
  private final Map<Layer, List<Rule>> rules = new LinkedHashMap<>();
  private final ArrayDeque<Layer> open = new ArrayDeque<>();

  private Layers(Subject subject, Collection<Term> named) {
    this.subject = subject;
    this.named = named;
  }

  /**
   * The rules of the row's relation, and then those beneath. Empty if some relation that waits gets
   * none of the row's symbols, or has a tick: its candidates would say nothing of this row.
   */
  static Optional<List<Rule>> of(
      Subject subject, Literal.Atom asked, List<Literal> given, Collection<Term> values) {
    var layers = new Layers(subject, values);
    List<Rule> top = layers.rulesOf(asked, given);
    if (!layers.descend(top)) {
      return Optional.empty();
    }
    while (layers.open.poll() instanceof Layer next) {
      List<Rule> own = layers.rulesOf(next);
      layers.rules.put(next, own);
      if (!layers.descend(own)) {
        return Optional.empty();
      }
    }
    var all = new ArrayList<>(top);
    layers.rules.values().forEach(all::addAll);
    return Optional.of(all);
  }

  private List<Rule> rulesOf(Literal.Atom head, List<Literal> given) {
    return new Unfolding(subject, _ -> false).rulesOf(head, given);
  }

  private List<Rule> rulesOf(Layer layer) {
    List<Variable> columns = subject.freshColumns(layer.relation);
    var given = new ArrayList<Literal>();
    layer.symbols.forEach((at, value) -> given.add(Literals.equal(columns.get(at), value)));
    times
        .getOrDefault(layer, Map.of())
        .forEach(
            (at, window) -> {
              addBound(columns.get(at), Literal.Operator.GREATER_OR_EQUAL, window.first, given);
              addBound(columns.get(at), Literal.Operator.LESS_OR_EQUAL, window.last, given);
            });
    return rulesOf(new Literal.Atom(layer.relation, List.copyOf(columns), Span.NOWHERE), given);
  }

  private static void addBound(
      Variable time, Literal.Operator operator, long bound, List<Literal> given) {
    if (-FAR < bound && bound < FAR) {
      given.add(
          new Literal.Comparison(operator, time, new Term.Numeric(bound, Type.TIME), Span.NOWHERE));
    }
  }

  /** Notes what these rules ask of the relations that wait. False if one cannot be a layer. */
  private boolean descend(List<Rule> readers) {
    for (Rule rule : readers) {
      Function<Linear, List<Linear>> above = subject.needs().upperBounds(rule.body());
      for (Literal literal : rule.body()) {
        if (subject.isTick(literal)) {
          return false;
        }
        if (literal instanceof Literal.Atom atom && subject.mayBeUndecided(atom.relation())) {
          var layer = new Layer(atom.relation(), symbolsOf(atom, rule.body()));
          if (layer.symbols.isEmpty()) {
            return false;
          }
          // Around a cycle the bounds could go on moving.
          widen(layer, subject.recursiveAtoms(rule) > 0 ? Map.of() : timesOf(atom, above));
        }
      }
    }
    return true;
  }

  private void widen(Layer layer, Map<Integer, Window> asked) {
    Map<Integer, Window> known = times.get(layer);
    var wider = new TreeMap<>(asked);
    if (known != null) {
      wider.keySet().retainAll(known.keySet());
      wider.replaceAll((at, window) -> window.hull(known.getOrDefault(at, window)));
    }
    if (!wider.equals(known)) {
      times.put(layer, wider);
      if (!open.contains(layer)) {
        open.add(layer);
      }
    }
  }

  /** Only those that the row gives. A rule's own constants would not single it out. */
  private SortedMap<Integer, Term> symbolsOf(Literal.Atom atom, List<Literal> body) {
    var known = new HashMap<Term, Term>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Comparison(var operator, var left, Term.Symbol value, _)
          && operator == Literal.Operator.EQUAL
          && named.contains(value)) {
        known.putIfAbsent(left, value);
      }
    }
    var symbols = new TreeMap<Integer, Term>();
    for (int at = 0; at < atom.arguments().size(); at++) {
      if (known.get(atom.arguments().get(at)) instanceof Term value
          && !subject.isPrivate(atom.relation(), at)) {
        symbols.put(at, value);
      }
    }
    return symbols;
  }

  private static Map<Integer, Window> timesOf(
      Literal.Atom atom, Function<Linear, List<Linear>> above) {
    var times = new TreeMap<Integer, Window>();
    for (int at = 0; at < atom.arguments().size(); at++) {
      if (atom.arguments().get(at) instanceof Variable time && time.type() == Type.TIME) {
        Linear value = Linear.of(time);
        times.put(
            at,
            new Window(
                -TickArithmetic.leastConstant(above.apply(value.times(-1))),
                TickArithmetic.leastConstant(above.apply(value))));
      }
    }
    return times;
  }
}
