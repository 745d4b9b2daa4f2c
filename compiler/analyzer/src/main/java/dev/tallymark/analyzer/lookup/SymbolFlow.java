package dev.tallymark.analyzer.lookup;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How symbols get from a program's constants to the columns by which it reads its streams. As in
 * the magic-sets rewriting, each atom is read by the columns that the atoms before it have bound.
 */
final class SymbolFlow {
  /** Stands for a set of symbols. */
  sealed interface Place {}

  record Constant(String symbol) implements Place {}

  /** The symbols that some reader asks for in a bound column. */
  record Asked(Read read, int column) implements Place {}

  /** Those in a column of the rows that are then found. */
  record Found(Read read, int column) implements Place {}

  /** A relation, as it is read by some of its columns. */
  record Read(String relation, List<Integer> bound) {}

  /**
   * How one stream may be read.
   *
   * @param keys one of these must be bound
   * @param tested these count as bound, if they are
   * @param followed a fact's symbols in these may bind the columns of further atoms
   */
  record Access(List<Integer> keys, List<Integer> tested, List<Integer> followed) {}

  private static final int MAX_STEPS = 50_000;

  private final Program program;
  private final Function<Relation, Access> policy;
  private final Map<String, Access> accesses = new HashMap<>();
  private final Map<String, List<Rule>> rules = new HashMap<>();

  // What is assumed of each read of a derived relation. It begins as the best, and only gets worse.
  private final Set<Read> unlimited = new HashSet<>();
  private final Set<Found> unknown = new HashSet<>();

  // What the last pass has met.
  private final LinkedHashSet<Read> reads = new LinkedHashSet<>();
  private final List<Read> unvisited = new ArrayList<>();
  private final Map<Place, Set<Place>> sources = new HashMap<>();

  private int steps;

  private SymbolFlow(Program program, Function<Relation, Access> policy) {
    this.program = program;
    this.policy = policy;
    for (Rule rule : program.rules()) {
      rules.computeIfAbsent(rule.head().relation(), _ -> new ArrayList<>()).add(rule);
    }
  }

  /** Empty if the outputs need ticks, or the facts of some stream by no key. */
  static Optional<SymbolFlow> of(Program program, Function<Relation, Access> policy) {
    return Optional.of(new SymbolFlow(program, policy)).filter(SymbolFlow::settle);
  }

  List<Read> streamReads() {
    return reads.stream().filter(read -> accesses.containsKey(read.relation)).toList();
  }

  /** The places whose symbols together include all of this one's. */
  Set<Place> sourcesOf(Place place) {
    return sources.getOrDefault(place, Set.of());
  }

  /** Goes through the rules until a pass has found all its assumptions true. */
  private boolean settle() {
    List<Read> outputs = program.outputs().stream().map(name -> new Read(name, List.of())).toList();
    for (int before = -1; before < unlimited.size() + unknown.size(); ) {
      if (!outputs.stream().allMatch(this::isLimited)) {
        return false;
      }
      before = unlimited.size() + unknown.size();
      reads.clear();
      sources.clear();
      outputs.forEach(this::meet);
      while (!unvisited.isEmpty()) {
        Read read = unvisited.removeLast();
        rules.getOrDefault(read.relation, List.of()).forEach(rule -> visit(rule, read));
      }
    }
    return true;
  }

  private void meet(Read read) {
    if (reads.add(read)) {
      unvisited.add(read);
    }
  }

  private void visit(Rule rule, Read read) {
    var known = new HashMap<Variable, Place>();
    List<Term> head = rule.head().arguments();
    equate(rule.body(), known);
    read.bound.forEach(column -> bind(head.get(column), new Asked(read, column), known));
    if (!visit(rule.body(), known)) {
      unlimited.add(read);
    }
    for (int column = 0; column < head.size(); column++) {
      if (placeOf(head.get(column), known) instanceof Place place) {
        connect(place, new Found(read, column));
      } else {
        unknown.add(new Found(read, column));
      }
    }
  }

  /** Says whether the atoms can be put in an order in which each read is limited. */
  private boolean visit(List<Literal> body, Map<Variable, Place> known) {
    var left = new ArrayList<Atom>();
    body.stream().filter(Atom.class::isInstance).forEach(atom -> left.add((Atom) atom));
    for (equate(body, known); !left.isEmpty(); equate(body, known)) {
      steps += body.size();
      Optional<Atom> next =
          left.stream().filter(atom -> isLimited(readOf(atom, known))).findFirst();
      if (next.isEmpty() || steps > MAX_STEPS) {
        return false;
      }
      left.remove(next.get());
      take(next.get(), known);
    }
    // What is known outside a point holds inside it, and not the other way round.
    return body.stream()
        .allMatch(
            one ->
                !(one instanceof Literal.Point point) || visit(point.body(), new HashMap<>(known)));
  }

  private void take(Atom atom, Map<Variable, Place> known) {
    Read read = readOf(atom, known);
    meet(read);
    List<Term> arguments = atom.arguments();
    for (int column : read.bound) {
      if (placeOf(arguments.get(column), known) instanceof Place place) {
        connect(place, new Asked(read, column));
      }
    }
    for (int column = 0; column < arguments.size(); column++) {
      var found = new Found(read, column);
      bind(arguments.get(column), isKnown(found) ? found : null, known);
    }
  }

  private Read readOf(Atom atom, Map<Variable, Place> known) {
    Relation relation = program.relation(atom.relation());
    boolean isStream = relation.kind() instanceof Relation.Stream;
    List<Term> arguments = atom.arguments();
    return new Read(
        relation.name(),
        IntStream.range(0, arguments.size())
            .filter(column -> placeOf(arguments.get(column), known) != null)
            .filter(column -> !isStream || accessOf(relation).tested.contains(column))
            .boxed()
            .toList());
  }

  private boolean isLimited(Read read) {
    Relation relation = program.relation(read.relation);
    return switch (relation.kind()) {
      case Relation.Stream _ -> read.bound.stream().anyMatch(accessOf(relation).keys::contains);
      case Relation.Derived _ -> !unlimited.contains(read);
      case Relation.Static _ -> true;
      case Relation.Tick _, Relation.Input _ -> false;
    };
  }

  private boolean isKnown(Found found) {
    Relation relation = program.relation(found.read.relation);
    return relation.kind() instanceof Relation.Stream
        ? accessOf(relation).followed.contains(found.column)
        : relation.kind() instanceof Relation.Derived && !unknown.contains(found);
  }

  private Access accessOf(Relation stream) {
    return accesses.computeIfAbsent(stream.name(), _ -> policy.apply(stream));
  }

  private void connect(Place from, Place to) {
    sources.computeIfAbsent(to, _ -> new LinkedHashSet<>()).add(from);
  }

  private static void equate(List<Literal> body, Map<Variable, Place> known) {
    for (int before = -1; before < known.size(); ) {
      before = known.size();
      for (Literal literal : body) {
        if (literal instanceof Literal.Comparison(var operator, Term left, Term right, _)
            && operator == Literal.Operator.EQUAL) {
          bind(left, placeOf(right, known), known);
          bind(right, placeOf(left, known), known);
        }
      }
    }
  }

  private static void bind(Term term, @Nullable Place place, Map<Variable, Place> known) {
    if (place != null && term instanceof Variable variable) {
      known.putIfAbsent(variable, place);
    }
  }

  /** Null if it may be any symbol. */
  private static @Nullable Place placeOf(Term term, Map<Variable, Place> known) {
    return switch (term) {
      case Variable variable -> known.get(variable);
      case Term.Symbol(String value) -> new Constant(value);
      case Term.Numeric _, Term.Call _ -> null;
    };
  }
}
