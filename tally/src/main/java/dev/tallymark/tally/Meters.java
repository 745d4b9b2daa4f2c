package dev.tallymark.tally;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;

/**
 * What a program has cost its twins since they last started it.
 *
 * @param work steps of the engine
 * @param bytesFromDepots of the values that one twin of each shard has taken, uncompressed
 * @param undefinedResults how often a functor had no value, at the depots too
 * @param depotsBehind how many depots are still far from the end of their logs
 * @param backfilledThrough the close that the slowest of those has reached
 */
public record Meters(
    long work,
    long stateBytes,
    long tuples,
    long bytesFromDepots,
    long undefinedResults,
    long depotsBehind,
    long backfilledThrough) {
  public static final Meters NONE = new Meters(0, 0, 0, 0, 0, 0, Time.FOR_EVER);

  /** With those of another shard. */
  public Meters plus(Meters other) {
    return new Meters(
        work + other.work,
        stateBytes + other.stateBytes,
        tuples + other.tuples,
        bytesFromDepots + other.bytesFromDepots,
        undefinedResults + other.undefinedResults,
        Math.max(depotsBehind, other.depotsBehind),
        Math.min(backfilledThrough, other.backfilledThrough));
  }

  public Meters withoutState() {
    return new Meters(
        work, 0, tuples, bytesFromDepots, undefinedResults, depotsBehind, backfilledThrough);
  }

  byte[] encode() {
    return new Out()
        .natural(work)
        .natural(stateBytes)
        .natural(tuples)
        .natural(bytesFromDepots)
        .natural(undefinedResults)
        .natural(depotsBehind)
        .signed(backfilledThrough)
        .toBytes();
  }

  static Meters read(In in) {
    return new Meters(
        in.natural(),
        in.natural(),
        in.natural(),
        in.natural(),
        in.natural(),
        in.natural(),
        in.signed());
  }
}
