package dev.tallymark.analyzer.blind;

import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.rewrite.BlindedColumns;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the constants and static columns that list every value of a term. Such a term is public
 * before any fact is read, so a depot can compare it with its blinded values.
 */
final class ListedValues {
  /** The term has one of the values that {@code value} has where the body holds. */
  record Listing(Term value, List<Literal> body) {}

  private record Position(String relation, int column) {}

  private final Feeds feeds;
  private final BlindedColumns blinded;
  private final Namespace names;
  private final boolean skipsPairs;
  private final List<Listing> listings = new ArrayList<>();
  private final Set<Position> seen = new HashSet<>();
  private final Deque<Position> unvisited = new ArrayDeque<>();

  private ListedValues(Feeds feeds, BlindedColumns blinded, Namespace names, boolean skipsPairs) {
    this.skipsPairs = skipsPairs;
    this.feeds = feeds;
    this.blinded = blinded;
    this.names = names;
  }

  /** Empty if a fact could give the term a value that nothing lists. */
  static Optional<List<Listing>> of(
      Term term, List<Literal> body, Feeds feeds, BlindedColumns blinded, Namespace names) {
    return new ListedValues(feeds, blinded, names, false).search(term, body);
  }

  /** The same, but never by the pairs of {@link MatchListedValues}, so equal lists are equal. */
  static Optional<List<Listing>> asWritten(
      Term term, List<Literal> body, Feeds feeds, BlindedColumns blinded, Namespace names) {
    return new ListedValues(feeds, blinded, names, true).search(term, body);
  }

  private Optional<List<Listing>> search(Term term, List<Literal> body) {
    boolean listed = follow(term, body);
    while (listed && !unvisited.isEmpty()) {
      Position next = unvisited.remove();
      for (Rule rule : feeds.dependencies().rules(next.relation)) {
        listed &= follow(rule.head().arguments().get(next.column), rule.body());
      }
    }
    return listed ? Optional.of(listings) : Optional.empty();
  }

  private boolean follow(Term term, List<Literal> body) {
    if (Variables.of(term).isEmpty()) {
      return listings.add(new Listing(term, List.of()));
    }
    for (Literal literal : body) {
      if (feeds.fixed(literal)
          && !(literal instanceof Literal.Point)
          && !(skipsPairs && MatchListedValues.isPair(literal))
          && Variables.bound(List.of(literal), Set.of()).containsAll(Variables.of(term))) {
        return listings.add(new Listing(term, List.of(literal)));
      }
    }
    for (Literal literal : body) {
      if (literal instanceof Atom atom && !names.isStream(atom.relation())) {
        var position = new Position(atom.relation(), atom.arguments().indexOf(term));
        if (position.column >= 0 && !blinded.has(position.relation, position.column)) {
          if (seen.add(position)) {
            unvisited.add(position);
          }
          return true;
        }
      }
    }
    return false;
  }
}
