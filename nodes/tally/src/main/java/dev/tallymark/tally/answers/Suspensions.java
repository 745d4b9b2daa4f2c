package dev.tallymark.tally.answers;

import dev.tallymark.node.link.Suspended;
import dev.tallymark.node.link.TwinName;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What each twin last said of the programs that it has stopped. */
final class Suspensions {

  private final Map<TwinName, List<Suspended>> byTwin = new HashMap<>();

  /** Says whether that is news. */
  boolean reported(int shard, String node, List<Suspended> suspended) {
    return !suspended.equals(byTwin.put(new TwinName(shard, node), suspended));
  }

  List<Tally.Stop> of(long program, List<List<String>> shards) {
    var stops = new ArrayList<Tally.Stop>();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (String node : shards.get(shard)) {
        for (Suspended one : at(shard, node)) {
          if (one.program() == program) {
            stops.add(new Tally.Stop(shard, node, one.reason()));
          }
        }
      }
    }
    return stops;
  }

  /** The programs that all the twins of some shard have stopped, so that nobody goes on. */
  List<Suspended> complete(List<List<String>> shards) {
    var complete = new ArrayList<Suspended>();
    for (int shard = 0; shard < shards.size(); shard++) {
      var stops = new HashMap<Long, Integer>();
      for (String node : shards.get(shard).reversed()) {
        for (Suspended one : at(shard, node)) {
          if (stops.merge(one.program(), 1, Integer::sum) == shards.get(shard).size()) {
            complete.add(one);
          }
        }
      }
    }
    return complete;
  }

  private List<Suspended> at(int shard, String node) {
    return byTwin.getOrDefault(new TwinName(shard, node), List.of());
  }
}
