package dev.tallymark.tally.answers;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.tally.answers.AnswerLog.Entry;
import dev.tallymark.tally.replace.ChangeReach;
import dev.tallymark.tally.replace.Workers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frees the disk of expired answers. One that a {@linkplain ChangeReach change could derive again}
 * stays in its log, unseen, since only that keeps it from coming twice and its key from getting
 * another total. It goes at the latest with the facts of its time, and so with the rows that a
 * purge takes from the references.
 */
final class ErasureSweeps {
  private final Genesis genesis;
  private final Workers workers;
  private final Supplier<Fleet> fleet;

  // These are by the origins of the programs.
  private final Map<Long, ChangeReach> reaches = new HashMap<>();

  /** How far the facts had expired at the last sweep, if that spared an answer. */
  private final Map<Long, Long> sparedAt = new HashMap<>();

  ErasureSweeps(Host host, Genesis genesis, Supplier<Fleet> fleet) {
    this.genesis = genesis;
    this.fleet = fleet;
    workers = new Workers(host, "expiry");
  }

  void keepOnly(Set<Long> origins) {
    reaches.keySet().retainAll(origins);
    sparedAt.keySet().retainAll(origins);
  }

  /** Whether the last sweep spared answers, and more facts have expired since. */
  boolean isDueAgain(AnswerLog log) {
    return sparedAt.get(log.program()) instanceof Long then && then < goneThrough(log);
  }

  /** Each call does a little, and says whether there is more. */
  BooleanSupplier sweep(AnswerLog log, int step) {
    sparedAt.remove(log.program());
    return new BooleanSupplier() {
      private @Nullable BooleanSupplier underWay;

      @Override
      public boolean getAsBoolean() {
        if (underWay == null) {
          underWay =
              () ->
                  fleet
                      .get()
                      .withOrigin(log.program())
                      .findAny()
                      .isPresent(); // waiting for a worker
          findReach(log, reach -> underWay = log.sweep(step, one -> isSpared(one, log, reach)));
        }
        return underWay.getAsBoolean();
      }
    };
  }

  /** It does not call back for a program that has been removed. */
  private void findReach(AnswerLog log, Consumer<ChangeReach> then) {
    Revisions revisions = fleet.get().revisions();
    long progress = log.progress();
    for (Deployment program : fleet.get().withOrigin(log.program()).limit(1).toList()) {
      if (reaches.get(log.program()) instanceof ChangeReach known
          && known.newestVersion() == program.history().getLast().number()) {
        then.accept(known);
      } else {
        workers.map(
            List.of(program),
            one -> ChangeReach.of(one, progress, genesis, revisions),
            found -> {
              reaches.put(log.program(), found.getFirst());
              then.accept(found.getFirst());
            });
      }
    }
  }

  private boolean isSpared(Entry answer, AnswerLog log, ChangeReach reach) {
    long stamp = answer.tuple().stamp();
    boolean isSpared =
        stamp > goneThrough(log) && reach.covers(answer.version(), stamp, log.progress());
    if (isSpared) {
      sparedAt.putIfAbsent(log.program(), goneThrough(log));
    }
    return isSpared;
  }

  private long goneThrough(AnswerLog log) {
    return fleet.get().retention().goneThrough(log.readsAReference());
  }
}
