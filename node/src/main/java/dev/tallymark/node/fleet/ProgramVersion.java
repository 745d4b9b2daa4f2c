package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.SortedMap;

/**
 * One version of a program: a source, and the tables of the static relations that it reads.
 *
 * @param from it gives the answers that a progress through this time does not cover, until a later
 *     version begins
 * @param tables as in {@link RunScope}
 * @param madeAt the time of day, for people. It is 0 if unknown.
 */
public record ProgramVersion(
    int number,
    long from,
    Cause cause,
    String source,
    int schemaRevision,
    LocalWork localWork,
    SortedMap<String, String> tables,
    String author,
    long madeAt) {

  /** Why a version was made. The order is part of the stored format. */
  public enum Cause {
    DEPLOYED,
    REPLACED,
    NEW_TABLE,

    /** Its author gave up the rows that it would have taken over from the earlier versions. */
    REPLACED_WITHOUT_HANDOVER;

    public boolean isReplacement() {
      return this == REPLACED || this == REPLACED_WITHOUT_HANDOVER;
    }
  }

  /** The same source from another time on, with other tables. */
  public ProgramVersion withTables(
      int next, long at, SortedMap<String, String> others, String by, long now) {
    return new ProgramVersion(
        next, at, Cause.NEW_TABLE, source, schemaRevision, localWork, others, by, now);
  }

  ProgramVersion withSource(String text) {
    return new ProgramVersion(
        number, from, cause, text, schemaRevision, localWork, tables, author, madeAt);
  }

  void write(Out out) {
    out.natural(number).signed(from).octet(cause.ordinal()).text(source);
    out.natural(schemaRevision).octet(localWork.ordinal());
    out.list(tables.values(), (table, o) -> o.text(table)).text(author).signed(madeAt);
  }

  static ProgramVersion read(In in) {
    return new ProgramVersion(
        in.index(),
        in.signed(),
        in.constant(Cause.values()),
        in.text(),
        in.index(),
        in.constant(LocalWork.values()),
        RunScope.byRelation(in.list(In::text)),
        in.text(),
        in.signed());
  }
}
