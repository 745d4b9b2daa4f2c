package dev.tallymark.tally.share;

import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;

/** One extract on one twin, and everything that reads it. */
final class Feed {
  final long extract;
  final List<Inlet> inlets = new ArrayList<>();

  /** The inlets that take every tuple. */
  final List<Inlet> open = new ArrayList<>();

  final List<Shelf> shelves = new ArrayList<>();
  final List<Sieve> sieves = new ArrayList<>();

  /** How many tuples have come lately. It is halved now and then. */
  long rate;

  long bytes;
  long latestStamp = Time.NEVER;

  Feed(long extract) {
    this.extract = extract;
  }

  void offer(List<Tuple> tuples) {
    rate += tuples.size();
    for (Inlet inlet : open) {
      tuples.forEach(inlet::hand);
    }
    for (Tuple tuple : tuples) {
      bytes += tuple.values().length;
      latestStamp = Math.max(latestStamp, tuple.stamp());
      for (Shelf shelf : shelves) {
        shelf.offer(tuple, null);
      }
      for (Sieve sieve : sieves) {
        sieve.offer(extract, tuple);
      }
    }
  }
}
