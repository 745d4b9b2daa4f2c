package dev.tallymark.node.fleet;

import java.util.List;
import java.util.SortedMap;

/**
 * One version of the catalog: what a prefix of its changes makes of the {@link Genesis}.
 *
 * @param sites by depot, those that have left too
 * @param tallies the tally nodes' names
 * @param shards for each shard, the tally nodes that run its twins. The number of shards is fixed.
 * @param programs by name
 * @param tokens by the SHA-256 of the token, in lower-case hexadecimal
 */
public record Fleet(
    long version,
    SortedMap<String, Site> sites,
    List<String> tallies,
    List<List<String>> shards,
    SortedMap<String, Deployment> programs,
    SortedMap<String, Grant> tokens) {
  /** Whether the program with this id is gone, rather than running or not yet heard of. */
  public boolean hasRemoved(long program) {
    return program <= version && programs.values().stream().noneMatch(one -> one.id() == program);
  }
}
