package dev.tallymark.node.fleet;

import static java.util.stream.Collectors.toSet;

import dev.tallymark.node.fleet.StaticTable.Form;
import dev.tallymark.seal.Invariant;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes room among the catalog's tables. An old table is stored as its difference from the next. If
 * that is not enough, the oldest lose their rows once the facts of their time have expired.
 */
public final class OldTables {
  private OldTables() {}

  /** For {@link Change.ShrinkTables}. It unpacks tables, so it belongs on a worker's thread. */
  public static List<StaticTable> makingRoomFor(StaticTable wanted, Fleet fleet) {
    Revisions revisions = fleet.revisions();
    List<String> relations =
        revisions.tables().values().stream().map(StaticTable::relation).distinct().toList();
    var smaller = new TreeMap<String, StaticTable>();
    relations.forEach(
        relation -> differences(relation, revisions).forEach(one -> smaller.put(one.key(), one)));
    if (!with(revisions, List.copyOf(smaller.values())).hasRoomFor(wanted)) {
      relations.forEach(
          relation -> expired(relation, fleet).forEach(one -> smaller.put(one.key(), one)));
    }
    return List.copyOf(smaller.values());
  }

  static Transition shrink(Fleet fleet, List<StaticTable> asked) {
    Revisions revisions = fleet.revisions();
    List<StaticTable> smaller =
        asked.stream()
            .filter(
                table ->
                    revisions.tables().get(table.key()) instanceof StaticTable held
                        && held.rows().equals(table.rows())
                        && held.rows().form().compareTo(table.rows().form()) < 0)
            .toList();
    Set<String> read = readByRuns(fleet);
    boolean needed =
        smaller.stream()
            .anyMatch(
                table -> table.rows().form() == Form.DROPPED && read.contains(table.rows().name()));
    return needed || smaller.isEmpty()
        ? Transition.unchanged(fleet, !needed)
        : Transition.changed(
            fleet.with(fleet.version() + 1, fleet.programs(), with(revisions, smaller)));
  }

  /** Of a table that has not been dropped. */
  static StaticTable.Rows wholeRows(StaticTable table, Revisions revisions) {
    if (table.rows().form() == Form.WHOLE) {
      return table.rows();
    }
    var rows = new TreeSet<byte[]>(Arrays::compare);
    for (StaticTable later : revisions.tablesOf(table.relation())) {
      if (later.version() >= table.version()) {
        if (later.rows().form() == Form.WHOLE) {
          toggle(rows, later.rows().unpack());
          break;
        }
        toggle(rows, later.rows().difference());
      }
    }
    StaticTable.Rows whole = StaticTable.Rows.of(table.relation(), List.copyOf(rows));
    Invariant.check(whole.equals(table.rows()), "a table's differences add up to it");
    return whole;
  }

  /** The names of the tables that some run reads. */
  static Set<String> readByRuns(Fleet fleet) {
    return fleet.programs().values().stream()
        .flatMap(Deployment::runs)
        .flatMap(run -> run.startPoint().scope().allTables().stream())
        .collect(toSet());
  }

  private static List<StaticTable> differences(String relation, Revisions revisions) {
    List<StaticTable> tables = revisions.tablesOf(relation);
    var smaller = new ArrayList<StaticTable>();
    for (int i = 0; i + 1 < tables.size(); i++) {
      StaticTable table = tables.get(i);
      if (table.rows().form() == Form.WHOLE) {
        var differing = new TreeSet<byte[]>(Arrays::compare);
        toggle(differing, table.rows().unpack());
        toggle(differing, wholeRows(tables.get(i + 1), revisions).unpack());
        StaticTable shrunk = table.with(table.rows().asDifference(differing));
        if (shrunk.bytes() < table.bytes()) {
          smaller.add(shrunk);
        }
      }
    }
    return smaller;
  }

  /** Only the oldest, since a difference needs the tables after it. */
  private static List<StaticTable> expired(String relation, Fleet fleet) {
    List<StaticTable> tables = fleet.revisions().tablesOf(relation);
    long expiredThrough = fleet.retention().expiredThrough();
    int inForce =
        tables.stream()
            .filter(table -> expiredThrough != Time.NEVER && table.from() <= expiredThrough)
            .mapToInt(StaticTable::version)
            .max()
            .orElse(0);
    Set<String> read = readByRuns(fleet);
    return tables.stream()
        .filter(table -> table.rows().form() != Form.DROPPED)
        .takeWhile(table -> table.version() < inForce && !read.contains(table.rows().name()))
        .map(table -> table.with(table.rows().asDropped()))
        .toList();
  }

  private static void toggle(TreeSet<byte[]> rows, List<byte[]> others) {
    for (byte[] row : others) {
      if (!rows.remove(row)) {
        rows.add(row);
      }
    }
  }

  private static Revisions with(Revisions revisions, List<StaticTable> smaller) {
    var tables = new TreeMap<>(revisions.tables());
    smaller.forEach(table -> tables.put(table.key(), table));
    return new Revisions(
        Collections.unmodifiableSortedMap(tables),
        revisions.fences(),
        revisions.removed(),
        revisions.stamps(),
        revisions.modules(),
        revisions.restrictions(),
        revisions.askedThrough());
  }
}
