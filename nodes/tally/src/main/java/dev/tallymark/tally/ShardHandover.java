package dev.tallymark.tally;

import static dev.tallymark.tally.times.TallyTimes.TIMES;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Ends the move of a shard, once both of its new twins are good in every lane. Until then the old
 * twins may hold one of the two copies of some lane's state (I8).
 */
final class ShardHandover {

  private record Word(List<String> twins, long at) {}

  private final Generation generation;
  private final int shard;
  private final Clock clock;
  private final Consumer<Change> propose;
  private final Map<Lane, Word> words = new TreeMap<>();

  ShardHandover(Generation generation, int shard, Clock clock, Consumer<Change> propose) {
    this.generation = generation;
    this.shard = shard;
    this.clock = clock;
    this.propose = propose;
  }

  /** The first two of these twins are good in the lane. */
  void areGood(Lane lane, List<String> twins) {
    long now = clock.steadyMillis();
    words.put(lane, new Word(twins, now));
    words
        .values()
        .removeIf(word -> !word.twins.equals(twins) || now - word.at > TIMES.handoverMillis());
    if (words.size() == Priority.values().length) {
      words.clear();
      propose.accept(new Change.SettleShard(generation, shard, twins));
    }
  }
}
