package dev.tallymark.bench.contrast;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * The recursion that we do not use: semi-naive evaluation of the rules as written, with each join
 * hashed across the nodes by its shared variables. A rule is a row of binary joins.
 *
 * <p>All else is in its favor: it runs only the rules without a negation, a node never sends the
 * same tuple twice, tuples are cut to the columns still needed, and nothing has a twin.
 */
final class HashedJoins {
  /** Carries a tuple to another node, and later runs {@code arrive} there. */
  interface Wire {
    void send(int from, List<Object> tuple, Runnable arrive);
  }

  /** One input of a join, or a rule's head: where bindings go once these comparisons hold. */
  private record Inlet(List<Literal.Comparison> tests, BiConsumer<Integer, Binding> take) {
    void offer(int node, Binding binding) {
      binding.where(tests).ifPresent(passed -> take.accept(node, passed));
    }
  }

  private record Reader(Literal.Atom atom, Inlet inlet) {}

  /** A tuple as one node knows it. */
  private record Held(int node, List<Object> row) {
    // A list's own hash gives thousands of pairs of names like d012 the same value.
    @Override
    public int hashCode() {
      long hash = node;
      for (Object value : row) {
        hash = hash * 0x9E3779B97F4A7C15L + value.hashCode();
      }
      return Long.hashCode(hash);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Held held && node == held.node && row.equals(held.row);
    }
  }

  private final int nodes;
  private final Wire wire;
  private final Map<String, List<Reader>> readers = new HashMap<>();
  private final Map<String, Set<List<Object>>> model = new HashMap<>();
  private long sent;
  private long bindings;

  HashedJoins(Program program, int nodes, Wire wire) {
    this.nodes = nodes;
    this.wire = wire;
    program.rules().stream()
        .filter(rule -> Literals.points(rule.body()).isEmpty())
        .forEach(this::lay);
  }

  /** A tuple is at a node, as a fact or because it was derived there. */
  void add(int node, String relation, List<Object> row) {
    for (Reader reader : readers.getOrDefault(relation, List.of())) {
      Binding.matching(reader.atom, row).ifPresent(binding -> reader.inlet.offer(node, binding));
    }
  }

  /** Tuples that went from one node to another. */
  long sent() {
    return sent;
  }

  /** Pairs that the joins looked at. */
  long bindings() {
    return bindings;
  }

  Map<String, Set<List<Object>>> model() {
    return model;
  }

  /** From the head backwards, since each join needs to know where its results go. */
  private void lay(Rule rule) {
    List<Literal.Atom> atoms = Literals.atoms(rule.body());
    List<Literal.Comparison> later =
        new ArrayList<>(
            rule.body().stream()
                .filter(Literal.Comparison.class::isInstance)
                .map(Literal.Comparison.class::cast)
                .toList());
    Set<Variable> needed = Variables.of(rule.head());
    needed.addAll(Variables.of(later));
    var next = new Inlet(later, (node, binding) -> derive(node, rule.head(), binding));
    for (int last = atoms.size() - 1; last > 0; last--) {
      Set<Variable> before = Variables.of(atoms.subList(0, last));
      Set<Variable> own = Variables.of(atoms.get(last));
      List<Variable> key = own.stream().filter(before::contains).toList();
      needed.addAll(key);
      var left = new Side(before.stream().filter(needed::contains).toList(), key, next);
      var right = new Side(own.stream().filter(needed::contains).toList(), key, next);
      read(atoms.get(last), right.facing(left));
      next = left.facing(right);
    }
    read(atoms.getFirst(), next);
  }

  private void read(Literal.Atom atom, Inlet inlet) {
    readers.computeIfAbsent(atom.relation(), _ -> new ArrayList<>()).add(new Reader(atom, inlet));
  }

  private void derive(int node, Literal.Atom head, Binding binding) {
    List<Object> row = binding.row(head.arguments());
    model.computeIfAbsent(head.relation(), _ -> new HashSet<>()).add(row);
    add(node, head.relation(), row);
  }

  /** One side of a symmetric hash join. All tuples with one key are on one node. */
  private final class Side {
    private final List<Variable> columns;
    private final List<Variable> key;
    private final Inlet results;
    private final Set<Held> sentAlready = new HashSet<>();
    private final Map<List<Object>, Set<List<Object>>> byKey = new HashMap<>();

    Side(List<Variable> columns, List<Variable> key, Inlet results) {
      this.columns = columns;
      this.key = key;
      this.results = results;
    }

    Inlet facing(Side other) {
      return new Inlet(
          List.of(), (from, binding) -> send(from, binding.row(key), binding.row(columns), other));
    }

    private void send(int from, List<Object> keyValues, List<Object> row, Side other) {
      if (sentAlready.add(new Held(from, row))) {
        int to = new SplittableRandom(keyValues.hashCode()).nextInt(nodes);
        sent += to == from ? 0 : 1;
        wire.send(from, to == from ? List.of() : row, () -> arrive(to, keyValues, row, other));
      }
    }

    private void arrive(int node, List<Object> keyValues, List<Object> row, Side other) {
      if (byKey.computeIfAbsent(keyValues, _ -> new LinkedHashSet<>()).add(row)) {
        Binding own = Binding.of(columns, row);
        for (List<Object> match : other.byKey.getOrDefault(keyValues, Collections.emptySet())) {
          bindings++;
          results.offer(node, own.and(Binding.of(other.columns, match)));
        }
      }
    }
  }
}
