package dev.tallymark.analyzer.lookback;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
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
  private static final int HAS_PREDECESSORS = 4;
  private static final int HAS_SETTLING_TIMES = 8;
  private static final int HAS_TAKEOVER_TIMES = 16;
  private static final int HAS_EARLIER_TABLES = 32;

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

  /**
   * For a run of a version whose answers begin at this time, which may be before the run's. If its
   * predecessors name an earlier time, that of a table before the program's start, they keep it.
   */
  public StartPoint ofVersionFrom(long first) {
    long time = first < start ? first : Time.FOR_EVER;
    return new StartPoint(
        start,
        since,
        scope.after(
            scope.predecessors().stream()
                .map(one -> one.takenOverAt(Math.min(time, one.takenOverAt())))
                .toList()));
  }

  /** The least clock of a fact in the program's model. */
  public long firstFact() {
    return since.orElse(Time.NEVER);
  }

  /** No tick in the program's model is earlier than this. */
  public long firstTick() {
    return since.orElse(0);
  }

  /** A {@code since} of 0 counts as none, since that is how none is shown. */
  public boolean asksTheSameAs(StartPoint other) {
    return start == other.start && since.orElse(0) == other.since.orElse(0);
  }

  public void write(Out out) {
    boolean scoped = !scope.equals(RunScope.WHOLE);
    boolean takesOver = !scope.predecessors().isEmpty();
    boolean settle = scope.predecessors().stream().anyMatch(it -> it.settledBy() != Time.FOR_EVER);
    boolean goesOn =
        scope.predecessors().stream().anyMatch(it -> it.takenOverAt() != Time.FOR_EVER);
    boolean compares = !scope.earlierTables().isEmpty();
    out.signed(start)
        .octet(
            (since.isPresent() ? HAS_SINCE : 0)
                | (scoped ? HAS_SCOPE : 0)
                | (takesOver ? HAS_PREDECESSORS : 0)
                | (settle ? HAS_SETTLING_TIMES : 0)
                | (goesOn ? HAS_TAKEOVER_TIMES : 0)
                | (compares ? HAS_EARLIER_TABLES : 0));
    since.ifPresent(out::signed);
    if (scoped) {
      scope.write(out);
    }
    if (takesOver) {
      out.list(scope.predecessors(), Predecessor::write);
    }
    if (settle) {
      scope.predecessors().forEach(one -> out.signed(one.settledBy()));
    }
    if (goesOn) {
      scope.predecessors().forEach(one -> out.signed(one.takenOverAt()));
    }
    if (compares) {
      out.list(scope.earlierTables(), EarlierTables::write);
    }
  }

  public static StartPoint read(In in) {
    long start = in.signed();
    int parts = in.octet();
    OptionalLong since =
        (parts & HAS_SINCE) == 0 ? OptionalLong.empty() : OptionalLong.of(in.signed());
    RunScope scope = (parts & HAS_SCOPE) == 0 ? RunScope.WHOLE : RunScope.read(in);
    var predecessors = new ArrayList<Predecessor>();
    if ((parts & HAS_PREDECESSORS) != 0) {
      predecessors.addAll(in.list(Predecessor::read));
    }
    if ((parts & HAS_SETTLING_TIMES) != 0) {
      predecessors.replaceAll(one -> one.settledBy(in.signed()));
    }
    if ((parts & HAS_TAKEOVER_TIMES) != 0) {
      predecessors.replaceAll(one -> one.takenOverAt(in.signed()));
    }
    List<EarlierTables> earlier =
        (parts & HAS_EARLIER_TABLES) == 0 ? List.of() : List.copyOf(in.list(EarlierTables::read));
    return new StartPoint(
        start, since, scope.after(List.copyOf(predecessors)).comparedWith(earlier));
  }
}
