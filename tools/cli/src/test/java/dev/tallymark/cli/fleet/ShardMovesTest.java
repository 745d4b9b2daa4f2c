package dev.tallymark.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardMovesTest {
  private final Map<String, String> hosts = new TreeMap<>();
  private final List<List<String>> shards =
      new ArrayList<>(Collections.nCopies(8, List.of("t0", "t1")));

  @Test
  void twoNodesGrowToSixteenWithOneTwinEach() {
    IntStream.range(0, 16).forEach(node -> hosts.put("t" + node, "host" + node / 2));

    assertThat(rounds(ShardMoves::balancing)).isEqualTo(2);

    assertThat(shards.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(hosts.keySet());
    assertThat(shards)
        .noneMatch(
            twins -> Objects.equals(hosts.get(twins.getFirst()), hosts.get(twins.getLast())));
  }

  @Test
  void aNodeIsNotEmptiedOntoTheHostOfTheOtherTwin() {
    hosts.putAll(Map.of("t0", "a", "t1", "b", "t2", "a"));
    assertThat(rounds(moves -> moves.evacuating("t1"))).isZero();

    hosts.put("t3", "c");
    rounds(moves -> moves.evacuating("t1"));

    assertThat(shards).containsOnly(List.of("t0", "t3"));
  }

  @Test
  void twinsThatALossLeftOnOneHostAreSeparatedOnceThereIsAnother() {
    hosts.putAll(Map.of("t0", "a", "t1", "a", "t2", "a"));
    assertThat(rounds(ShardMoves::separating)).isZero();

    hosts.put("t3", "b");
    rounds(ShardMoves::separating);

    assertThat(shards).containsOnly(List.of("t0", "t3"));
  }

  private int rounds(Function<ShardMoves, Map<Integer, List<String>>> choose) {
    for (int rounds = 0; ; rounds++) {
      Map<Integer, List<String>> moves =
          choose.apply(new ShardMoves(shards, hosts, hosts.keySet()));
      if (moves.isEmpty()) {
        return rounds;
      }
      moves.forEach(shards::set);
    }
  }
}
