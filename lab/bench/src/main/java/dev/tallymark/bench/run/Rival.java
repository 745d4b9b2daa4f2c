package dev.tallymark.bench.run;

import java.io.IOException;
import java.util.Map;

/** Another system that takes the benchmark's traffic. It already runs all of the run's programs. */
public interface Rival {
  /** The processes that take in facts, and those that evaluate programs. */
  record Tiers<T>(T ingest, T evaluation) {}

  /** Its processes, and an entry for each depot, so that the run can pause and kill them. */
  Cluster cluster();

  Loader.Destination destination();

  /** By depot. They take over from the {@link #destination}. */
  Map<String, Uplink> uplinks(Run run);

  /** Passes on a program's answers and progress from now on. */
  void listen(String program, Listener.Ear ear);

  /** Waits until the later of two moments, and returns what was used between them. */
  Tiers<Report.Cost> meter(long from, long until) throws IOException, InterruptedException;

  Tiers<Footprint.Role> footprint() throws IOException, InterruptedException;

  Census census(long spanMillis);
}
