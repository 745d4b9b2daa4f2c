package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;

/** A program's versions, as they share out event time. A later one overrides from its time on. */
public record Timeline(List<ProgramVersion> versions) {
  /** A version, and the answers that are left to it. */
  public record Period(ProgramVersion version, Tenure tenure) {}

  /** In the order of time. A version that was overridden before it began has none. */
  public List<Period> periods() {
    var periods = new ArrayList<Period>();
    long until = Time.FOR_EVER;
    for (ProgramVersion version : versions.reversed()) {
      if (version.from() < until) {
        periods.add(new Period(version, new Tenure(version.number(), version.from(), until)));
        until = version.from();
      }
    }
    return periods.reversed();
  }

  /**
   * With a new source, and a further version of it at each later change of a table that it reads.
   */
  Timeline with(ProgramVersion first, Set<String> reads, Revisions revisions) {
    var all = new ArrayList<>(versions);
    all.add(first);
    List<StaticTable> later =
        reads.stream()
            .flatMap(relation -> revisions.tablesOf(relation).stream())
            .filter(table -> table.from() > first.from())
            .sorted(Comparator.comparingLong(StaticTable::from))
            .toList();
    for (StaticTable table : later) {
      SortedMap<String, String> tables = revisions.tablesAfter(table.from(), reads);
      if (!tables.equals(all.getLast().tables())) {
        int number = all.getLast().number() + 1;
        all.add(first.withTables(number, table.from(), tables, table.author(), first.madeAt()));
      }
    }
    return new Timeline(List.copyOf(all));
  }

  /** With a new table from its time on. It stays as it is if no version from then on reads it. */
  Timeline with(StaticTable table, Predicate<ProgramVersion> readsIt) {
    var all = new ArrayList<>(versions);
    for (Period period : periods()) {
      ProgramVersion old = period.version;
      if (period.tenure.until() > table.from()
          && (all.size() > versions.size() || readsIt.test(old))) {
        var tables = new ArrayList<>(old.tables().values());
        if (readsIt.test(old)) {
          tables.add(table.rows().name());
        }
        all.add(
            old.withTables(
                all.getLast().number() + 1,
                Math.max(old.from(), table.from()),
                RunScope.byRelation(tables),
                table.author(),
                table.madeAt()));
      }
    }
    return new Timeline(List.copyOf(all));
  }
}
