package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;

/** A program's versions, as they share out event time. A later one overrides from its time on. */
public record Timeline(List<ProgramVersion> versions) {
  /**
   * A version, and the answers that are left to it.
   *
   * @param replacedAt when the next version begins
   * @param end the division with which that one does
   */
  public record Period(ProgramVersion version, Tenure tenure, long replacedAt, Division end) {}

  /** In the order of time. A version that was overridden before it began has none. */
  public List<Period> periods() {
    var periods = new ArrayList<Period>();
    long replacedAt = Time.FOR_EVER;
    long givenUpAt = Time.FOR_EVER;
    long skippedFrom = Time.FOR_EVER;
    Division end = Division.NONE;
    for (ProgramVersion version : versions.reversed()) {
      if (version.from() < replacedAt) {
        long until =
            Math.min(skippedFrom, Math.max(replacedAt, Math.min(end.previousUntil(), givenUpAt)));
        periods.add(
            new Period(
                version, new Tenure(version.number(), version.from(), until), replacedAt, end));
        replacedAt = version.from();
        end = version.division();
        givenUpAt = Math.min(givenUpAt, end.olderUntil());
        skippedFrom = Math.min(skippedFrom, end.skipsFrom());
      }
    }
    return periods.reversed();
  }

  /** The version that has begun last by a time, or else the first. */
  public ProgramVersion inForceAfter(long time) {
    return periods().stream()
        .filter(period -> time < period.replacedAt())
        .findFirst()
        .orElseThrow()
        .version();
  }

  /** With a replaced version whose last wait has been found. */
  Timeline ending(int version, long lastWait) {
    ProgramVersion next =
        periods().stream()
            .map(Period::version)
            .filter(one -> one.number() > version)
            .findFirst()
            .orElseThrow();
    ProgramVersion changed = next.withDivision(next.division().withLastWait(lastWait));
    return new Timeline(versions.stream().map(one -> one.equals(next) ? changed : one).toList());
  }

  /** The last stamp of the versions before the oldest that is remembered, if there were any. */
  long forgottenUntil() {
    if (versions.getFirst().number() == 1 || periods().getFirst().tenure().from() == Time.NEVER) {
      return Time.NEVER;
    }
    var withForgotten = new Timeline(List.of(ProgramVersion.ofText("", 0))).with(versions);
    return withForgotten.periods().getFirst().tenure().until();
  }

  /** What a version has given up stays so, even if another takes its place at the same time. */
  Timeline with(List<ProgramVersion> later) {
    var givenUp = new HashMap<Long, Division>();
    periods().stream()
        .map(Period::version)
        .filter(ProgramVersion::givesUpEarlier)
        .forEach(version -> givenUp.put(version.from(), version.division()));
    var all = new ArrayList<>(versions);
    for (ProgramVersion version : later) {
      all.add(
          version.division().equals(Division.NONE)
              ? version.withDivision(givenUp.getOrDefault(version.from(), Division.NONE))
              : version);
    }
    return new Timeline(List.copyOf(all));
  }

  /**
   * With a new source, and a further version of it at each later change of a table that it reads.
   */
  Timeline with(ProgramVersion first, Set<String> reads, Revisions revisions) {
    var all = new ArrayList<>(List.of(first));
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
    // What the first overrides has given nothing up, so the others must not inherit that.
    return with(List.of(first)).with(all.subList(1, all.size()));
  }

  /** The versions that a new table makes. There is none if no version from then on reads it. */
  List<ProgramVersion> versionsFor(StaticTable table, Predicate<ProgramVersion> readsIt) {
    var made = new ArrayList<ProgramVersion>();
    for (Period period : periods()) {
      ProgramVersion old = period.version;
      if (period.replacedAt > table.from() && (!made.isEmpty() || readsIt.test(old))) {
        var tables = new ArrayList<>(old.tables().values());
        if (readsIt.test(old)) {
          tables.add(table.rows().name());
        }
        made.add(
            old.withTables(
                versions.getLast().number() + 1 + made.size(),
                Math.max(old.from(), table.from()),
                RunScope.byRelation(tables),
                table.author(),
                table.madeAt()));
      }
    }
    return made;
  }
}
