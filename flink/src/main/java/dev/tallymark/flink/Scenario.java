package dev.tallymark.flink;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** One situation, the same for both sides. Flink is tuned for each; Tallymark is not. */
enum Scenario {
  STEADY("--warmup=30 --seconds=30", "--buffer-ms=0"),
  PEAK("--warmup=30 --seconds=15", "--buffer-ms=100"),
  // These measure seconds, not milliseconds, so event time runs faster and the warm-up is short.
  DEPOT_PAUSES("--speed=14400 --warmup=10 --seconds=20 --pauses=depots", "--buffer-ms=0"),
  PAUSE("--speed=14400 --warmup=10 --seconds=8 --incident=pause:t0@2+2", "--buffer-ms=0"),
  KILL("--speed=14400 --warmup=10 --seconds=8 --incident=kill:t0@2+5", "--buffer-ms=0");

  private final String shared;
  private final String tuning;

  Scenario(String shared, String tuning) {
    this.shared = shared;
    this.tuning = tuning;
  }

  List<Side> sides() {
    return this == DEPOT_PAUSES ? List.of(Side.values()) : List.of(Side.TALLYMARK, Side.FLINK);
  }

  List<String> command(Side side, Path home) {
    String own =
        switch (side) {
          case TALLYMARK -> "bench --attach=2";
          case FLINK -> "flink " + tuning;
          case FLINK_BY_HAND -> "flink --closes-as-data " + tuning;
        };
    Path script = home.resolve(side == Side.TALLYMARK ? "bin/tallymark" : "bin/versus-flink");
    String options = own + " --programs=missing,scans_per_region " + shared;
    return Stream.concat(Stream.of(script.toString()), Arrays.stream(options.split(" "))).toList();
  }
}
