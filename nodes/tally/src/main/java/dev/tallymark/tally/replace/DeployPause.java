package dev.tallymark.tally.replace;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * Has the deploys of programs that may count rows give way to an addition to the schema, which each
 * of them would make begin again. It is a fence with no programs, so it ends if this node stops.
 */
final class DeployPause {
  private static final long KEEP_MILLIS = 250;

  private final Catalog catalog;
  private final LogPoll poll;
  private final long token;
  private final Alarm keeping;
  private boolean isWanted;

  DeployPause(Cutover.Context context, Catalog catalog) {
    this.catalog = catalog;
    poll = context.poll();
    token = context.host().random().nextLong();
    keeping = new Alarm(context.host().clock(), this::keep);
  }

  /** Calls back also if it cannot be had, since nothing rests on it. */
  void begin(Runnable then) {
    isWanted = true;
    keeping.within(KEEP_MILLIS);
    catalog.propose(
        new Change.FenceAnswers(token, AnswerFence.OF_THE_SCHEMA, List.of(), Time.FOR_EVER),
        _ -> then.run());
  }

  void end() {
    if (isWanted) {
      isWanted = false;
      catalog.propose(new Change.LiftFence(token), _ -> {});
    }
  }

  private void keep() {
    if (isWanted) {
      poll.keep(token);
      keeping.within(KEEP_MILLIS);
    }
  }
}
