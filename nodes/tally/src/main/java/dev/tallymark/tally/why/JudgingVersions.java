package dev.tallymark.tally.why;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The versions by which a program's rows are judged, those from before its start included. */
final class JudgingVersions {
  private JudgingVersions() {}

  /** The first version is there once for each set of tables that came before its own. */
  static List<ProgramVersion> of(Deployment program, Revisions revisions) {
    List<ProgramVersion> history = program.fullHistory(revisions);
    ProgramVersion first = history.getFirst();
    if (first.number() != 1) {
      return history;
    }
    Set<String> reads = first.tables().keySet();
    var changes = new TreeSet<>(List.of(Time.NEVER));
    reads.forEach(name -> revisions.tablesOf(name).forEach(table -> changes.add(table.from())));
    var versions = new ArrayList<ProgramVersion>();
    for (long time : changes.headSet(program.requestedStart().start(), true)) {
      SortedMap<String, String> tables = revisions.tablesAfter(time, reads);
      if (versions.isEmpty() || !tables.equals(versions.getLast().tables())) {
        versions.add(first.withTables(1, time, tables, first.author(), first.madeAt()));
      }
    }
    if (first.from() != Time.NEVER) {
      return Stream.concat(
              versions.stream().filter(one -> one.from() < first.from()), history.stream())
          .toList();
    }
    while (!versions.isEmpty() && !versions.getLast().tables().equals(first.tables())) {
      versions.removeLast();
    }
    return versions.size() < 2
        ? history
        : Stream.concat(versions.stream(), history.stream().skip(1)).toList();
  }
}
