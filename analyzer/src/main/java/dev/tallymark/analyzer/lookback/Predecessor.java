package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.SortedMap;

/**
 * An earlier version of a program, which may have ended while it was waiting on some rows.
 *
 * @param source is empty if the run has the same source, under the same revision of the schema
 * @param tables as in {@link RunScope}
 * @param settledBy as {@link Boundary#settledBy} gives it, or {@link Time#FOR_EVER}
 * @param takenOverAt the time after which the later version has given its own rows, if that is
 *     before the start of this run of it, or else {@link Time#FOR_EVER}
 */
public record Predecessor(
    String source,
    int schemaRevision,
    SortedMap<String, String> tables,
    long until,
    long settledBy,
    long takenOverAt) {
  public Predecessor(
      String source,
      int schemaRevision,
      SortedMap<String, String> tables,
      long until,
      long settledBy) {
    this(source, schemaRevision, tables, until, settledBy, Time.FOR_EVER);
  }

  public Predecessor(
      String source, int schemaRevision, SortedMap<String, String> tables, long until) {
    this(source, schemaRevision, tables, until, Time.FOR_EVER);
  }

  public Predecessor settledBy(long time) {
    return new Predecessor(source, schemaRevision, tables, until, time, takenOverAt);
  }

  Predecessor takenOverAt(long time) {
    return new Predecessor(source, schemaRevision, tables, until, settledBy, time);
  }

  void write(Out out) {
    out.text(source).natural(schemaRevision).list(tables.values(), (table, o) -> o.text(table));
    out.signed(until);
  }

  static Predecessor read(In in) {
    return new Predecessor(
        in.text(), in.index(), RunScope.byRelation(in.list(In::text)), in.signed());
  }
}
