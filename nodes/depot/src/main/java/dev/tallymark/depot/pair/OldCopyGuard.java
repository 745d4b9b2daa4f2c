package dev.tallymark.depot.pair;

import dev.tallymark.depot.log.Point;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.LogPoint;
import java.util.Optional;

/**
 * Keeps a site from going on from old copies of its log, as after a restore from a backup. Two such
 * disks look like a depot that was switched off. Only a tally node can tell, by having seen more.
 *
 * <p>The point that it has seen goes into the catalog, so that no restart and no spare forgets it.
 * Until a disk is brought back whose log passes through that point, the pair does not serve.
 */
final class OldCopyGuard {
  static final String REASON =
      "the site's disks are an old copy, which lacks entries that the tally nodes have seen";

  private final Self self;

  /** What this process has been told, which the catalog may not know yet. */
  private Optional<LogPoint> told = Optional.empty();

  private boolean proposing;

  OldCopyGuard(Self self) {
    this.self = self;
  }

  void learn(LogPoint committed) {
    told = lacking().or(() -> Optional.of(committed));
  }

  /** A point that any log of this depot must pass through, if one is in question. */
  Optional<LogPoint> required() {
    return lacking().or(() -> told).or(() -> self.site().status().lacks());
  }

  /** The same, if this node's log does not. */
  Optional<LogPoint> lacking() {
    return told.filter(this::isLacking)
        .or(() -> self.site().status().lacks().filter(this::isLacking));
  }

  boolean isLacking(LogPoint point) {
    return !self.log.passesThrough(new Point(point.position(), point.digest()));
  }

  /** Tells the catalog that neither member has the point. */
  void report() {
    if (self.site().status().lacks().isEmpty()) {
      told.ifPresent(point -> propose(new Change.ReportOldCopy(self.depot, point)));
    }
  }

  /** Tells the catalog that the pair leads with the whole log. */
  void clear() {
    self.site()
        .status()
        .lacks()
        .filter(point -> !isLacking(point))
        .ifPresent(point -> propose(new Change.ClearOldCopy(self.depot, point)));
  }

  private void propose(Change change) {
    if (!proposing) {
      proposing = true;
      self.catalog.propose(change, _ -> proposing = false);
    }
  }
}
