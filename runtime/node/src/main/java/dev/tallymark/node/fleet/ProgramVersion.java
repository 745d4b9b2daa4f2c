package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.SortedMap;

/**
 * One version of a program: a source, and the tables of the static relations that it reads.
 *
 * @param from it gives no answer that a progress through this time covers
 * @param tables as in {@link RunScope}
 * @param madeAt the time of day, for people. It is 0 if unknown.
 * @param division how it shares the derivations with the versions before it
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
    long madeAt,
    Division division) {
  /** Added to the cause, where tagged fields follow the others. */
  private static final int HAS_TAGGED_FIELDS = 64;

  private static final int DIVISION_TAG = 1;

  /** Why a version was made. The order is part of the stored format. */
  public enum Cause {
    DEPLOYED,
    REPLACED,
    NEW_TABLE,

    /** Its author gave up the candidates that the earlier versions had yet to decide. */
    REPLACED_WITHOUT_HANDOVER;

    public boolean isReplacement() {
      return this == REPLACED || this == REPLACED_WITHOUT_HANDOVER;
    }
  }

  /** One whose division is yet to be worked out, unless its cause says that it needs none. */
  public ProgramVersion(
      int number,
      long from,
      Cause cause,
      String source,
      int schemaRevision,
      LocalWork localWork,
      SortedMap<String, String> tables,
      String author,
      long madeAt) {
    this(
        number,
        from,
        cause,
        source,
        schemaRevision,
        localWork,
        tables,
        author,
        madeAt,
        cause == Cause.REPLACED_WITHOUT_HANDOVER ? Division.givingUp(from) : Division.NONE);
  }

  /** The text of a question or a trial, which the catalog does not keep. */
  public static ProgramVersion ofText(String source, int schemaRevision) {
    return new ProgramVersion(
        1,
        Time.NEVER,
        Cause.DEPLOYED,
        source,
        schemaRevision,
        LocalWork.AT_DEPOTS,
        Collections.emptySortedMap(),
        "",
        0);
  }

  /** For each output, the clock after which its stretch begins. It is empty if there is none. */
  public SortedMap<String, Long> dividedAt() {
    return division.clocks();
  }

  /** Whether no version before it gives an answer that is final after it has begun. */
  public boolean givesUpEarlier() {
    return division.givesUpEarlier();
  }

  public ProgramVersion withNumber(int other) {
    return new ProgramVersion(
        other, from, cause, source, schemaRevision, localWork, tables, author, madeAt, division);
  }

  public ProgramVersion withDivision(Division made) {
    return new ProgramVersion(
        number, from, cause, source, schemaRevision, localWork, tables, author, madeAt, made);
  }

  /** The same version, as the change of this cause and time has made it. */
  public ProgramVersion madeBy(Cause change, long at) {
    return new ProgramVersion(
        number, at, change, source, schemaRevision, localWork, tables, author, madeAt, division);
  }

  /** The same source from another time on, with other tables. */
  public ProgramVersion withTables(
      int next, long at, SortedMap<String, String> others, String by, long now) {
    return new ProgramVersion(
        next, at, Cause.NEW_TABLE, source, schemaRevision, localWork, others, by, now);
  }

  ProgramVersion withSource(String text) {
    return new ProgramVersion(
        number, from, cause, text, schemaRevision, localWork, tables, author, madeAt, division);
  }

  void write(Out out) {
    out.natural(number).signed(from).octet(HAS_TAGGED_FIELDS + cause.ordinal()).text(source);
    out.natural(schemaRevision).octet(localWork.ordinal());
    out.list(tables.values(), (table, o) -> o.text(table)).text(author).signed(madeAt);
    new TaggedFields().put(DIVISION_TAG, division, Division::write).write(out);
  }

  static ProgramVersion read(In in) {
    int number = in.index();
    long from = in.signed();
    int kind = in.octet();
    int cause = kind & ~HAS_TAGGED_FIELDS;
    if (cause >= Cause.values().length) {
      throw new In.Malformed("not the cause of a version");
    }
    var version =
        new ProgramVersion(
            number,
            from,
            Cause.values()[cause],
            in.text(),
            in.index(),
            in.constant(LocalWork.values()),
            RunScope.byRelation(in.list(In::text)),
            in.text(),
            in.signed());
    return kind == cause
        ? version
        : TaggedFields.read(in)
            .get(DIVISION_TAG, Division::read)
            .map(version::withDivision)
            .orElse(version);
  }
}
