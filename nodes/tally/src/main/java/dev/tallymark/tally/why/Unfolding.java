package dev.tallymark.tally.why;

import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Puts the rules of the chosen relations in the place of their atoms, as far as a few limits allow.
 */
final class Unfolding {
  private static final int MAX_ALTERNATIVES = 12;
  private static final int MAX_DEPTH = 5;

  private final Subject subject;
  private final Predicate<String> isChosen;
  private boolean hasMetALimit;

  Unfolding(Subject subject, Predicate<String> isChosen) {
    this.subject = subject;
    this.isChosen = isChosen;
  }

  /** Whether the rules so far have kept an atom only because they would be too many or too deep. */
  boolean hasMetALimit() {
    return hasMetALimit;
  }

  /** The ways to derive the atom, each with these further literals. */
  List<Rule> rulesOf(Literal.Atom asked, List<Literal> given) {
    var rules = new ArrayList<Rule>();
    for (Rule rule : subject.rules(asked.relation())) {
      for (List<Literal> body : unfolded(subject.instance(rule, asked), Set.of(asked.relation()))) {
        rules.add(Subject.unified(new Rule(asked, Subject.join(body, given), rule.span())));
      }
    }
    return rules;
  }

  /** {@code path} has the relations that are being unfolded, so that a recursion ends. */
  private List<List<Literal>> unfolded(List<Literal> body, Set<String> path) {
    List<List<Literal>> bodies = List.of(List.of());
    for (Literal literal : body) {
      List<List<Literal>> ways = waysOf(literal, path);
      boolean fit = bodies.size() * ways.size() <= MAX_ALTERNATIVES;
      hasMetALimit |= !fit;
      List<List<Literal>> chosen = fit ? ways : List.of(List.of(literal));
      bodies =
          bodies.stream()
              .flatMap(start -> chosen.stream().map(way -> Subject.join(start, way)))
              .toList();
    }
    return bodies;
  }

  private List<List<Literal>> waysOf(Literal literal, Set<String> path) {
    if (!(literal instanceof Literal.Atom atom)
        || !isChosen.test(atom.relation())
        || path.contains(atom.relation())) {
      return List.of(List.of(literal));
    }
    if (path.size() >= MAX_DEPTH) {
      hasMetALimit = true;
      return List.of(List.of(literal));
    }
    var longer = new HashSet<>(path);
    longer.add(atom.relation());
    return subject.rules(atom.relation()).stream()
        .flatMap(rule -> unfolded(subject.instance(rule, atom), longer).stream())
        .toList();
  }
}
