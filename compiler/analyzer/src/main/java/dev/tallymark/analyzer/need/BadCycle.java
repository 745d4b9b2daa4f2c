package dev.tallymark.analyzer.need;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Printer;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Shows an analyst a cycle through a point around which time does not fall. */
final class BadCycle {
  private static final int MAX_EDGES_TRIED = 64;

  private BadCycle() {}

  static Diagnostic describe(List<Edge> edges, InvariantTable invariants) {
    List<List<Edge>> cycles =
        edges.stream()
            .filter(edge -> edge.point().isPresent())
            .limit(MAX_EDGES_TRIED)
            .map(edge -> cycleThrough(edge, edges))
            .toList();
    List<Edge> cycle =
        cycles.stream()
            .filter(each -> Timeline.of(each, invariants).isEmpty())
            .findFirst()
            .orElse(cycles.getFirst());
    Edge first = cycle.getFirst();
    Literal.Point point = first.point().orElseThrow();
    String kind = point instanceof Literal.Negation ? "a negation" : "an aggregate";
    Diagnostic diagnostic =
        Diagnostic.error(
            "unstratified-cycle",
            "`%s` depends on itself through %s, and time does not fall on the way"
                .formatted(first.head(), kind),
            point.span(),
            "`%s` needs all of `%s` here".formatted(first.head(), first.read()));
    for (Edge edge : cycle.subList(1, cycle.size())) {
      diagnostic = diagnostic.label(edge.atom().span(), reads(edge));
    }
    Optional<Edge> spoiler = spoiler(cycle, edges, invariants);
    if (spoiler.isPresent()) {
      diagnostic =
          diagnostic.label(
              spoiler.get().atom().span(), reads(spoiler.get()) + ", and time may rise");
    }
    String path = cycle.stream().map(Edge::read).collect(Collectors.joining(" -> "));
    return diagnostic
        .note("the cycle is " + first.head() + " -> " + path)
        .note("a tuple could decide its own fate, so there is no one right set of answers")
        .help(help(spoiler.orElse(first)));
  }

  private static String reads(Edge edge) {
    return "`%s` reads `%s` here".formatted(edge.head(), edge.read());
  }

  /** If time falls around the cycle alone, the edge that opens another way round. */
  private static Optional<Edge> spoiler(
      List<Edge> cycle, List<Edge> edges, InvariantTable invariants) {
    if (Timeline.of(cycle, invariants).isEmpty()) {
      return Optional.empty();
    }
    var tried = new ArrayList<>(cycle);
    for (Edge edge :
        edges.stream().filter(e -> !cycle.contains(e)).limit(MAX_EDGES_TRIED).toList()) {
      tried.add(edge);
      if (Timeline.of(tried, invariants).isEmpty()) {
        return Optional.of(edge);
      }
    }
    return Optional.empty();
  }

  private static String help(Edge edge) {
    Optional<Term> read = time(edge.atom());
    Optional<Term> head = time(edge.rule().head());
    if (read.isPresent() && head.isPresent()) {
      boolean named =
          read.get() instanceof Term.Variable v
              && v.name().matches("[a-zA-Z]\\w*")
              && !read.equals(head);
      return "read only earlier tuples of `%s`: %sadd `%s < %s` beside it"
          .formatted(
              edge.read(),
              named ? "" : "call its time `earlier` and ",
              named ? Printer.print(read.get()) : "earlier",
              Printer.print(head.get()));
    }
    return "break the cycle, or give each of its relations a time and read only earlier tuples, as"
        + " in `page(d, t) :- ..., !{ page(d, s), s < t }`";
  }

  private static Optional<Term> time(Literal.Atom atom) {
    return atom.arguments().stream().filter(term -> term.type() == Type.TIME).findFirst();
  }

  /** The shortest cycle that starts with this edge. */
  private static List<Edge> cycleThrough(Edge start, List<Edge> edges) {
    Map<String, List<Edge>> from = edges.stream().collect(Collectors.groupingBy(Edge::head));
    var reachedBy = new HashMap<>(Map.of(start.read(), start));
    var queue = new ArrayDeque<>(List.of(start.read()));
    while (!reachedBy.containsKey(start.head())) {
      for (Edge edge : from.getOrDefault(queue.remove(), List.of())) {
        if (reachedBy.putIfAbsent(edge.read(), edge) == null) {
          queue.add(edge.read());
        }
      }
    }
    var cycle = new ArrayList<Edge>();
    String relation = start.head();
    do {
      cycle.add(requireNonNull(reachedBy.get(relation)));
      relation = cycle.getLast().head();
    } while (!relation.equals(start.head()));
    return cycle.reversed();
  }
}
