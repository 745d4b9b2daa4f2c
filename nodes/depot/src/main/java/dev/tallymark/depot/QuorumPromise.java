package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.StoredPlan;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Keeps the {@link JoinQuorum} in this depot's log as large as the fleet allows (I7). */
final class QuorumPromise {
  private static final long RESTING_MILLIS = 5_000;

  private final Genesis genesis;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final BooleanSupplier isResting;
  private boolean isPutOff;

  /** By the name of a table's rows, which only a fleet of two looks at, and only once. */
  private final Map<String, Boolean> plansADepot = new HashMap<>();

  /** A depot that {@code isResting} adds nothing needless, so that its last backup stays good. */
  QuorumPromise(Genesis genesis, Catalog catalog, Log log, Lead lead, BooleanSupplier isResting) {
    this.genesis = genesis;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    this.isResting = isResting;
  }

  void renew() {
    Fleet fleet = catalog.current();
    JoinQuorum promised = log.prefix(log.length()).quorum();
    JoinQuorum next = promised.next(fleet, () -> isADepotPlanned(fleet) || isADepotExcluded(fleet));
    if (next.equals(promised) || isPutOff) {
      return;
    }
    if (!isResting.getAsBoolean()) {
      lead.append(List.of(new Entry.Quorum(next)));
      return;
    }
    isPutOff = true;
    lead.later(
        RESTING_MILLIS,
        () -> {
          isPutOff = false;
          renew();
        });
  }

  private static boolean isADepotExcluded(Fleet fleet) {
    return fleet.programs().values().stream()
        .filter(program -> !QuestionName.isQuestion(program.name()))
        .anyMatch(
            program -> program.options().plan().filter(StoredPlan::excludesDepots).isPresent());
  }

  private boolean isADepotPlanned(Fleet fleet) {
    for (Map.Entry<String, List<byte[]>> founding : genesis.statics().entrySet()) {
      if (fleet.revisions().tablesOf(founding.getKey()).isEmpty()
          && plansADepot.computeIfAbsent(
              founding.getKey(), _ -> listsOne(founding.getValue(), fleet))) {
        return true;
      }
    }
    return fleet.revisions().tables().values().stream()
        .map(StaticTable::relation)
        .distinct()
        .map(relation -> fleet.revisions().tablesOf(relation).getLast().rows())
        .anyMatch(
            rows -> plansADepot.computeIfAbsent(rows.name(), _ -> listsOne(rows.unpack(), fleet)));
  }

  /** Whether some column has both a depot's name and one that the fleet lacks. */
  private static boolean listsOne(List<byte[]> rows, Fleet fleet) {
    var depots = new BitSet();
    var others = new BitSet();
    for (byte[] row : rows) {
      List<Object> values = Values.decode(row);
      for (int column = 0; column < values.size(); column++) {
        if (values.get(column) instanceof String name) {
          (fleet.sites().containsKey(name) ? depots : others).set(column);
        }
      }
    }
    return depots.intersects(others);
  }
}
