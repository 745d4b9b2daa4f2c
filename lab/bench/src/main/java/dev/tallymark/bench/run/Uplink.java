package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Fact;
import java.util.List;

/** Takes one depot's batches and closes, each when it is due, without making the caller wait. */
public interface Uplink {
  /** Facts of one stream. A late batch is one that the closes do not wait for. */
  record Batch(List<Fact> facts, long due, boolean late) {}

  void upload(Batch batch);

  /** {@code close} is its number in the timetable. */
  void close(long close);
}
