package dev.tallymark.tally.replace;

import dev.tallymark.analyzer.lookback.TakenWaits;
import dev.tallymark.analyzer.waits.OpenRows;
import java.util.List;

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
   */
  record Found(
      TakenWaits guards,
      long seen,
      long progress,
      long passed,
      List<OpenRows> open,
      long lastDue,
      boolean areAll)
      implements ExpiredWaits {}
}
