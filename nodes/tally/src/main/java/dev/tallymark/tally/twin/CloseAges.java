package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.view.TwinView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.IntSupplier;

/** When each of a depot's closes last moved, so that people can be told since when it is stuck. */
final class CloseAges {
  private final IntSupplier streams;
  private long[] through = {};
  private long[] movedAt = {};

  CloseAges(IntSupplier streams, long now) {
    this.streams = streams;
    followSchema(now);
  }

  private void followSchema(long now) {
    int had = through.length;
    int count = streams.getAsInt();
    if (count > had) {
      through = Arrays.copyOf(through, count);
      movedAt = Arrays.copyOf(movedAt, count);
      Arrays.fill(through, had, count, Time.NEVER);
      Arrays.fill(movedAt, had, count, now);
    }
  }

  void heard(Reach reach, long now) {
    followSchema(now);
    for (int stream = 0; stream < through.length; stream++) {
      if (reach.mark(stream).through() > through[stream]) {
        through[stream] = reach.mark(stream).through();
        movedAt[stream] = now;
      }
    }
  }

  TwinView.Depot describe(
      String depot, Coverage coverage, long entries, int backfilling, long silentMillis, long now) {
    followSchema(now);
    Reach newest = coverage.usual();
    for (Reach reach : coverage.places()) {
      newest = reach.position() > newest.position() ? reach : newest;
    }
    var closes = new ArrayList<TwinView.Close>();
    for (int stream = 0; stream < through.length; stream++) {
      closes.add(new TwinView.Close(newest.mark(stream), now - movedAt[stream]));
    }
    return new TwinView.Depot(depot, silentMillis, entries, newest.position(), backfilling, closes);
  }
}
