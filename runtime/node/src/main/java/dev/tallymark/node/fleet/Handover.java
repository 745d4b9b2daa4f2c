package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * How a version takes over from the earlier ones.
 *
 * @param stoppedAt they give no answer that is final later. It is the time of the change, or the
 *     progress of a program that was suspended.
 * @param catchesUp false if its author gave up the rows that they were waiting on
 * @param hasCatchUpRun whether any such row is possible, so that a run must look for them
 * @param dividedAt for people: the time of the change, by output
 * @param keys for each output that is a report, the columns that say which total a row is
 * @param scopes for each of those, which totals stand. Formats 10 has none, and its keys may be
 *     wrong.
 * @param followsLongerWaits whether an earlier version had a plan that {@linkplain
 *     Deployment#mayWaitLonger may wait longer}
 * @param reached present if they were stopped before the time of the change
 * @param added for each output that the program did not begin with, the time after which it has all
 *     rows
 */
public record Handover(
    long stoppedAt,
    boolean catchesUp,
    boolean hasCatchUpRun,
    SortedMap<String, Long> dividedAt,
    SortedMap<String, List<Integer>> keys,
    SortedMap<String, KeyScope> scopes,
    boolean followsLongerWaits,
    Overlap overlap,
    Optional<Reached> reached,
    SortedMap<String, Long> added) {
  /**
   * @param since the first version whose totals stand. One before it had another key or none, so
   *     its rows with the same values may answer other questions.
   * @param recursYearly whether a total stands only for its own year
   */
  public record KeyScope(int since, boolean recursYearly) {}

  /**
   * How far a program had come when it was stopped.
   *
   * @param highWater no answer that it had given is stamped later
   */
  public record Reached(long progress, long highWater) {}

  /**
   * In formats 4 to 9, old versions went on beside the new one. Their stored plans still do, until
   * the next change.
   *
   * @param previousUntil no answer of the previous version is stamped later
   * @param olderUntil the versions before that one give up what they have not decided by then
   */
  public record Overlap(long previousUntil, long olderUntil) {
    public static final Overlap NONE = new Overlap(Time.NEVER, Time.FOR_EVER);
  }

  /** Of a first version, or of one whose handover has not been planned or stored. */
  public static final Handover NONE = asked(Time.FOR_EVER, true);

  private static final int STOP_TAG = 1;
  private static final int DIVIDED_AT_TAG = 2;
  private static final int KEYS_TAG = 3;
  private static final int OVERLAP_TAG = 4;
  private static final int LONGER_WAITS_TAG = 5;
  private static final int REACHED_TAG = 8;
  private static final int ADDED_TAG = 11;
  private static final int SCOPES_TAG = 12;

  /** One that is yet to be planned. */
  public static Handover asked(long stoppedAt, boolean catchesUp) {
    return new Handover(
        stoppedAt,
        catchesUp,
        false,
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        Collections.emptySortedMap(),
        false,
        Overlap.NONE,
        Optional.empty(),
        Collections.emptySortedMap());
  }

  /** False for a first version, for one of formats 3 to 9, and for one that was not stored. */
  public boolean isPlanned() {
    return stoppedAt != Time.FOR_EVER && overlap.equals(Overlap.NONE);
  }

  public Handover withCatchUpRun(boolean has) {
    return new Handover(
        stoppedAt,
        catchesUp,
        has,
        dividedAt,
        keys,
        scopes,
        followsLongerWaits,
        overlap,
        reached,
        added);
  }

  public Handover withKeys(
      SortedMap<String, List<Integer>> columns, SortedMap<String, KeyScope> theirScopes) {
    return new Handover(
        stoppedAt,
        catchesUp,
        hasCatchUpRun,
        dividedAt,
        columns,
        theirScopes,
        followsLongerWaits,
        overlap,
        reached,
        added);
  }

  public Handover withReached(Optional<Reached> found) {
    return new Handover(
        stoppedAt,
        catchesUp,
        hasCatchUpRun,
        dividedAt,
        keys,
        scopes,
        followsLongerWaits,
        overlap,
        found,
        added);
  }

  public Handover withAdded(SortedMap<String, Long> outputs) {
    return new Handover(
        stoppedAt,
        catchesUp,
        hasCatchUpRun,
        dividedAt,
        keys,
        scopes,
        followsLongerWaits,
        overlap,
        reached,
        outputs);
  }

  void write(Out out) {
    new TaggedFields()
        .put(STOP_TAG, stoppedAt, (time, o) -> o.signed(time).flag(catchesUp).flag(hasCatchUpRun))
        .put(DIVIDED_AT_TAG, dividedAt, Handover::writeTimes)
        .put(
            KEYS_TAG,
            keys.entrySet(),
            (all, o) ->
                o.list(
                    all,
                    (one, to) ->
                        to.text(one.getKey())
                            .list(one.getValue(), (column, last) -> last.natural(column))))
        .put(OVERLAP_TAG, overlap, (it, o) -> o.signed(it.previousUntil).signed(it.olderUntil))
        .put(LONGER_WAITS_TAG, followsLongerWaits, (follows, o) -> o.flag(follows))
        .putIfPresent(REACHED_TAG, reached, (it, o) -> o.signed(it.progress).signed(it.highWater))
        .putIfPresent(
            ADDED_TAG, Optional.of(added).filter(all -> !all.isEmpty()), Handover::writeTimes)
        .putIfPresent(
            SCOPES_TAG,
            Optional.of(scopes.entrySet()).filter(all -> !all.isEmpty()),
            (all, o) ->
                o.list(
                    all,
                    (one, to) ->
                        to.text(one.getKey())
                            .natural(one.getValue().since)
                            .flag(one.getValue().recursYearly)))
        .write(out);
  }

  private static void writeTimes(SortedMap<String, Long> byOutput, Out out) {
    out.list(byOutput.entrySet(), (one, to) -> to.text(one.getKey()).signed(one.getValue()));
  }

  static Handover read(In in) {
    TaggedFields fields = TaggedFields.read(in);
    In stop =
        fields
            .get(STOP_TAG, Function.identity())
            .orElseThrow(() -> new In.Malformed("a handover has no time"));
    return new Handover(
        stop.signed(),
        stop.flag(),
        stop.flag(),
        fields.get(DIVIDED_AT_TAG, all -> byOutput(all, In::signed)).orElse(NONE.dividedAt),
        fields
            .get(KEYS_TAG, all -> byOutput(all, one -> List.copyOf(one.list(In::index))))
            .orElse(NONE.keys),
        fields
            .get(SCOPES_TAG, all -> byOutput(all, one -> new KeyScope(one.index(), one.flag())))
            .orElse(NONE.scopes),
        fields.get(LONGER_WAITS_TAG, In::flag).orElse(false),
        fields
            .get(OVERLAP_TAG, one -> new Overlap(one.signed(), one.signed()))
            .orElse(Overlap.NONE),
        fields.get(REACHED_TAG, one -> new Reached(one.signed(), one.signed())),
        fields.get(ADDED_TAG, all -> byOutput(all, In::signed)).orElse(NONE.added));
  }

  /** From the division of formats 4 to 9. What follows these fields served only to plan it. */
  static Handover readDivision(In in) {
    SortedMap<String, Long> clocks = byOutput(in, In::signed);
    var _ = in.signed(); // the end of the rows that rest on no fact
    var overlap = new Overlap(in.signed(), in.signed());
    return new Handover(
        overlap.previousUntil == Time.NEVER ? Time.FOR_EVER : overlap.olderUntil,
        overlap.olderUntil == Time.FOR_EVER,
        false,
        clocks,
        NONE.keys,
        NONE.scopes,
        false,
        overlap,
        Optional.empty(),
        NONE.added);
  }

  private static <T> SortedMap<String, T> byOutput(In in, Function<In, T> read) {
    var values = new TreeMap<String, T>();
    for (int left = in.index(); left > 0; left--) {
      values.put(in.text(), read.apply(in));
    }
    return Collections.unmodifiableSortedMap(values);
  }
}
