package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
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
    Handover handover) {
  /** Added to the cause, where tagged fields follow the others. */
  private static final int HAS_TAGGED_FIELDS = 64;

  private static final int DIVISION_TAG = 1; // formats 4 to 9
  private static final int HANDOVER_TAG = 2;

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

  /** One whose handover is yet to be planned. */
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
        cause == Cause.REPLACED_WITHOUT_HANDOVER ? Handover.asked(from, false) : Handover.NONE);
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

  /** The earlier versions give nothing that is final later, unless they overlap with it. */
  public long stoppedAt() {
    return Math.min(from, handover.stoppedAt());
  }

  public ProgramVersion with(Handover made) {
    return new ProgramVersion(
        number, from, cause, source, schemaRevision, localWork, tables, author, madeAt, made);
  }

  /** The same source from another time on, with other tables. */
  public ProgramVersion withTables(
      int next, long at, SortedMap<String, String> others, String by, long now) {
    return new ProgramVersion(
        next, at, Cause.NEW_TABLE, source, schemaRevision, localWork, others, by, now);
  }

  public ProgramVersion withSource(String text) {
    return new ProgramVersion(
        number, from, cause, text, schemaRevision, localWork, tables, author, madeAt, handover);
  }

  /** Whether its totals tell more rows apart under that revision of the schema. It compiles. */
  public boolean isOutgrownBy(int revision, Genesis genesis) {
    var text = new Source("program", source);
    return schemaRevision < revision
        && Language.countedColumns(genesis.atRevision(revision).schema(), text)
            > Language.countedColumns(genesis.atRevision(schemaRevision).schema(), text);
  }

  public ProgramVersion under(int revision) {
    return new ProgramVersion(
        number, from, cause, source, revision, localWork, tables, author, madeAt, handover);
  }

  void write(Out out) {
    out.natural(number).signed(from).octet(HAS_TAGGED_FIELDS + cause.ordinal()).text(source);
    out.natural(schemaRevision).octet(localWork.ordinal());
    out.list(tables.values(), (table, o) -> o.text(table)).text(author).signed(madeAt);
    new TaggedFields().put(HANDOVER_TAG, handover, Handover::write).write(out);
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
    TaggedFields fields = kind == cause ? new TaggedFields() : TaggedFields.read(in);
    return fields
        .get(HANDOVER_TAG, Handover::read)
        .or(() -> fields.get(DIVISION_TAG, Handover::readDivision))
        .map(version::with)
        .orElse(version);
  }
}
