package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * A program's priority, and everything that serves the programs of that priority. Each lane has its
 * own place in every depot's log, and its own flows, seals, threads, memory and checkpoints.
 *
 * <p>The order of the constants is part of the stored and wire formats. The normal lane comes first
 * so that it keeps the keys that were stored before there were lanes.
 */
public enum Lane {
  NORMAL,
  CRITICAL,
  BACKGROUND;

  /** From the highest priority to the lowest. */
  public static final List<Lane> BY_PRIORITY = List.of(CRITICAL, NORMAL, BACKGROUND);

  /** The name that users see. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Optional<Lane> named(String word) {
    return BY_PRIORITY.stream().filter(lane -> lane.word().equals(word)).findFirst();
  }

  /**
   * Whether depots and twins keep flows open for this lane when it has no program. Those of the
   * normal lane tell an operator which depots can be reached.
   */
  public boolean isAlwaysConnected() {
    return this == NORMAL;
  }

  public Out write(Out out) {
    return out.octet(ordinal());
  }

  public static Lane read(In in) {
    return in.constant(values());
  }
}
