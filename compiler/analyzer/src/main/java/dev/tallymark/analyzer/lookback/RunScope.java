package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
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
 * @param ranges of the numbers in its tables. They are given only where the look-back needs them.
 * @param keptFrom the facts before this clock are gone, so the run leaves out each row that rests
 *     on one, or whose wait reads one. {@link Time#NEVER} leaves out nothing.
 * @param taken present if it leaves out no row that an earlier run was still waiting on
 * @param catchUp present if the run is a catch-up. It names the later tables of earlier versions
 *     that the run reads.
 * @param statesAfter the start of its version, if that is not its own and it may have a state as an
 *     output. That gives the tuples that hold then.
 * @param forerunners the earlier versions whose groups it gives no second total
 * @param division present only for a stored plan of formats 3 to 9
 */
public record RunScope(
    long until,
    SortedMap<String, String> tables,
    List<String> outputs,
    List<ColumnRange> ranges,
    long keptFrom,
    Optional<TakenWaits> taken,
    Optional<List<String>> catchUp,
    OptionalLong statesAfter,
    StateStart states,
    List<Forerunner> forerunners,
    Optional<StoredDivision> division) {
  public static final RunScope WHOLE =
      new RunScope(Time.FOR_EVER, Collections.emptySortedMap(), List.of());

  /** Neither an identifier nor a name that the planner makes up has this form. */
  private static final Pattern TABLE = Pattern.compile("([^@]+)@[0-9a-f]{16}");

  public RunScope(long until, SortedMap<String, String> tables, List<String> outputs) {
    this(
        until,
        tables,
        outputs,
        List.of(),
        Time.NEVER,
        Optional.empty(),
        Optional.empty(),
        OptionalLong.empty(),
        StateStart.FIRST,
        List.of(),
        Optional.empty());
  }

  /** The name under which plans read one table of a static relation. */
  public static String tableName(String relation, long digest) {
    return relation + "@" + HexFormat.of().toHexDigits(digest);
  }

  /**
   * The name under which a catch-up reads a founding table, if an output that copies a later table
   * has taken the relation's own. No scope lists it.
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
    return new RunScope(
        time,
        tables,
        outputs,
        ranges,
        keptFrom,
        taken,
        catchUp,
        statesAfter,
        states,
        forerunners,
        division);
  }

  public RunScope withStatesAfter(long start) {
    return new RunScope(
        until,
        tables,
        outputs,
        ranges,
        keptFrom,
        taken,
        catchUp,
        OptionalLong.of(start),
        states,
        forerunners,
        division);
  }

  public RunScope withStates(StateStart how) {
    return new RunScope(
        until,
        tables,
        outputs,
        ranges,
        keptFrom,
        taken,
        catchUp,
        statesAfter,
        how,
        forerunners,
        division);
  }

  public RunScope after(List<Forerunner> earlier) {
    return new RunScope(
        until,
        tables,
        outputs,
        ranges,
        keptFrom,
        taken,
        catchUp,
        statesAfter,
        states,
        earlier,
        division);
  }

  public RunScope keepingFrom(long firstKept) {
    return new RunScope(
        until,
        tables,
        outputs,
        ranges,
        firstKept,
        taken,
        catchUp,
        statesAfter,
        states,
        forerunners,
        division);
  }

  public RunScope taking(TakenWaits waits) {
    return new RunScope(
        until,
        tables,
        outputs,
        ranges,
        keptFrom,
        Optional.of(waits),
        catchUp,
        statesAfter,
        states,
        forerunners,
        division);
  }

  /** The waits on facts before this clock were given up. {@link Time#NEVER} if none was. */
  public long gaveUpBefore() {
    return taken.isPresent() ? Time.NEVER : keptFrom;
  }

  /** Whether its plan holds waits of an earlier run, which its source cannot give again. */
  public boolean hasTakenWaits() {
    return taken.filter(waits -> waits.count() > 0).isPresent();
  }

  public RunScope catchingUp(List<String> oldTables) {
    return new RunScope(
        until,
        tables,
        outputs,
        ranges,
        keptFrom,
        taken,
        Optional.of(oldTables),
        statesAfter,
        states,
        forerunners,
        division);
  }

  /**
   * Whether it is of a stored plan of formats 3 to 9 that shares its facts out with other versions.
   * Such a plan goes on running, but cannot be planned again.
   */
  public boolean isDivided() {
    return division.isPresent();
  }

  public RunScope with(List<ColumnRange> known) {
    return new RunScope(
        until,
        tables,
        outputs,
        known,
        keptFrom,
        taken,
        catchUp,
        statesAfter,
        states,
        forerunners,
        division);
  }

  /** The names of the later tables that the run reads. */
  public List<String> allTables() {
    return Stream.of(
            tables.values().stream(),
            catchUp.stream().flatMap(List::stream),
            forerunners.stream().flatMap(Forerunner::tables),
            division.stream().flatMap(old -> old.tables().stream()))
        .flatMap(names -> names)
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
