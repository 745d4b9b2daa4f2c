package dev.tallymark.flink;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One situation, the same for both sides, with the best settings that were found for Flink in it.
 */
enum Scenario {
  STEADY("--speed=3600 --warmup=30 --seconds=20", "", "--buffer-ms=0 --parallelism=4 --eager-timers"),
  PEAK("--speed=3600 --warmup=30 --seconds=15", "--up=--busy-depots", "--buffer-ms=100 --checkpoint-seconds=30"),
  // These measure seconds, not milliseconds, so event time runs faster and the warm-up is short.
  DEPOT_PAUSES("--speed=14400 --warmup=10 --seconds=15 --pauses=depots", "", "--buffer-ms=0"),
  PAUSE(
      "--speed=14400 --warmup=10 --seconds=6 --incident=pause:t0@2+2",
      "",
      "--buffer-ms=0 --heartbeat-timeout-ms=500"),
  KILL("--speed=14400 --warmup=10 --seconds=6 --incident=kill:t0@2+4", "", "--buffer-ms=0");

  private final String shared;
  private final String ours;
  private final String flink;

  Scenario(String shared, String ours, String flink) {
    this.shared = shared;
    this.ours = ours;
    this.flink = flink;
  }

  List<Side> sides() {
    return switch (this) {
      case STEADY -> List.of(Side.TALLYMARK, Side.FLINK, Side.FLINK_SYNCING);
      case DEPOT_PAUSES -> List.of(Side.TALLYMARK, Side.FLINK, Side.FLINK_BY_HAND);
      case PEAK, PAUSE, KILL -> List.of(Side.TALLYMARK, Side.FLINK);
    };
  }

  List<String> command(Side side, Path home) {
    String own =
        switch (side) {
          case TALLYMARK -> "bench --analysts=0 --attach=2 " + ours;
          case FLINK -> "flink " + flink;
          case FLINK_SYNCING -> "flink --fsync " + flink;
          case FLINK_BY_HAND -> "flink --closes-as-data " + flink;
        };
    Path script = home.resolve(side == Side.TALLYMARK ? "bin/tallymark" : "bin/versus-flink");
    String options = own + " --programs=missing,scans_per_region " + shared;
    return Stream.concat(Stream.of(script.toString()), Arrays.stream(options.split(" +"))).toList();
  }
}
