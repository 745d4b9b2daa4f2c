package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.RunScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Leaves out of a program's stored history the old versions that follow from the catalog's tables,
 * and works them out again. So a daily table does not make its readers grow.
 *
 * <p>A gap in the numbers stands for the versions that the next tables made of the one before it.
 * No table can be added to that stretch later, since the program has given answers past it.
 */
public final class TableVersions {
  /** The newest so many versions are always stored as they are. */
  public static final int LISTED = 64;

  private TableVersions() {}

  /** Versions from {@code oldestRunning} on are kept. */
  public static List<ProgramVersion> omit(
      List<ProgramVersion> history, int oldestRunning, Revisions revisions) {
    int firstKept = Math.min(oldestRunning, history.getLast().number() - LISTED + 1);
    long keptFrom =
        history.stream()
            .filter(version -> version.number() >= firstKept)
            .mapToLong(ProgramVersion::from)
            .min()
            .orElseThrow();
    var stored = new ArrayList<ProgramVersion>();
    for (int i = 0; i < history.size(); i++) {
      ProgramVersion version = history.get(i);
      boolean follows =
          i > 0
              && version.number() < firstKept
              && version.cause() == ProgramVersion.Cause.NEW_TABLE
              && version.handover().overlap().previousUntil() <= keptFrom
              && version.handover().catchesUp()
              && version.stoppedAt() == version.from()
              && history.get(i + 1).number() == version.number() + 1
              && followsFrom(stored.getLast(), version, revisions);
      if (!follows) {
        stored.add(version);
      }
    }
    return stored;
  }

  public static List<ProgramVersion> restore(List<ProgramVersion> stored, Revisions revisions) {
    var history = new ArrayList<ProgramVersion>();
    for (ProgramVersion version : stored) {
      if (!history.isEmpty()) {
        history.addAll(successors(history.getLast(), version.number() - 1, revisions));
      }
      history.add(version);
    }
    return history;
  }

  private static boolean followsFrom(
      ProgramVersion earlier, ProgramVersion version, Revisions revisions) {
    List<ProgramVersion> made = successors(earlier, version.number(), revisions);
    if (made.isEmpty()) {
      return false;
    }
    ProgramVersion last = made.getLast();
    // The time of day is only for people, and the handover can be worked out again.
    return version
        .with(Handover.NONE)
        .equals(
            last.withTables(
                last.number(), last.from(), last.tables(), last.author(), version.madeAt()));
  }

  /** The versions up to that number which the later tables of its relations make of this one. */
  private static List<ProgramVersion> successors(
      ProgramVersion first, int lastNumber, Revisions revisions) {
    if (lastNumber <= first.number()) {
      return List.of();
    }
    List<StaticTable> later =
        first.tables().keySet().stream()
            .flatMap(relation -> revisions.tablesOf(relation).stream())
            .filter(table -> table.from() > first.from())
            .sorted(Comparator.comparingLong(StaticTable::from))
            .limit(lastNumber - first.number())
            .toList();
    var versions = new ArrayList<ProgramVersion>();
    ProgramVersion last = first;
    for (StaticTable table : later) {
      var tables = new ArrayList<>(last.tables().values());
      tables.add(table.rows().name());
      last =
          last.withTables(
              last.number() + 1,
              table.from(),
              RunScope.byRelation(tables),
              table.author(),
              table.madeAt());
      versions.add(last);
    }
    return versions;
  }
}
