package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.waits.OpenRows;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Set;

/** What is known of a program's waits on facts that are gone, which no new run could find. */
sealed interface ExpiredWaits {
  ExpiredWaits NOT_ASKED = new Unknown("its shards have not been asked");

  /** Whoever asked for the change can do without them. */
  record GivenUp() implements ExpiredWaits {}

  /** Some may be open. The reason completes "but ...". */
  record Unknown(String reason) implements ExpiredWaits {}

  /**
   * @param guards these are all the open waits on the facts that those leave out
   * @param seen every witness up to this clock has had its effect on them
   * @param progress that of the shards which told, at least
   * @param passed the running versions may have decided others, which were due by this time
   * @param lastDue of them all. There are too many to list if {@code areAll} is false.
   * @param plans of the runs that were asked
   * @param outputs for which the rules and the deadlines in those facts leave room for a wait
   * @param refutedThrough facts up to this time may have ended others, which are on no list
   */
  record Found(
      TakenWaits guards,
      long seen,
      long progress,
      long passed,
      List<OpenRows> open,
      long lastDue,
      boolean areAll,
      List<Plan> plans,
      Set<String> outputs,
      long refutedThrough)
      implements ExpiredWaits {
    /** The deadlines in those facts show that every wait on them had ended by a time. */
    static Found endedBy(long end, TakenWaits guards, long progress) {
      return new Found(
          guards, Time.NEVER, progress, end, List.of(), end, true, List.of(), Set.of(), Time.NEVER);
    }
  }
}
