package dev.tallymark.node;

import dev.tallymark.node.fleet.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says which lane of a node must give up some of the disk: the lowest that holds enough to matter.
 * A lane that its own rows have stopped for good gives way to any other. It goes by what each twin
 * last said of itself. For any thread.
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
   * @param missingBytes how much must be freed before any of its rows can come again
   * @param lacksRoomForState whether it will have to suspend a program unless room is made
   * @param tookTheRest whether its lane's rows took the last room, and not something else
   * @param expectsRoom whether its next checkpoint will free much
   * @param isIrreplaceable whether it must wait for room, however long a lower lane waits with it
   */
  public record Claim(
      Lane lane,
      long heldBytes,
      Lack lack,
      long missingBytes,
      boolean lacksRoomForState,
      boolean tookTheRest,
      boolean expectsRoom,
      boolean isIrreplaceable) {}

  /** For whose sake a lane must give way. */
  public enum Verdict {
    NOBODY,
    /** Only if some of its programs would then go on. */
    ITS_OWN_PROGRAMS,
    ANOTHER_LANE
  }

  /** A lane that holds less than this part of what all hold would free next to nothing. */
  private static final int NEGLIGIBLE_PART = 16;

  private static final long NEGLIGIBLE_BYTES = 6 << 20;

  private final Map<Object, Claim> claims = new LinkedHashMap<>();

  /** Takes the twin's claim in place of its last, and judges its lane. */
  public synchronized Verdict judge(Object twin, Claim claim) {
    claims.put(twin, claim);
    if (any(Lane.BY_PRIORITY, Claim::expectsRoom)
        || claim.heldBytes < largestTwinOf(claim.lane) / 2) {
      return Verdict.NOBODY;
    }
    List<Lane> higher = above(claim.lane);
    List<Lane> lower = below(claim.lane);
    boolean rowsFilledIt = any(Lane.BY_PRIORITY, Claim::tookTheRest);
    Predicate<Claim> needsItsRoom =
        one ->
            one.lacksRoomForState
                || (rowsFilledIt && one.lack != Lack.NOTHING && isCrowdedFromBelow(one));
    if (holdsMuch(claim.lane)
        && lower.stream().noneMatch(this::holdsMuch)
        && any(higher, needsItsRoom)) {
      return Verdict.ANOTHER_LANE;
    }
    if (!hasStoppedItself(claim)
        || any(higher, one -> hasStoppedItself(one) && !one.isIrreplaceable)) {
      return Verdict.NOBODY;
    }
    boolean holdsUpALowerLane =
        any(lower, one -> one.lack == Lack.ALL_ROWS || one.lacksRoomForState);
    return holdsUpALowerLane && !claim.isIrreplaceable
        ? Verdict.ANOTHER_LANE
        : Verdict.ITS_OWN_PROGRAMS;
  }

  /** The twin has stopped. */
  public synchronized void leave(Object twin) {
    claims.remove(twin);
  }

  /** Whether its lane's own rows have stopped it, so that it is no lower lane that does. */
  private boolean hasStoppedItself(Claim claim) {
    return claim.lack == Lack.ALL_ROWS
        && claim.tookTheRest
        && isLargePart(heldBy(List.of(claim.lane)))
        && !isCrowdedFromBelow(claim);
  }

  /** What lower lanes have taken since it stopped would not move it, and so does not count. */
  private boolean isCrowdedFromBelow(Claim claim) {
    List<Lane> lower = below(claim.lane);
    return lower.stream().anyMatch(this::holdsMuch) && isMuch(heldBy(lower) - claim.missingBytes);
  }

  private static List<Lane> above(Lane lane) {
    return Lane.BY_PRIORITY.subList(0, Lane.BY_PRIORITY.indexOf(lane));
  }

  private static List<Lane> below(Lane lane) {
    return Lane.BY_PRIORITY.subList(Lane.BY_PRIORITY.indexOf(lane) + 1, Lane.BY_PRIORITY.size());
  }

  /** A busy key may fill one shard alone, and the largest program of another is not to blame. */
  private long largestTwinOf(Lane lane) {
    return claimsOf(List.of(lane)).mapToLong(Claim::heldBytes).max().orElse(0);
  }

  private boolean holdsMuch(Lane lane) {
    return isMuch(heldBy(List.of(lane)));
  }

  private boolean isMuch(long bytes) {
    return bytes > NEGLIGIBLE_BYTES && isLargePart(bytes);
  }

  private boolean isLargePart(long bytes) {
    return bytes > heldBy(Lane.BY_PRIORITY) / NEGLIGIBLE_PART;
  }

  private long heldBy(List<Lane> lanes) {
    return claimsOf(lanes).mapToLong(Claim::heldBytes).sum();
  }

  private boolean any(List<Lane> lanes, Predicate<Claim> test) {
    return claimsOf(lanes).anyMatch(test);
  }

  private Stream<Claim> claimsOf(List<Lane> lanes) {
    return claims.values().stream().filter(one -> lanes.contains(one.lane));
  }
}
