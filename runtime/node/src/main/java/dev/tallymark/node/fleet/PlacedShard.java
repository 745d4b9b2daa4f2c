package dev.tallymark.node.fleet;

import java.util.List;

/**
 * One shard of a generation.
 *
 * @param twins the tally nodes that run it. Any after the first two are handing it over.
 */
public record PlacedShard(Generation generation, int number, List<String> twins) {
  /** Those that are to keep it. */
  public List<String> keepers() {
    return twins.subList(0, Math.min(2, twins.size()));
  }
}
