package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.TaggedFields;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Where a program begins, as its author asked.
 *
 * @param start chooses answers: those that are final on the facts and closes up to it may be left
 *     out. {@link Time#NEVER} asks for all answers.
 * @param since hides the facts with an earlier clock, and so changes what the program means
 * @param scope is set by the fleet, for a program that has had several versions
 */
public record StartPoint(long start, OptionalLong since, RunScope scope) {
  private static final int HAS_SINCE = 1;
  private static final int HAS_SCOPE = 2;
  private static final int HAS_FORMAT_3_VERSIONS = 4;
  private static final int HAS_TAGGED_FIELDS = 64;

  /** Tags 1 to 4 and 7 are those of {@link StoredDivision}. */
  private static final int RANGES_TAG = 5;

  private static final int KEPT_FROM_TAG = 8;
  private static final int CATCH_UP_TAG = 9;
  private static final int TAKEN_WAITS_TAG = 10;
  private static final int STATES_AFTER_TAG = 12;
  private static final int STATES_TAG = 20;
  private static final int FORERUNNERS_TAG = 21;

  /** All answers, on all facts. */
  public static final StartPoint BEGINNING = at(Time.NEVER);

  public StartPoint(long start, OptionalLong since) {
    this(start, since, RunScope.WHOLE);
  }

  public static StartPoint at(long start) {
    return new StartPoint(start, OptionalLong.empty());
  }

  /** All answers, on the facts from that time on. */
  public static StartPoint hidingBefore(long since) {
    return new StartPoint(Time.NEVER, OptionalLong.of(since));
  }

  /** The least clock of a fact in the program's model. */
  public long firstFact() {
    return since.orElse(Time.NEVER);
  }

  /** No tick in the program's model is earlier than this. */
  public long firstTick() {
    return since.orElse(0);
  }

  /**
   * For a run that may go on in the middle of a version which began after {@code first}. Its states
   * must give the rows that they would have given.
   */
  public StartPoint inVersionFrom(long first, StateStart states, String source) {
    if (!source.contains(".state")) {
      return this;
    }
    RunScope own = scope.withStates(states);
    return new StartPoint(start, since, first == start ? own : own.withStatesAfter(first));
  }

  /** A {@code since} of 0 counts as none, since that is how none is shown. */
  public boolean asksTheSameAs(StartPoint other) {
    return start == other.start && since.orElse(0) == other.since.orElse(0);
  }

  public void write(Out out) {
    boolean scoped = !scope.equals(RunScope.WHOLE);
    boolean tagged = !scope.equals(new RunScope(scope.until(), scope.tables(), scope.outputs()));
    out.signed(start)
        .octet(
            (since.isPresent() ? HAS_SINCE : 0)
                | (scoped ? HAS_SCOPE : 0)
                | (tagged ? HAS_TAGGED_FIELDS : 0));
    since.ifPresent(out::signed);
    if (scoped) {
      scope.write(out);
    }
    if (tagged) {
      TaggedFields fields =
          new TaggedFields()
              .putIfPresent(
                  RANGES_TAG,
                  Optional.of(scope.ranges()).filter(all -> !all.isEmpty()),
                  (all, o) -> o.list(all, ColumnRange::write))
              .putIfPresent(
                  KEPT_FROM_TAG,
                  Optional.of(scope.keptFrom()).filter(time -> time != Time.NEVER),
                  (time, o) -> o.signed(time))
              .putIfPresent(
                  CATCH_UP_TAG, scope.catchUp(), (all, o) -> o.list(all, (one, to) -> to.text(one)))
              .putIfPresent(TAKEN_WAITS_TAG, scope.taken(), TakenWaits::write)
              .putIfPresent(
                  STATES_TAG,
                  Optional.of(scope.states()).filter(how -> !how.equals(StateStart.FIRST)),
                  StateStart::write)
              .putIfPresent(
                  FORERUNNERS_TAG,
                  Optional.of(scope.forerunners()).filter(all -> !all.isEmpty()),
                  (all, o) -> o.list(all, Forerunner::write));
      scope
          .statesAfter()
          .ifPresent(time -> fields.put(STATES_AFTER_TAG, time, (it, o) -> o.signed(it)));
      scope.division().ifPresent(stored -> stored.write(fields));
      fields.write(out);
    }
  }

  public static StartPoint read(In in) {
    long start = in.signed();
    int parts = in.octet();
    OptionalLong since =
        (parts & HAS_SINCE) == 0 ? OptionalLong.empty() : OptionalLong.of(in.signed());
    RunScope scope = (parts & HAS_SCOPE) == 0 ? RunScope.WHOLE : RunScope.read(in);
    TaggedFields fields =
        (parts & HAS_TAGGED_FIELDS) == 0 ? new TaggedFields() : TaggedFields.read(in);
    if ((parts & HAS_FORMAT_3_VERSIONS) != 0) {
      if ((parts & HAS_TAGGED_FIELDS) != 0) {
        throw new In.Malformed("format 3 has no tagged fields");
      }
      StoredDivision.readFormat3(in, parts, fields);
    }
    return new StartPoint(
        start,
        since,
        new RunScope(
            scope.until(),
            scope.tables(),
            scope.outputs(),
            fields
                .get(RANGES_TAG, all -> List.copyOf(all.list(ColumnRange::read)))
                .orElse(List.of()),
            fields.get(KEPT_FROM_TAG, In::signed).orElse(Time.NEVER),
            fields.get(TAKEN_WAITS_TAG, TakenWaits::read),
            fields.get(CATCH_UP_TAG, all -> List.copyOf(all.list(In::text))),
            fields
                .get(STATES_AFTER_TAG, In::signed)
                .map(OptionalLong::of)
                .orElse(OptionalLong.empty()),
            fields.get(STATES_TAG, StateStart::read).orElse(StateStart.FIRST),
            fields
                .get(FORERUNNERS_TAG, all -> List.copyOf(all.list(Forerunner::read)))
                .orElse(List.of()),
            StoredDivision.read(fields)));
  }
}
