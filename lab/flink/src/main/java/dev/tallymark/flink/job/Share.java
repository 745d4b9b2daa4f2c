package dev.tallymark.flink.job;

import java.nio.ByteBuffer;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.util.Collector;

/** A batch's scans in one hour, counted before they are shuffled; or a depot's close, as data. */
public record Share(int region, int depot, long time, int scans) {
  static final long HOUR = 3_600_000;

  boolean isClose() {
    return scans == 0;
  }

  /** With {@code closes}, each close is passed on too. */
  record Count(int[] regionOfDepot, boolean closes) implements FlatMapFunction<byte[], Share> {
    @Override
    public void flatMap(byte[] bytes, Collector<Share> out) {
      var entry = ByteBuffer.wrap(bytes);
      int depot = Entries.depot(entry);
      int region = regionOfDepot[depot];
      if (closes && Entries.isClose(entry)) {
        out.collect(new Share(region, depot, Entries.through(entry), 0));
      }
      // A batch spans a few hours at most, so one pass for each beats a map.
      for (long hour = hourAfter(entry, -1);
          hour != Long.MAX_VALUE;
          hour = hourAfter(entry, hour)) {
        int scans = 0;
        for (int row = 0; row < Entries.rows(entry); row++) {
          scans += Entries.at(entry, row) / HOUR == hour ? 1 : 0;
        }
        out.collect(new Share(region, depot, hour * HOUR, scans));
      }
    }

    private static long hourAfter(ByteBuffer entry, long hour) {
      long next = Long.MAX_VALUE;
      for (int row = 0; row < Entries.rows(entry); row++) {
        long own = Entries.at(entry, row) / HOUR;
        next = own > hour ? Math.min(next, own) : next;
      }
      return next;
    }
  }
}
