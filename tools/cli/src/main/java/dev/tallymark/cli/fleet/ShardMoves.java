package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses one round of moves. In a round each shard changes one twin at most, and each node copies
 * one twin at most.
 */
final class ShardMoves {
  private final List<List<String>> shards;
  private final Map<String, String> hosts;
  private final SortedSet<String> free;
  private final SortedMap<Integer, List<String>> moves = new TreeMap<>();

  /**
   * @param hosts by node
   * @param takers the nodes that may be given a twin
   */
  ShardMoves(List<List<String>> shards, Map<String, String> hosts, Set<String> takers) {
    this.shards = new ArrayList<>(shards);
    this.hosts = hosts;
    free = new TreeSet<>(takers);
  }

  /** By shard, its new twins. */
  SortedMap<Integer, List<String>> evacuating(String node) {
    free.remove(node);
    for (int shard = 0; shard < shards.size(); shard++) {
      if (shards.get(shard).contains(node)) {
        move(shard, node, _ -> true);
      }
    }
    return moves;
  }

  /** The same, for shards whose twins share a host, as they may after a loss during a move. */
  SortedMap<Integer, List<String>> separating() {
    for (int shard : shardsOnOneHost()) {
      move(shard, shards.get(shard).getLast(), _ -> true);
    }
    return moves;
  }

  /** Adds shards, each on the two least busy nodes that share no host. Returns all the shards. */
  List<List<String>> placing(int count) {
    for (int added = 0; added < count; added++) {
      List<String> byLoad = free.stream().sorted(Comparator.comparingLong(this::load)).toList();
      Optional<String> second =
          byLoad.stream()
              .skip(1)
              .filter(
                  node ->
                      isOneHost() || !Objects.equals(hosts.get(node), hosts.get(byLoad.getFirst())))
              .findFirst();
      if (byLoad.isEmpty() || (second.isEmpty() && hosts.size() > 1)) {
        throw new BadConfig("Each shard needs two tally nodes that serve, on different hosts.");
      }
      shards.add(Stream.concat(Stream.of(byLoad.getFirst()), second.stream()).toList());
    }
    return shards;
  }

  /** None in a fleet that has only one host. */
  List<Integer> shardsOnOneHost() {
    return IntStream.range(0, isOneHost() ? 0 : shards.size())
        .filter(
            shard ->
                shards.get(shard).stream().map(hosts::get).distinct().count()
                    < shards.get(shard).size())
        .boxed()
        .toList();
  }

  /** By shard, its new twins. Each move lessens the spread, so the rounds come to an end. */
  SortedMap<Integer, List<String>> balancing() {
    for (boolean moved = true; moved; ) {
      moved = false;
      for (int shard = 0; shard < shards.size() && !moved; shard++) {
        List<String> twins = shards.get(shard);
        String busier = Collections.max(twins, Comparator.comparingLong(this::load));
        // A fleet that was founded with one tally node has shards with one twin.
        moved =
            !moves.containsKey(shard)
                && (twins.size() < 2
                    ? move(shard, "", _ -> true)
                    : move(shard, busier, taker -> load(taker) + 1 < load(busier)));
      }
    }
    return moves;
  }

  private boolean move(int shard, String from, Predicate<String> suits) {
    List<String> twins = shards.get(shard);
    String stays = twins.getFirst().equals(from) ? twins.getLast() : twins.getFirst();

    Optional<String> taker =
        free.stream()
            .filter(node -> !twins.contains(node) && suits.test(node))
            .filter(node -> isOneHost() || !Objects.equals(hosts.get(node), hosts.get(stays)))
            .min(Comparator.comparingLong(this::load));
    taker.ifPresent(
        node -> {
          free.remove(node);
          shards.set(shard, List.of(stays, node));
          moves.put(shard, shards.get(shard));
        });
    return taker.isPresent();
  }

  private boolean isOneHost() {
    return Set.copyOf(hosts.values()).size() == 1;
  }

  private long load(String node) {
    return shards.stream().filter(twins -> twins.contains(node)).count();
  }
}
