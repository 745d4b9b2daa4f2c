package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** A set of demands of which none covers another. It stays small by widening them. */
final class Demands {
  private static final int MAX_PER_STREAM = 64;

  private final Set<Variable> known;
  private final List<Demand> demands = new ArrayList<>();

  Demands(Set<Variable> known) {
    this.known = known;
  }

  List<Demand> list() {
    return List.copyOf(demands);
  }

  boolean covers(Demand demand) {
    return demands.stream().anyMatch(held -> held.covers(demand, known));
  }

  void add(Demand demand) {
    if (covers(demand)) {
      return;
    }
    demands.removeIf(held -> demand.covers(held, known));
    demands.add(demand);
    List<Demand> same = ofStream(demand);
    if (same.size() > MAX_PER_STREAM) {
      List<Linear> through = same.stream().map(Demand::through).reduce(Order::either).orElseThrow();
      add(demand.with(Owner.EVERY, through));
    }
  }

  /**
   * Adds a demand that covers this one, by giving up what keeps changing: the conditions on its
   * depots, and the bounds that an earlier demand on the same depots does not share.
   *
   * @param lastResort whether to wait for ever rather than to add a demand with new bounds
   */
  void widen(Demand demand, boolean lastResort) {
    if (covers(demand)) {
      return;
    }
    Owner owner =
        ofStream(demand).stream()
            .map(Demand::owner)
            .filter(held -> held.covers(demand.owner(), known))
            .findFirst()
            .orElse(
                demand.owner().isOne(known) && !lastResort
                    ? demand.owner().trimmed(known)
                    : Owner.EVERY);
    List<List<Linear>> shared =
        ofStream(demand).stream()
            .filter(held -> held.owner().equals(owner))
            .map(held -> Order.impliedBy(held.through(), demand.through()))
            .toList();
    List<Linear> through =
        shared.stream()
            .max(Comparator.comparingInt(List::size))
            .filter(bounds -> lastResort || !bounds.isEmpty())
            .orElse(demand.through());
    add(demand.with(owner, through));
  }

  private List<Demand> ofStream(Demand demand) {
    return demands.stream().filter(held -> held.stream().equals(demand.stream())).toList();
  }
}
