package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.node.fleet.Handover;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Revisions;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.node.fleet.TableVersions;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A program's versions, as they share out event time. A later one overrides from its time on. */
public record Timeline(List<ProgramVersion> versions) {
  /**
   * A version, and the answers that are left to it.
   *
   * @param replacedAt when the next version begins
   */
  public record Period(ProgramVersion version, Tenure tenure, long replacedAt) {
    /** One that is stopped before it has begun leaves its catch-up to the next. */
    public boolean hasCatchUpRun() {
      return version.handover().hasCatchUpRun() && tenure.from() < tenure.until();
    }
  }

  /**
   * The versions that a text would have, had it run all along: one with the tables just after a
   * time, and one for each change of those up to another.
   */
  public static Timeline underEachTable(
      ProgramVersion text, Set<String> reads, Revisions revisions, long after, long through) {
    var changes = new TreeSet<Long>();
    reads.forEach(name -> revisions.tablesOf(name).forEach(table -> changes.add(table.from())));
    var versions = new ArrayList<ProgramVersion>();
    versions.add(text.withTables(1, Time.NEVER, revisions.tablesAfter(after, reads), "", 0));
    for (long time : changes.subSet(after, false, Math.max(after, through), true)) {
      SortedMap<String, String> tables = revisions.tablesAfter(time, reads);
      if (!tables.equals(versions.getLast().tables())) {
        versions.add(text.withTables(versions.size() + 1, time, tables, "", 0));
      }
    }
    return new Timeline(List.copyOf(versions));
  }

  /** In the order of time. A version that was overridden before it began has none. */
  public List<Period> periods() {
    var periods = new ArrayList<Period>();
    long replacedAt = Time.FOR_EVER;
    long stoppedAt = Time.FOR_EVER;
    long overlapUntil = Time.NEVER;
    long overlapsEnd = Time.FOR_EVER;
    for (ProgramVersion version : versions.reversed()) {
      if (version.from() < replacedAt) {
        long until = Math.min(stoppedAt, Math.max(replacedAt, Math.min(overlapUntil, overlapsEnd)));
        periods.add(
            new Period(version, new Tenure(version.number(), version.from(), until), replacedAt));
        Handover handover = version.handover();
        replacedAt = version.from();
        stoppedAt = Math.min(stoppedAt, handover.stoppedAt());
        overlapUntil = handover.overlap().previousUntil();
        overlapsEnd = Math.min(overlapsEnd, handover.overlap().olderUntil());
      }
    }
    return periods.reversed();
  }

  /**
   * The earlier versions whose waits this one takes over, oldest first. A version that did not
   * catch up has given up those of all before it.
   *
   * @param start of the program
   */
  List<Period> mayHaveBeenWaiting(ProgramVersion next, long start) {
    var earlier = new ArrayList<Period>();
    boolean isHandedOn = next.handover().catchesUp();
    for (Period period : periods().reversed()) {
      if (period.version.from() < next.from()
          && start < period.replacedAt
          && isHandedOn
          && earlier.size() < TableVersions.LISTED) {
        earlier.add(period);
        isHandedOn = period.version.handover().catchesUp();
      }
    }
    return earlier.reversed();
  }

  /**
   * Where the earlier versions stop, for a change at a time. A version that has not caught up by
   * then, or that the change overrides, passes on the stop that it took over from.
   *
   * @param progress how far they are to go, if that is earlier
   */
  long stopFor(long at, long progress) {
    long stop = Math.min(at, progress);
    for (Period period : periods()) {
      ProgramVersion version = period.version;
      if (version.from() >= at || (version.from() >= progress && version.handover().catchesUp())) {
        stop = Math.min(stop, version.stoppedAt());
      }
    }
    return stop;
  }

  /** The version that has begun last by a time, or else the first. */
  public ProgramVersion inForceAfter(long time) {
    return periods().stream()
        .filter(period -> time < period.replacedAt())
        .findFirst()
        .orElseThrow()
        .version();
  }

  /** The last stamp of the versions before the oldest that is remembered, if there were any. */
  long forgottenUntil() {
    if (versions.getFirst().number() == 1 || periods().getFirst().tenure().from() == Time.NEVER) {
      return Time.NEVER;
    }
    var withForgotten = new Timeline(List.of(ProgramVersion.ofText("", 0))).with(versions);
    // Its catch-up is stamped just after that, and cannot be planned without them.
    return withForgotten.periods().getFirst().tenure().until()
        + (periods().getFirst().hasCatchUpRun() ? 1 : 0);
  }

  Timeline with(List<ProgramVersion> later) {
    return new Timeline(Stream.concat(versions.stream(), later.stream()).toList());
  }

  /** With each version replaced by what the function makes of it. */
  Timeline map(UnaryOperator<ProgramVersion> change) {
    return new Timeline(versions.stream().map(change).toList());
  }

  /**
   * With a new source, and a further version of it at each change, after a time, of a table that it
   * reads.
   */
  Timeline with(ProgramVersion first, Set<String> reads, Revisions revisions, long after) {
    var all = new ArrayList<>(List.of(first));
    List<StaticTable> later =
        reads.stream()
            .flatMap(relation -> revisions.tablesOf(relation).stream())
            .filter(table -> table.from() > after)
            .sorted(Comparator.comparingLong(StaticTable::from))
            .toList();
    for (StaticTable table : later) {
      SortedMap<String, String> tables = revisions.tablesAfter(table.from(), reads);
      if (!tables.equals(all.getLast().tables())) {
        int number = all.getLast().number() + 1;
        all.add(first.withTables(number, table.from(), tables, table.author(), first.madeAt()));
      }
    }
    return with(all);
  }

  /**
   * The versions that a new table makes. There is none if no version from then on reads it.
   *
   * @param start of the program. A text that was replaced by then has never been in force.
   */
  List<ProgramVersion> versionsFor(
      StaticTable table, long start, Predicate<ProgramVersion> readsIt) {
    var made = new ArrayList<ProgramVersion>();
    for (Period period : periods()) {
      ProgramVersion old = period.version;
      if (period.replacedAt > Math.max(start, table.from())
          && (!made.isEmpty() || readsIt.test(old))) {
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
                    table.madeAt())
                .with(
                    Handover.asked(
                        Time.FOR_EVER, old.from() < table.from() || old.handover().catchesUp())));
      }
    }
    return made;
  }
}
