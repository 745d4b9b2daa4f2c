package dev.tallymark.node;

import dev.tallymark.node.fleet.Priority;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says which lane of a node must give up some of the disk: the lowest that holds enough to matter.
 * It goes by what each twin last said of itself. For any thread.
 */
public final class DiskArbiter {
  /** What a twin has no room for. */
  public enum Lack {
    NOTHING,
    /** Only the slowest depot may send. */
    ROWS_AHEAD,
    ALL_ROWS
  }

  /**
   * What one twin says of itself.
   *
   * @param heldBytes what its rows and its programs' state take of the disk
   * @param lacksRoomForState whether it will have to suspend a program unless room is made
   * @param tookTheRest whether its lane's rows took the last room, and not something else
   * @param expectsRoom whether its next checkpoint will free much
   */
  public record Claim(
      Priority priority,
      long heldBytes,
      Lack lack,
      boolean lacksRoomForState,
      boolean tookTheRest,
      boolean expectsRoom) {}

  /** For whose sake a lane must give way. */
  public enum Verdict {
    NOBODY,
    /** Only if some of its programs would then go on. */
    ITS_OWN_PROGRAMS,
    A_HIGHER_LANE
  }

  /** A lane that holds less than this part of what all hold would free next to nothing. */
  private static final int NEGLIGIBLE_PART = 16;

  private static final long NEGLIGIBLE_BYTES = 6 << 20;

  private final Map<Object, Claim> claims = new LinkedHashMap<>();

  /** Takes the twin's claim in place of its last, and judges its lane. */
  public synchronized Verdict judge(Object twin, Claim claim) {
    claims.put(twin, claim);
    List<Priority> all = Priority.BY_PRIORITY;
    List<Priority> higher = all.subList(0, all.indexOf(claim.priority));
    List<Priority> lower = all.subList(higher.size() + 1, all.size());
    if (any(all, Claim::expectsRoom)
        || lower.stream().anyMatch(this::holdsMuch)
        || claim.heldBytes < largestTwinOf(claim.priority) / 2) {
      return Verdict.NOBODY;
    }
    boolean rowsFilledIt = any(all, Claim::tookTheRest);
    if (holdsMuch(claim.priority)
        && any(
            higher, one -> one.lacksRoomForState || (rowsFilledIt && one.lack != Lack.NOTHING))) {
      return Verdict.A_HIGHER_LANE;
    }
    if (claim.lack != Lack.ALL_ROWS || !claim.tookTheRest || !isLargePart(claim.priority)) {
      return Verdict.NOBODY;
    }
    return Verdict.ITS_OWN_PROGRAMS;
  }

  /** The twin has stopped. */
  public synchronized void leave(Object twin) {
    claims.remove(twin);
  }

  /** A busy key may fill one shard alone, and the largest program of another is not to blame. */
  private long largestTwinOf(Priority priority) {
    return claimsOf(List.of(priority)).mapToLong(Claim::heldBytes).max().orElse(0);
  }

  private boolean holdsMuch(Priority priority) {
    return heldBy(List.of(priority)) > NEGLIGIBLE_BYTES && isLargePart(priority);
  }

  private boolean isLargePart(Priority priority) {
    return heldBy(List.of(priority)) > heldBy(Priority.BY_PRIORITY) / NEGLIGIBLE_PART;
  }

  private long heldBy(List<Priority> lanes) {
    return claimsOf(lanes).mapToLong(Claim::heldBytes).sum();
  }

  private boolean any(List<Priority> lanes, Predicate<Claim> test) {
    return claimsOf(lanes).anyMatch(test);
  }

  private Stream<Claim> claimsOf(List<Priority> lanes) {
    return claims.values().stream().filter(one -> lanes.contains(one.priority));
  }
}
