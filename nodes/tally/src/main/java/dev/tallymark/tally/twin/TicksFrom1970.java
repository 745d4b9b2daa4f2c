package dev.tallymark.tally.twin;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Send;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.BitSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a run with no start before it answers about 1970 in a fleet that never stood there. Its
 * ticks begin at 0, so it would raise an alert for each period since.
 */
public final class TicksFrom1970 {
  /** March 1973. A clock that is earlier began in 1970. */
  public static final long REAL_TIMES_FROM = 100_000_000_000L;

  static final String REASON =
      "its ticks begin in 1970, long before the fleet's closes. Give it a `start`, for which a program must be deleted and added again, or `since=0` if all those ticks are meant";

  /** 1999. A simulation that ends with one close some years ahead does not come this far. */
  private static final long OUR_TIMES_FROM = 915_148_800_000L;

  private final Set<String> ticking;
  private boolean hasLeapt;

  /** The stages that were last given a cut when it had. */
  private final BitSet leapt = new BitSet(0);

  TicksFrom1970(Planned run) {
    StartPoint from = run.program().startPoint();
    boolean hasNoStart =
        from.start() == Time.NEVER
            && from.since().isEmpty()
            && !QuestionName.isProbe(run.program());
    ticking =
        hasNoStart && run.plan().ticks()
            ? TickLimit.followingFromTicks(run.plan().stages())
            : Set.of();
  }

  /** To be told the cut of a stage before that works. */
  void follow(int stage, @Nullable Cut cut) {
    if (cut != null && !ticking.isEmpty()) {
      hasLeapt = cut.horizon() >= OUR_TIMES_FROM && !hasEarlyClose(cut);
    }
    leapt.set(stage, hasLeapt);
  }

  boolean forbids(int stage, Send send, Tuple tuple) {
    return leapt.get(stage)
        && tuple.stamp() != Time.NEVER
        && tuple.stamp() < REAL_TIMES_FROM
        && send instanceof Send.Answer
        && ticking.contains(send.relation());
  }

  private static boolean hasEarlyClose(Cut cut) {
    return IntStream.range(0, cut.streams())
        .boxed()
        .flatMap(stream -> cut.roster().names().stream().map(depot -> cut.through(stream, depot)))
        .anyMatch(close -> close > 0 && close < OUR_TIMES_FROM);
  }
}
