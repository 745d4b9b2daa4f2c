package dev.tallymark.server.http;

import dev.tallymark.input.TimeRule;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.host.CatalogWatch;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a call that names no unit. A manual clock may stand anywhere, even in 1970, unless
 * it is manual only for a history's sake.
 */
final class UsualTimeRule implements Supplier<TimeRule> {
  private final Genesis genesis;
  private final Supplier<CatalogWatch> catalog;
  private final Optional<String> depot;

  // To find the fleet's clock takes a look at every depot, which is too much for each call.
  private @Nullable Fleet seen;
  private TimeRule rule = TimeRule.UNKNOWN;

  /** At a {@code depot}, its own wall clock counts as well as the fleet's. */
  UsualTimeRule(Genesis genesis, Supplier<CatalogWatch> catalog, Optional<String> depot) {
    this.genesis = genesis.asFounded();
    this.catalog = catalog;
    this.depot = depot;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public synchronized TimeRule get() {
    Fleet fleet = catalog.get().fleet().orElse(genesis.fleet());
    if (fleet != seen) {
      seen = fleet;
      boolean byWall =
          depot
                  .map(fleet.sites()::get)
                  .filter(site -> ClosingClock.allowanceAt(site, genesis).isPresent())
                  .isPresent()
              || ClosingClock.allowanceOf(fleet, genesis).isPresent();
      rule = byWall || genesis.isFoundedForHistory() ? TimeRule.UNKNOWN : TimeRule.MILLISECONDS;
    }
    return rule;
  }
}
