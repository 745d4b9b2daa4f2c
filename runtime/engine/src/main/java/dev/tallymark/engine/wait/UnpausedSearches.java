package dev.tallymark.engine.wait;

import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.query.Machine;
import dev.tallymark.engine.query.Outcome;
import dev.tallymark.engine.query.Query;

/**
 * Runs one engine's searches for depots. They cannot pause, so all of them between two chances to
 * pause have a hard bound, which leaves room to read the largest of their tables some times over.
 */
public final class UnpausedSearches {
  private static final long LEAST_FUEL = 5_000_000;
  private static final long FUEL_PER_ROW = 32;

  private final Machine machine;
  private long limit = LEAST_FUEL;

  UnpausedSearches(Machine machine) {
    this.machine = machine;
  }

  void allowFor(long rows) {
    limit = Math.max(limit, FUEL_PER_ROW * rows);
  }

  /** Calls back for each binding. False if the bound was reached first. */
  boolean run(Query query, Runnable found) {
    long fuel = machine.fuel();
    long granted = limit + Math.min(0, fuel);
    machine.refuel(granted);
    query.start();
    Outcome outcome;
    while ((outcome = query.next()) == Outcome.FOUND) {
      found.run();
    }
    machine.refuel(fuel - (granted - machine.fuel()));
    return outcome != Outcome.PAUSED;
  }

  void finish(Query query, Runnable found) {
    if (!run(query, found)) {
      throw runaway();
    }
  }

  void spend(long fuel) {
    machine.spend(fuel);
    if (machine.fuel() < -limit) {
      throw runaway();
    }
  }

  private Runaway runaway() {
    return new Runaway("finding the depots of one need took " + limit + " steps");
  }
}
