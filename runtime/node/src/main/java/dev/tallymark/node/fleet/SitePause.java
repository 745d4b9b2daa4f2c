package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * A depot's promise about one {@link ClosedAhead}: until that time of day has come, it sends the
 * twins no later fact or close unless the catalog has heard so first. A tally node that has
 * restarted then knows all that its subscribers can have had from the depot, although the depot is
 * switched off.
 *
 * @param position where the log of that close ends
 */
public record SitePause(long position, Stage stage) {
  /** In the order in which they follow each other. */
  public enum Stage {
    /** Any member that leads from now on keeps the promise. One that led before may not have. */
    ANNOUNCED,
    /** Nothing later had been sent when it was announced. */
    PROMISED,
    /** The depot may send anything. */
    OVER
  }

  /** Reports may come in any order. */
  public boolean follows(SitePause other) {
    return position == other.position
        ? stage.compareTo(other.stage) > 0
        : position > other.position;
  }

  public void write(Out out) {
    out.natural(position).octet(stage.ordinal());
  }

  public static SitePause read(In in) {
    return new SitePause(in.natural(), in.constant(Stage.values()));
  }
}
