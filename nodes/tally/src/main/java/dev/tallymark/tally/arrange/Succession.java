package dev.tallymark.tally.arrange;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.link.RowSelection;
import dev.tallymark.node.link.RowSelection.Equality;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which readers are to move to a better arrangement, and what each arrangement is then
 * still needed for.
 */
final class Succession {
  private Succession() {}

  /**
   * The broadest first. Of those, a whole one that must keep its rows for ever anyway, and then the
   * newest, which has all the columns of its elders. One that stands aside comes last.
   */
  static Comparator<SharedArrangement> preferenceFor(List<Equality> equalities) {
    return Comparator.comparingInt(
            (SharedArrangement one) -> one.supply.filters().fewestTests(equalities).orElseThrow())
        .thenComparing(one -> one.supply.isAside)
        .thenComparing(one -> !(one.supply.filters().isWhole() && one.keepsForEver()))
        .thenComparingLong(one -> -one.id);
  }

  /** Gives each reader its successor, or none. */
  static void choose(Collection<SharedArrangement> all) {
    for (List<SharedArrangement> kin : StreamKey.group(all).values()) {
      List<ArrangementReader> readers = kin.stream().flatMap(one -> one.readers.stream()).toList();
      kin.forEach(one -> one.windowMillis = 0);
      kin.getFirst().supply.isAside = false; // Nothing is left for it to stand beside.
      for (ArrangementReader reader : readers) {
        for (SharedArrangement one : kin) {
          if (reader.windowMillis > one.windowMillis
              && (one.equals(reader.current)
                  || one.equals(reader.successor)
                  || mayLengthen(reader, one))) {
            one.widenFor(reader.input.read(), reader.equalities);
          }
        }
      }
      readers.forEach(reader -> reader.successor = successor(kin, reader).orElse(null));
    }
  }

  private static boolean mayLengthen(ArrangementReader reader, SharedArrangement one) {
    return one.hasOneFilter()
        && !one.supply.isAside
        && one.supply.covers(reader.input.read().spec(), reader.equalities)
        && reader.mayReach(one);
  }

  private static Optional<SharedArrangement> successor(
      List<SharedArrangement> kin, ArrangementReader reader) {
    return kin.size() == 1
        ? Optional.empty()
        : kin.stream()
            .filter(one -> one.suits(reader.input.read(), reader.equalities))
            .filter(reader::mayReach)
            .min(preferenceFor(reader.equalities))
            .filter(best -> !best.equals(reader.current));
  }

  /**
   * Stops the rows and values that no present or future reader needs (I1), and says whether there
   * were any.
   */
  static boolean narrow(
      Collection<SharedArrangement> all, Set<SharedArrangement> except, long now) {
    var users = new LinkedHashMap<SharedArrangement, List<ArrangementReader>>();
    all.forEach(one -> users.put(one, new ArrayList<>(one.readers)));
    for (SharedArrangement one : all) {
      for (ArrangementReader reader : one.readers) {
        if (reader.successor != null) {
          requireNonNull(users.get(reader.successor)).add(reader);
        }
      }
    }
    boolean any = false;
    for (List<SharedArrangement> kin : StreamKey.group(all).values()) {
      for (SharedArrangement one : kin) {
        List<ArrangementReader> own = requireNonNull(users.get(one));
        Stream<Demand> demands =
            own.stream().map(reader -> new Demand(reader.table, reader.input.since()));
        RowSelection before = one.supply.selection();
        if (!own.isEmpty() && !except.contains(one) && one.supply.narrowTo(demands, one.floor)) {
          if (!one.supply.includes(before, one.floor)) {
            one.supply.noteUnread(one.rows.greatestClock(), now);
          }
          any = true;
        }
      }
    }
    return any;
  }
}
