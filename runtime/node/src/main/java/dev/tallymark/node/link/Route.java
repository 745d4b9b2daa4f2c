package dev.tallymark.node.link;

import dev.tallymark.node.Precedence;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * Which part of the sending node talks to which part of the receiving one, in one lane.
 *
 * @param cohort for a depot's flow that backfills some programs, the number that the twin gave them
 */
public record Route(Lane lane, int from, int to, long cohort) {
  /** As {@code cohort}: the standing flow between the two parts. */
  public static final long LIVE = 0;

  /** As {@code from}: a depot, rather than a shard. */
  public static final int DEPOT = -1;

  /** As {@code to}: a tally node's answers, rather than a shard. */
  public static final int ANSWERS = -1;

  public Route(Lane lane, int from, int to) {
    this(lane, from, to, LIVE);
  }

  public boolean isBackfill() {
    return cohort != LIVE;
  }

  /** Of a depot's flow, on its site's line. */
  public Precedence precedence() {
    return switch (lane.priority()) {
      case CRITICAL -> isBackfill() ? Precedence.CRITICAL_BACKFILL : Precedence.CRITICAL;
      case NORMAL -> isBackfill() ? Precedence.NORMAL_BACKFILL : Precedence.NORMAL;
      case BACKGROUND -> isBackfill() ? Precedence.BACKGROUND_BACKFILL : Precedence.BACKGROUND;
    };
  }

  public LaneShard sender() {
    return new LaneShard(lane, from);
  }

  public LaneShard receiver() {
    return new LaneShard(lane, to);
  }

  /** Starts a message on this route. */
  public Out start() {
    return lane.write(new Out()).signed(from).signed(to).natural(cohort);
  }

  public static Route read(In in) {
    return new Route(Lane.read(in), (int) in.signed(), (int) in.signed(), in.natural());
  }
}
