package dev.tallymark.tally.why;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.VersionDivider;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The versions by which a program's rows are judged, those from before its start included. */
final class JudgingVersions {
  private JudgingVersions() {}

  /**
   * The first version is there once for each set of tables that came before its own, divided as if
   * it had run all along.
   */
  static List<ProgramVersion> of(Deployment program, Revisions revisions, VersionDivider divider) {
    List<ProgramVersion> history = program.fullHistory(revisions);
    ProgramVersion first = history.getFirst();
    if (first.number() != 1) {
      return history;
    }
    var versions =
        new ArrayList<>(
            divider
                .underEachTable(
                    first, first.tables().keySet(), Time.NEVER, program.requestedStart().start())
                .versions());
    versions.removeIf(one -> first.from() != Time.NEVER && one.from() > first.from());
    while (!versions.isEmpty() && !versions.getLast().tables().equals(first.tables())) {
      versions.removeLast();
    }
    return versions.size() < (first.from() == Time.NEVER ? 2 : 1)
        ? history
        : Stream.concat(versions.stream().map(one -> one.withNumber(1)), history.stream().skip(1))
            .toList();
  }
}
