package dev.tallymark.bench.run;

/**
 * The traffic that a fleet holds before a run begins.
 *
 * @param from no fact has an earlier clock. With the seed, it says which facts there are
 * @param millis how much is loaded at least. Under the wall clock, loading goes on up to now
 * @param backfillMillis how far back the answers of the named programs start, or 0 for the default
 * @param sampleOneIn one in how many journeys, routes and depots are checked, or 0 to choose that
 */
public record History(long from, long millis, long backfillMillis, int sampleOneIn) {
  public static final History NONE = new History(0, 0, 0, 1);
}
