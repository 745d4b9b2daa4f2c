package dev.tallymark.tally.twin;

import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Names the depots that keep one cut from covering needs, without visiting those that do not. */
final class LaggingDepots {
  private record Close(String depot, long through) {}

  private record Group(int stream, Depots depots) {}

  private final Cut cut;
  private final Map<Group, List<Close>> earliestFirst = new HashMap<>();

  LaggingDepots(Cut cut) {
    this.cut = cut;
  }

  /** By name. */
  List<String> by(Need need) {
    var depots = new TreeSet<String>();
    for (Need.Part part : need.parts()) {
      for (Close close :
          earliestFirst.computeIfAbsent(new Group(part.stream(), part.depots()), this::closesOf)) {
        if (close.through >= part.through()) {
          break;
        }
        depots.add(close.depot);
      }
    }
    return List.copyOf(depots);
  }

  private List<Close> closesOf(Group group) {
    List<String> depots = cut.awaited(group.stream, group.depots);
    return depots.stream()
        .map(depot -> new Close(depot, cut.through(group.stream, depot)))
        .sorted(Comparator.comparingLong(Close::through))
        .toList();
  }
}
