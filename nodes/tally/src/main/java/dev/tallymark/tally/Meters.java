package dev.tallymark.tally;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.OptionalLong;

/**
 * What a program has cost its twins since they last started it.
 *
 * @param work steps of the engine
 * @param bytesFromDepots of the values that one twin of each shard has taken, uncompressed
 * @param undefinedResults how often a functor had no value, at the depots too
 * @param waitsForRoom whether all of it waits, for the slowest depot or for the disk, since it has
 *     no room left
 */
public record Meters(
    long work,
    long stateBytes,
    long tuples,
    long bytesFromDepots,
    long undefinedResults,
    Backfill backfill,
    boolean waitsForRoom) {
  /**
   * @param depots how many are still far from the end of their logs
   * @param through the close that the slowest of those has reached
   * @param done entries of the depots' logs, in so many {@code millis}
   */
  public record Backfill(long depots, long through, long done, long left, long millis) {
    public static final Backfill NONE = new Backfill(0, Time.FOR_EVER, 0, 0, 0);

    /** At the mean speed so far. */
    public OptionalLong millisLeft() {
      return done == 0
          ? OptionalLong.empty()
          : OptionalLong.of((long) ((double) left / done * millis));
    }

    /** With what is left at other depots. */
    public Backfill plus(Backfill other) {
      return new Backfill(
          depots + other.depots,
          Math.min(through, other.through),
          done + other.done,
          left + other.left,
          Math.max(millis, other.millis));
    }

    /** Every shard reads the same logs, and the one with the most left sets the time. */
    Backfill slower(Backfill other) {
      return other.left > left ? other : this;
    }
  }

  public static final Meters NONE = new Meters(0, 0, 0, 0, 0, Backfill.NONE);

  public Meters(
      long work,
      long stateBytes,
      long tuples,
      long bytesFromDepots,
      long undefinedResults,
      Backfill backfill) {
    this(work, stateBytes, tuples, bytesFromDepots, undefinedResults, backfill, false);
  }

  public Meters withWaitForRoom(boolean waits) {
    return new Meters(work, stateBytes, tuples, bytesFromDepots, undefinedResults, backfill, waits);
  }

  /** With those of another shard. */
  public Meters plus(Meters other) {
    return new Meters(
        work + other.work,
        stateBytes + other.stateBytes,
        tuples + other.tuples,
        bytesFromDepots + other.bytesFromDepots,
        undefinedResults + other.undefinedResults,
        backfill.slower(other.backfill),
        waitsForRoom || other.waitsForRoom);
  }

  public Meters withoutState() {
    return new Meters(work, 0, tuples, bytesFromDepots, undefinedResults, backfill);
  }

  byte[] encode() {
    return new Out()
        .natural(work)
        .natural(stateBytes)
        .natural(tuples)
        .natural(bytesFromDepots)
        .natural(undefinedResults)
        .natural(backfill.depots)
        .signed(backfill.through)
        .natural(backfill.done)
        .natural(backfill.left)
        .natural(backfill.millis)
        .flag(waitsForRoom)
        .toBytes();
  }

  static Meters read(In in) {
    return new Meters(
        in.natural(),
        in.natural(),
        in.natural(),
        in.natural(),
        in.natural(),
        new Backfill(in.natural(), in.signed(), in.natural(), in.natural(), in.natural()),
        in.hasMore() && in.flag());
  }
}
