package dev.tallymark.oracle;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The ways to derive a row that are final at one time, with the facts that they rest on.
 *
 * <p>A row rests on the facts that it reaches through positive atoms, at any depth, on the
 * witnesses of a min or a max, and on the members of a threshold that streams.
 *
 * @param possibleFacts those too that count only if an aggregate streams, which the oracle cannot
 *     always tell
 */
public record Derivation(FinalTime finalTime, Set<Ground> facts, Set<Ground> possibleFacts) {
  /** A fact as the rules see it. */
  public record Ground(String stream, long clock, List<Object> values) {}

  public static Derivation withNoFact(FinalTime finalTime) {
    return new Derivation(finalTime, Set.of(), Set.of());
  }

  public static Derivation of(Ground fact, long arrival) {
    return new Derivation(FinalTime.at(arrival), Set.of(fact), Set.of(fact));
  }

  /** Leaves one for each final time, and another if some of its ways rest on no fact. */
  public static Set<Derivation> merged(Collection<Derivation> ways) {
    var merged = new LinkedHashMap<List<Object>, Derivation>();
    for (Derivation way : ways) {
      merged.merge(List.of(way.finalTime, way.facts.isEmpty()), way, Derivation::and);
    }
    return new LinkedHashSet<>(merged.values());
  }

  public Derivation and(Derivation other) {
    return new Derivation(
        finalTime.and(other.finalTime),
        union(facts, other.facts),
        union(possibleFacts, other.possibleFacts));
  }

  /** What it adds to a derivation that may or may not use it. */
  public Derivation perhaps() {
    return new Derivation(finalTime.orSooner(), Set.of(), possibleFacts);
  }

  private static Set<Ground> union(Set<Ground> some, Set<Ground> others) {
    if (some.containsAll(others)) {
      return some;
    }
    var all = new LinkedHashSet<>(some);
    all.addAll(others);
    return all;
  }
}
