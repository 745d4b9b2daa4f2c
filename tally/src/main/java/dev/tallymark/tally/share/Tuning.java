package dev.tallymark.tally.share;

/**
 * When sharing pays. It affects time and memory, never answers.
 *
 * @param evidence rates are trusted once so many tuples have come. Until then all that can be
 *     shelved is, since a thousand programs may be about to get a broad extract.
 * @param fewestReaders of an extract, for it to go on a shelf
 * @param costOfAKey as a number of tuples that are handed over
 * @param epoch choices are looked at again after so many tuples, at the latest
 * @param fewestASweep a sweep is paid for by the tuples handed over since the last, and so many
 * @param rowsATidying bounds the pause that forgetting makes
 * @param rowsASave bounds the pause that a step of a checkpoint makes
 * @param arrivalsABatch so many tuples enter a sieve together
 * @param stepsAMeeting there a tuple looks at so many rows of its key, and leaves the rest for
 *     later
 */
public record Tuning(
    boolean sieves,
    int evidence,
    int fewestReaders,
    int costOfAKey,
    int epoch,
    int fewestASweep,
    int rowsATidying,
    int rowsASave,
    int arrivalsABatch,
    int stepsAMeeting) {
  private static final int EVIDENCE = 256;
  private static final int FEWEST_READERS = 2;
  private static final int FEWEST_A_SWEEP = 256;
  private static final int ROWS_A_SAVE = 16_384;

  public static final Tuning USUAL =
      new Tuning(
          true, EVIDENCE, FEWEST_READERS, 3, 1 << 18, FEWEST_A_SWEEP, 8_000, ROWS_A_SAVE, 128, 16);

  /** Every reader is handed every tuple. */
  public static final Tuning FAN_OUT =
      new Tuning(false, 0, Integer.MAX_VALUE, 3, 1 << 18, 1, 8_000, ROWS_A_SAVE, 128, 16);
}
