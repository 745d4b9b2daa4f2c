package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.view.TwinView;
import java.util.ArrayList;
import java.util.Arrays;

/** When each of a depot's closes last moved, so that people can be told since when it is stuck. */
final class Stillness {
  private final long[] through;
  private final long[] movedAt;

  Stillness(int streams, long now) {
    through = new long[streams];
    movedAt = new long[streams];
    Arrays.fill(through, Time.NEVER);
    Arrays.fill(movedAt, now);
  }

  void heard(Reach reach, long now) {
    for (int stream = 0; stream < through.length; stream++) {
      if (reach.mark(stream).through() > through[stream]) {
        through[stream] = reach.mark(stream).through();
        movedAt[stream] = now;
      }
    }
  }

  TwinView.Depot describe(
      String depot, Coverage coverage, int programs, int backfilling, long silentMillis, long now) {
    Reach newest = coverage.usual();
    for (Reach reach : coverage.places()) {
      newest = reach.position() > newest.position() ? reach : newest;
    }
    var closes = new ArrayList<TwinView.Close>();
    for (int stream = 0; stream < through.length; stream++) {
      closes.add(new TwinView.Close(newest.mark(stream), now - movedAt[stream]));
    }
    return new TwinView.Depot(
        depot, silentMillis, coverage.least(programs), newest.position(), backfilling, closes);
  }
}
