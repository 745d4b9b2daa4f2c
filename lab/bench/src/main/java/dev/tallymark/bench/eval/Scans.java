package dev.tallymark.bench.eval;

import dev.tallymark.bench.traffic.Profile;
import dev.tallymark.bench.traffic.TrafficFiles;
import java.io.IOException;
import java.nio.file.Path;

/** Writes the input of {@code lab/bench/eval/run}: {@code Scans DIR COUNT}. */
public final class Scans {
  private static final int DEPOTS = 600;

  private Scans() {}

  public static void main(String[] arguments) throws IOException {
    long scans = Long.parseLong(arguments[1]);
    // However many they are, they span about a week, so that journeys end and answers come.
    long factsPerHour = Math.max(1, scans / 100);
    TrafficFiles.write(Path.of(arguments[0]), Profile.of(1, DEPOTS, factsPerHour), scans);
  }
}
