package dev.tallymark.tally.question;

import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.link.HeardPoints;
import dev.tallymark.node.link.LogEnd;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Tells all tally nodes of the closes that depots have reported to questions. A lookup's answers
 * rest on those, though no twin may ever hear them, and a lost site's successor must join above
 * (I7).
 */
final class PolledCloses {
  private final Network network;
  private final Map<String, List<Long>> last = new HashMap<>();
  private final SortedMap<String, HeardCloses> untold = new TreeMap<>();

  PolledCloses(Network network) {
    this.network = network;
  }

  void heard(String depot, LogEnd end) {
    if (!end.closes().equals(last.put(depot, end.closes()))) {
      List<Mark> marks = end.closes().stream().map(close -> new Mark(close, 0)).toList();
      untold.merge(depot, HeardCloses.of(end.horizon(), marks), HeardCloses::and);
    }
  }

  /** To be called before anybody gets them. */
  void tell(List<String> tallies) {
    if (!untold.isEmpty()) {
      var points = new ArrayList<HeardPoints.Point>();
      untold.forEach(
          (depot, closes) -> points.add(new HeardPoints.Point(depot, LogPoint.START, closes)));
      byte[] news = HeardPoints.telling(points).encode();
      tallies.forEach(node -> network.send(node, Topic.POINTS, news));
      untold.clear();
    }
  }
}
