package dev.tallymark.simulator;

/** What the {@link Nemesis} can do. */
public enum Strike {
  CRASH,
  POWER_CUT,
  /** At a whole site, at all tally nodes, or everywhere. */
  BLACKOUT,
  /** A tally node is gone for long enough to be replaced. */
  LONG_OUTAGE,
  /** Another crash or power cut before the node has recovered from the last. */
  RELAPSE,
  PAUSE,
  EMPTY_DISK,
  OLD_DISK,
  /** Both twins of one shard. */
  EMPTY_SHARD_DISKS,
  /** Every tally node's at once: both twins of each shard, and the catalog's voters. */
  EMPTY_TALLY_DISKS,
  CORRUPT_BLOCK,
  FULL_DISK,
  SLOW_DISK,
  CLOCK_JUMP,
  WEATHER,
  /** Of a node, or of a site whose members still reach each other. */
  ISOLATION,
  PARTITION,
  ONE_WAY_CUT,
  /** Everything else goes on while the catalog's messages are lost. */
  CATALOG_DOWN,
  /**
   * A tally node hears the depots but not the catalog, so it learns of a new one only from them.
   */
  STALE_CATALOG,
  /** The catalog gives a twin to another node, though nothing may be wrong with it. */
  MOVE_TWIN,
  /** The operator has two nodes run a shard, and those that ran it hand it over. */
  MOVE_SHARD,
  /** The next time that a twin or the answers are copied, one end fails in the middle. */
  BROKEN_COPY
}
