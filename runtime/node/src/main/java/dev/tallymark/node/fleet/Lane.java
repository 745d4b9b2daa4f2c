package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Comparator;

/**
 * Everything that serves the programs of one priority in one generation of shards. Each lane has
 * its own place in every depot's log, and its own flows, seals, threads and checkpoints.
 */
public record Lane(Priority priority, Generation generation) implements Comparable<Lane> {
  /** In place of a priority's ordinal, in what is stored or sent: a later generation follows. */
  public static final int LATER = 3;

  private static final Comparator<Lane> ORDER =
      Comparator.<Lane>comparingLong(lane -> lane.generation.id())
          .thenComparingInt(lane -> lane.generation.count())
          .thenComparing(Lane::priority);

  public static Lane founding(Priority priority) {
    return Generation.FOUNDING.lane(priority);
  }

  public boolean isCritical() {
    return priority == Priority.CRITICAL;
  }

  /**
   * Whether depots and twins keep flows open for this lane when it has no program. Those of the
   * normal lane tell an operator which depots can be reached.
   */
  public boolean isAlwaysConnected() {
    return priority == Priority.NORMAL;
  }

  /** Its name in folders and logs. */
  public String word() {
    return generation.isFounding()
        ? priority.word()
        : "%s-%dx%d".formatted(priority.word(), generation.id(), generation.count());
  }

  @Override
  public int compareTo(Lane other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return word();
  }

  public Out write(Out out) {
    return generation.isFounding()
        ? priority.write(out)
        : generation.write(priority.write(out.octet(LATER)));
  }

  public static Lane read(In in) {
    int first = in.octet();
    if (first < 0 || first > LATER) {
      throw new In.Malformed("not a lane");
    }
    return first == LATER
        ? new Lane(Priority.read(in), Generation.read(in))
        : founding(Priority.values()[first]);
  }
}
