package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What sets one run of a program apart from a plain deployment of its source.
 *
 * @param until the run gives only the answers that are final on the facts and closes up to this
 *     time. {@link Time#FOR_EVER} asks for all.
 * @param tables for each static relation that has a later table than the founding one, the name of
 *     the table that the run reads in its place
 * @param outputs the order of the outputs, if it is not that of the source. Answers are stored by
 *     the position of their output, so all versions of a program must have one order.
 * @param predecessors the versions from which it {@linkplain Handover takes over} rows, latest
 *     first
 * @param earlierTables those under which such a row may have been final before the start. There are
 *     none without a predecessor.
 */
public record RunScope(
    long until,
    SortedMap<String, String> tables,
    List<String> outputs,
    List<Predecessor> predecessors,
    List<EarlierTables> earlierTables) {
  public static final RunScope WHOLE =
      new RunScope(Time.FOR_EVER, Collections.emptySortedMap(), List.of());

  /** Neither an identifier nor a name that the planner makes up has this form. */
  private static final Pattern TABLE = Pattern.compile("([^@]+)@[0-9a-f]{16}");

  public RunScope(long until, SortedMap<String, String> tables, List<String> outputs) {
    this(until, tables, outputs, List.of());
  }

  public RunScope(
      long until,
      SortedMap<String, String> tables,
      List<String> outputs,
      List<Predecessor> predecessors) {
    this(until, tables, outputs, predecessors, List.of());
  }

  /** The name under which plans read one table of a static relation. */
  public static String tableName(String relation, long digest) {
    return relation + "@" + HexFormat.of().toHexDigits(digest);
  }

  /**
   * The name under which a plan reads a founding table, if an output that copies a later table has
   * taken the relation's own. No scope lists it.
   */
  public static String foundingTable(String relation) {
    return tableName(relation, 0);
  }

  /** The name that the schema has for a table. Any other name is given back as it is. */
  public static String relationOf(String table) {
    if (table.indexOf('@') < 0) {
      return table;
    }
    Matcher name = TABLE.matcher(table);
    return name.matches() ? name.group(1) : table;
  }

  /** The names of tables, by the relations that they belong to. */
  public static SortedMap<String, String> byRelation(List<String> names) {
    var tables = new TreeMap<String, String>();
    names.forEach(table -> tables.put(relationOf(table), table));
    return Collections.unmodifiableSortedMap(tables);
  }

  public RunScope endingAt(long time) {
    return new RunScope(time, tables, outputs, predecessors, earlierTables);
  }

  public RunScope after(List<Predecessor> earlier) {
    return new RunScope(
        until, tables, outputs, earlier, earlier.isEmpty() ? List.of() : earlierTables);
  }

  public RunScope comparedWith(List<EarlierTables> others) {
    return new RunScope(until, tables, outputs, predecessors, others).after(predecessors);
  }

  /** The names of the later tables that the run reads, for itself or for a predecessor. */
  public List<String> allTables() {
    return Stream.of(
            Stream.of(tables),
            predecessors.stream().map(Predecessor::tables),
            earlierTables.stream().map(EarlierTables::tables))
        .flatMap(some -> some)
        .flatMap(some -> some.values().stream())
        .distinct()
        .toList();
  }

  void write(Out out) {
    out.signed(until)
        .list(tables.values(), (table, o) -> o.text(table))
        .list(outputs, (output, o) -> o.text(output));
  }

  static RunScope read(In in) {
    return new RunScope(in.signed(), byRelation(in.list(In::text)), List.copyOf(in.list(In::text)));
  }
}
