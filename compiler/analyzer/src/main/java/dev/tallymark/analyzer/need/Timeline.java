package dev.tallymark.analyzer.need;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The proof that time falls around a component's cycles. It gives each tuple a level, {@code time *
 * scale + offset}, such that a rule reads no level above its head's, and through a point only lower
 * ones. The offsets absorb a rise that a later fall outweighs; the scale makes room to break ties.
 */
record Timeline(Map<String, Integer> columns, long scale, Map<String, Long> offsets) {
  private static final long MAX_WORK = 20_000_000;

  /**
   * The level of a rule's head. If that is more than its time, the time is marked {@link
   * Functor#WRAPPING}: the level then lacks a value just where it leaves 64 bits itself.
   */
  Term level(Literal.Atom head) {
    Term time = head.arguments().get(requireNonNull(columns.get(head.relation())));
    long offset = offsets.getOrDefault(head.relation(), 0L);
    if (scale == 1 && offset == 0) {
      return time;
    }
    Term marked = new Term.Call(Functor.WRAPPING, List.of(time), Type.TIME);
    Term scaled = scale == 1 ? marked : call(Functor.MULTIPLY, marked, scale);
    return offset == 0 ? scaled : call(Functor.ADD, scaled, offset);
  }

  /** Searches the choices of one time column for each relation that the edges join. */
  static Optional<Timeline> of(List<Edge> edges, InvariantTable invariants) {
    var touching = new LinkedHashMap<String, List<Edge>>();
    for (Edge edge : edges) {
      touching.computeIfAbsent(edge.head(), _ -> new ArrayList<>()).add(edge);
      touching.computeIfAbsent(edge.read(), _ -> new ArrayList<>()).add(edge);
    }
    List<String> relations = List.copyOf(touching.keySet());
    var chosen = new HashMap<String, Integer>();
    var untried = new ArrayDeque<Iterator<Integer>>();
    untried.push(timeColumns(relations.getFirst(), invariants));
    for (long work = 0; !untried.isEmpty() && work < MAX_WORK; ) {
      String relation = relations.get(untried.size() - 1);
      if (!untried.getFirst().hasNext()) {
        chosen.remove(relation);
        untried.pop();
        continue;
      }
      chosen.put(relation, untried.getFirst().next());
      List<Edge> own = requireNonNull(touching.get(relation));
      work += own.size();
      if (!own.stream().allMatch(edge -> viable(edge, chosen))) {
        continue;
      }
      if (untried.size() < relations.size()) {
        untried.push(timeColumns(relations.get(untried.size()), invariants));
        continue;
      }
      Optional<Timeline> timeline =
          withOffsets(edges, chosen, 1).or(() -> withOffsets(edges, chosen, relations.size() + 1L));
      if (timeline.isPresent()) {
        return timeline;
      }
      work += (long) edges.size() * relations.size();
    }
    return Optional.empty();
  }

  /** Times first. A number can stand for a time only where a stream or a tick is beneath it. */
  private static Iterator<Integer> timeColumns(String relation, InvariantTable invariants) {
    List<Column> columns = invariants.program().relation(relation).columns();
    // A part that the compiler has taken from a relation keeps that relation's times.
    boolean timeless = invariants.dependencies().timeless(relation) && !relation.contains("/");
    return IntStream.range(0, columns.size())
        .filter(
            i ->
                timeless
                    ? columns.get(i).type() == Type.TIME
                    : Linear.isInteger(columns.get(i).type()))
        .boxed()
        .sorted(Comparator.comparing(i -> columns.get(i).type() != Type.TIME))
        .iterator();
  }

  private static boolean viable(Edge edge, Map<String, Integer> chosen) {
    if (!chosen.containsKey(edge.head()) || !chosen.containsKey(edge.read())) {
      return true;
    }
    Long rise = edge.rise().get(pair(edge, chosen));
    return rise != null && (!edge.head().equals(edge.read()) || rise + strictness(edge) <= 0);
  }

  /** Longest paths, after Bellman and Ford: they exist unless some cycle fails to fall. */
  private static Optional<Timeline> withOffsets(
      List<Edge> edges, Map<String, Integer> chosen, long scale) {
    var offsets = new HashMap<String, Long>();
    try {
      for (int round = 0; round <= chosen.size(); round++) {
        boolean raised = false;
        for (Edge edge : edges) {
          long rise =
              Math.multiplyExact(requireNonNull(edge.rise().get(pair(edge, chosen))), scale);
          long least =
              Math.addExact(offsets.getOrDefault(edge.read(), 0L) + strictness(edge), rise);
          if (least > offsets.getOrDefault(edge.head(), 0L)) {
            offsets.put(edge.head(), least);
            raised = true;
          }
        }
        if (!raised) {
          return Optional.of(new Timeline(Map.copyOf(chosen), scale, offsets));
        }
      }
      return Optional.empty();
    } catch (ArithmeticException tooLarge) {
      return Optional.empty();
    }
  }

  private static Edge.Pair pair(Edge edge, Map<String, Integer> chosen) {
    return new Edge.Pair(
        requireNonNull(chosen.get(edge.head())), requireNonNull(chosen.get(edge.read())));
  }

  private static int strictness(Edge edge) {
    return edge.point().isPresent() ? 1 : 0;
  }

  private static Term call(Functor functor, Term left, long right) {
    return new Term.Call(functor, List.of(left, new Term.Numeric(right, Type.NUMBER)), left.type());
  }
}
