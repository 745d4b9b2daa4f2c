package dev.tallymark.flink;

import dev.tallymark.flink.job.Questions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One situation, the same for both sides, with the best settings that were found for Flink in it.
 */
enum Scenario {
  STEADY(1, 0),
  PEAK(Scenario.PEAK_SPEED, 0),
  CROWD(1, 100),
  CROWD_PEAK(Scenario.PEAK_SPEED, 100),
  // These measure seconds, not milliseconds, so their windows are small and their warm-up is short.
  DEPOT_PAUSES("--seconds=15 --pauses=depots", ""),
  PAUSE("--seconds=6 --incident=pause:t0@2+2", "--heartbeat-timeout-ms=500"),
  KILL("--seconds=6 --incident=kill:t0@2+4", "");

  /** At 64 depots this gives Northgate's peak rate, and leaves the window as full as it was. */
  private static final int PEAK_SPEED = 47;

  private static final double RATE_FOR_EACH_DEPOT = 11_112 / 600.0;

  private final int speed;
  private final int analysts;
  private final String fault;
  private final String flink;

  Scenario(int speed, int analysts) {
    this.speed = speed;
    this.analysts = analysts;
    fault = "";
    flink = "--eager-timers";
  }

  Scenario(String fault, String flink) {
    speed = 14_400;
    analysts = 0;
    this.fault = fault;
    this.flink = flink + " --parallelism=1 --checkpoint-seconds=10";
  }

  boolean hasFullWindow() {
    return fault.isEmpty();
  }

  List<Side> sides() {
    return hasFullWindow()
        ? List.of(Side.TALLYMARK, Side.TALLYMARK_IDLE, Side.FLINK)
        : this == DEPOT_PAUSES
            ? List.of(Side.TALLYMARK, Side.FLINK, Side.FLINK_BY_HAND)
            : List.of(Side.TALLYMARK, Side.FLINK);
  }

  List<String> command(Side side, int depots, Path home) {
    String programs =
        hasFullWindow()
            ? "--history=25 --sample=40 --programs=missing --analysts=" + analysts
            : "--programs=missing,scans_per_region --analysts=0";
    String own =
        switch (side) {
          case TALLYMARK ->
              "tallymark bench --attach=2 --replace=0 --shapes=%s --up=--tally-heap=8g --up=--memory-quota=60 %s"
                  .formatted(String.join(",", Questions.SHAPES), programs);
          case TALLYMARK_IDLE -> "tallymark bench --history=2 --programs=none --analysts=0";
          case FLINK -> "versus-flink flink " + flink + " " + programs;
          case FLINK_BY_HAND -> "versus-flink flink --closes-as-data " + flink + " " + programs;
        };
    String traffic =
        hasFullWindow()
            ? "--rate="
                + Math.round(RATE_FOR_EACH_DEPOT * depots * speed)
                + " --warmup=30 --seconds=60"
            : "--rate=11112 --warmup=10 " + fault;
    String[] words =
        "%s --depots=%d --speed=%d %s".formatted(own, depots, speed, traffic).split(" +", -1);
    return Stream.concat(
            Stream.of(home.resolve("bin").resolve(words[0]).toString()),
            Arrays.stream(words).skip(1))
        .toList();
  }
}
