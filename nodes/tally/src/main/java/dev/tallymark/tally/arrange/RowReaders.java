package dev.tallymark.tally.arrange;

import dev.tallymark.node.link.ProgramSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** For each arrangement, the programs that read it or are about to move to it. */
record RowReaders(Map<Long, ProgramSet> byArrangement) {
  static RowReaders of(Collection<SharedArrangement> arrangements) {
    var programs = new TreeMap<Long, Set<Long>>();
    for (SharedArrangement one : arrangements) {
      for (ArrangementReader reader : one.readers) {
        Stream.concat(Stream.of(one), Stream.ofNullable(reader.successor))
            .map(read -> programs.computeIfAbsent(read.id, _ -> new TreeSet<>()))
            .forEach(ids -> ids.add(reader.name.program()));
      }
    }
    var sets = new HashMap<Long, ProgramSet>();
    programs.forEach((arrangement, ids) -> sets.put(arrangement, ProgramSet.of(ids)));
    return new RowReaders(sets);
  }

  ProgramSet of(SharedArrangement arrangement) {
    return byArrangement.getOrDefault(arrangement.id, ProgramSet.NONE);
  }
}
