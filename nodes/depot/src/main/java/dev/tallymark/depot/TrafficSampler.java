package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.HeapSize;
import dev.tallymark.language.core.Schema;
import dev.tallymark.node.estimate.DepotProfile;
import dev.tallymark.node.estimate.StreamProfile;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.seal.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Measures a depot's traffic by reading a bounded sample of its log, so it adds nothing to the path
 * of a fact, and knows the history again soon after a restart.
 */
final class TrafficSampler {
  private static final int ENTRIES_PER_ROUND = 64;

  /** Counted in facts and not in bytes, so that nothing here depends on a private value. */
  private static final int FACTS_PER_STEP = 20_000;

  private static final long RECENT_MILLIS = 2 * 86_400_000L;

  private final Genesis genesis;
  private final Log log;
  private final Streams streams;
  private final List<StreamSample> samples = new ArrayList<>();

  // The round under way takes one entry from each stride of those from next to end.
  private long next = -1;
  private long end;
  private long stride = 1;

  TrafficSampler(Genesis genesis, Log log, Streams streams) {
    this.genesis = genesis;
    this.log = log;
    this.streams = streams;
    followSchema();
  }

  private void followSchema() {
    Schema schema = genesis.schema();
    for (int stream = samples.size(); stream < schema.streams().size(); stream++) {
      samples.add(new StreamSample(stream, schema.streams().get(stream), streams));
    }
  }

  /** Starts on the entries that have been committed since the last round, if that one is over. */
  void beginRound() {
    if (next < 0) {
      long horizon = log.prefix(log.committed()).horizon();
      next = horizon < Long.MIN_VALUE + RECENT_MILLIS ? 0 : log.firstFor(horizon - RECENT_MILLIS);
      // A depot that has closed far beyond its last fact has no recent ones to judge by.
      next = Math.max(0, Math.min(next, log.committed() - ENTRIES_PER_ROUND));
    }
    if (next >= end) {
      end = log.committed();
      stride = Math.max(1, Math.ceilDiv(end - next, ENTRIES_PER_ROUND));
    }
  }

  /** Reads a little, and returns whether the round has more. */
  boolean step() {
    followSchema();
    next = Math.max(next, log.start());
    for (int facts = 0; next < end && facts < FACTS_PER_STEP; ) {
      long width = Math.min(stride, end - next);
      // A fixed offset could fall in step with the closes, or with a scanner's order of streams.
      long position = next + new SplittableRandom(next).nextLong(width);
      if (log.read(position) instanceof Entry.Facts(int stream, List<byte[]> rows)) {
        samples.get(stream).add(rows, width);
        facts += rows.size();
      }
      next += width;
    }
    return next < end;
  }

  DepotProfile profile() {
    CommittedLog.Prefix committed = log.prefix(log.committed());
    var profiles = new ArrayList<StreamProfile>();
    for (int stream = 0; stream < samples.size(); stream++) {
      long closed = Mark.of(committed.marks(), stream).count() - log.base().facts(stream);
      samples.get(stream).profile(closed).ifPresent(profiles::add);
    }
    long room = HeapSize.BYTES / 100 * genesis.quotas().heapPercent();
    return new DepotProfile(room, profiles);
  }
}
