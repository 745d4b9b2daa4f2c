package dev.tallymark.node.fleet;

import dev.tallymark.analyzer.share.Outline;

/**
 * How much of the catalog each author may fill. Sizes are in characters. The total is bounded so
 * that a whole fleet fits one message, and the last of it is kept for those who have used little.
 */
public final class ProgramQuota {
  static final long PER_AUTHOR = 7 << 20;

  /** Once all programs together are this large, only small authors and admins may add more. */
  static final long TOTAL_FOR_LARGE_AUTHORS = 9 << 20;

  static final long SMALL_AUTHOR = 64 << 10;
  static final long TOTAL_FOR_ANALYSTS = 10 << 20;
  static final long TOTAL = 11 << 20;

  /** A full catalog can still plan a program anew. */
  private static final long TOTAL_FOR_RECOVERY = TOTAL + (256 << 10);

  /** This also keeps the number of programs below what a {@code ProgramSet} can name. */
  private static final int LEAST_SIZE = 256;

  /** The limits leave room in a message for text of the widest characters. */
  private static final int MAX_BYTES_PER_CHAR = 3;

  /** For the reply to a caller who was refused. */
  public static final String RULES =
      ("One analyst's programs may have %d characters together. When the catalog holds %d, each may"
              + " have %d, and the room above %d is for admins, up to %d.")
          .formatted(PER_AUTHOR, TOTAL_FOR_LARGE_AUTHORS, SMALL_AUTHOR, TOTAL_FOR_ANALYSTS, TOTAL);

  /** With the versions that have ended. */
  static final ProgramTotal SIZE = new ProgramTotal(ProgramQuota::size);

  private static final ProgramTotal RUNNING_SIZE = new ProgramTotal(ProgramQuota::runningSize);

  private ProgramQuota() {}

  /** A change that does not make the programs larger is always allowed. */
  static boolean allows(Change.Caller caller, Fleet before, Fleet after) {
    return allows(caller, before, after, RUNNING_SIZE);
  }

  /** The same, where versions that have ended count too. */
  static boolean allowsWithHistory(Change.Caller caller, Fleet before, Fleet after) {
    return allows(caller, before, after, SIZE);
  }

  /** For a change that no caller asked for, such as running old versions again. */
  static boolean allowsTheFleetItself(Fleet before, Fleet after) {
    long total = RUNNING_SIZE.of(after);
    return total <= TOTAL_FOR_RECOVERY || total <= RUNNING_SIZE.of(before);
  }

  private static boolean allows(
      Change.Caller caller, Fleet before, Fleet after, ProgramTotal measure) {
    long total = measure.of(after);
    return total <= limit(caller, measure.ofAuthor(after, caller.name()))
        || total <= measure.of(before);
  }

  private static long limit(Change.Caller caller, long own) {
    if (caller.admin()) {
      return TOTAL;
    }
    if (own > PER_AUTHOR) {
      return 0;
    }
    return own > SMALL_AUTHOR ? TOTAL_FOR_LARGE_AUTHORS : TOTAL_FOR_ANALYSTS;
  }

  private static long runningSize(Deployment program) {
    return Math.max(LEAST_SIZE, size(program) - program.options().versions().endedSize());
  }

  static long size(Deployment program) {
    long text = program.name().length() + program.author().length() + program.source().length();
    long compiled =
        program
            .runs()
            .mapToLong(
                run ->
                    run.outline().map(Outline::bytes).orElse(0)
                        + run.planBytes() / MAX_BYTES_PER_CHAR)
            .sum();
    return Math.max(LEAST_SIZE, text + compiled + program.options().versions().size());
  }
}
