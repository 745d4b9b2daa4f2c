package dev.tallymark.tally.twin;

import dev.tallymark.node.link.ProgramSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which programs share a pass over the depots' logs, and when it starts. A pass costs about
 * the same however many share it. So a long one waits for a burst of deploys to end, and for the
 * pass before it. Both waits are bounded by the size of the logs, so no program waits for ever.
 */
final class CohortPlanner {
  /**
   * Programs share a pass only with others of their kind. All members end together, so none should
   * be much further behind than the rest.
   *
   * @param scale 0 for programs that are less than a minute behind, and one more for each factor of
   *     four
   * @param stateful whether depots must first derive their state, which a pass has to wait for
   * @param heavy whether they could not keep up with the cohorts that they were in
   */
  record Kind(int scale, boolean stateful, boolean heavy) {
    static Kind behindBy(long millis, boolean stateful, boolean heavy) {
      int bits = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, millis) / MINUTE_MILLIS);
      return new Kind(Math.min(Math.ceilDiv(bits, 2), GREATEST_SCALE), stateful, heavy);
    }

    /** Its programs are about this far behind, or further. */
    long millisBehind() {
      return (MINUTE_MILLIS << 2 * scale) / 4;
    }
  }

  /** A pass that is under way, and the facts that it has yet to read where there are most. */
  record Running(Kind kind, long factsLeft) {}

  /** A pass that is to start now. */
  record Start(Kind kind, Set<Long> programs) {}

  private static final long MINUTE_MILLIS = 60_000;

  /** About two years. */
  private static final int GREATEST_SCALE = 11;

  /** A burst of deploys has ended after a gap this long, which grows with the burst. */
  private static final long SHORTEST_GAP_MILLIS = 300;

  private static final long GAP_MILLIS_A_PROGRAM = 10;
  private static final long LONGEST_GAP_MILLIS = 3_000;

  /** Any pass may be kept waiting this long, however small the logs are. */
  private static final long PATIENCE_MILLIS = 2_000;

  /** A pass waits for a burst no longer than it would take at the quicker of these two speeds. */
  private static final long TIMES_REAL_TIME = 500;

  private static final long FACTS_A_MILLI = 1_000;

  /** A pass that reads fewer is taken to be stuck, and another of its kind starts beside it. */
  private static final long FEWEST_FACTS_A_MILLI = 100;

  private record Gathering(long firstAt, Set<Long> programs) {}

  private final Map<Kind, Gathering> gatherings = new LinkedHashMap<>();
  private final Set<Long> waiting = new HashSet<>();
  private final LongUnaryOperator crowdHoldsUntil;
  private @Nullable ProgramSet sorted;
  private long lastAddedAt;

  /** The function tells until when a pass waits for a crowd, from when it was first wanted. */
  CohortPlanner(LongUnaryOperator crowdHoldsUntil) {
    this.crowdHoldsUntil = crowdHoldsUntil;
  }

  void add(long program, Kind kind, long now) {
    gatherings
        .computeIfAbsent(kind, _ -> new Gathering(now, new TreeSet<>()))
        .programs
        .add(program);
    waiting.add(program);
    sorted = null;
    lastAddedAt = now;
  }

  ProgramSet waiting() {
    if (sorted == null) {
      sorted = ProgramSet.of(waiting);
    }
    return sorted;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Removes the passes that should start now. {@code mostFacts} are those of the largest depot. */
  List<Start> takeDue(List<Running> running, long mostFacts, long now) {
    long gap = SHORTEST_GAP_MILLIS + GAP_MILLIS_A_PROGRAM * waiting.size();
    boolean inBurst = now - lastAddedAt < Math.min(gap, LONGEST_GAP_MILLIS);
    var due = new ArrayList<Start>();
    gatherings.forEach(
        (kind, gathering) -> {
          long wait = Math.max(inBurst ? burstWait(kind, mostFacts) : 0, turnWait(kind, running));
          boolean isHeld = kind.scale > 0 && now < crowdHoldsUntil.applyAsLong(gathering.firstAt);
          if (now - gathering.firstAt >= wait && !isHeld) {
            due.add(new Start(kind, gathering.programs));
          }
        });
    for (Start start : due) {
      gatherings.remove(start.kind);
      waiting.removeAll(start.programs);
      sorted = null;
    }
    return due;
  }

  private static long burstWait(Kind kind, long mostFacts) {
    return kind.scale == 0
        ? 0
        : PATIENCE_MILLIS
            + Math.min(kind.millisBehind() / TIMES_REAL_TIME, mostFacts / FACTS_A_MILLI);
  }

  private static long turnWait(Kind kind, List<Running> running) {
    List<Running> alike = running.stream().filter(one -> one.kind.equals(kind)).toList();
    long factsLeft = alike.stream().mapToLong(Running::factsLeft).max().orElse(0);
    // A program that is hardly behind must be live within a second.
    long each =
        kind.scale == 0 && alike.size() < 2
            ? SHORTEST_GAP_MILLIS
            : PATIENCE_MILLIS + factsLeft / FEWEST_FACTS_A_MILLI;
    return each * alike.size() * alike.size();
  }
}
