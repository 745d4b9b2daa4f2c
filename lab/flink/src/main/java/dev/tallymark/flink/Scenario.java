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
  STEADY(false, 0),
  PEAK(true, 0),
  CROWD(false, 100),
  CROWD_PEAK(true, 100),
  // These measure seconds, not milliseconds, so their windows are small and their warm-up is short.
  DEPOT_PAUSES("--seconds=15 --pauses=depots", ""),
  PAUSE("--seconds=6 --incident=pause:t0@2+2", "--heartbeat-timeout-ms=500"),
  KILL("--seconds=6 --incident=kill:t0@2+4", "");

  private static final double PEAK_RATE = 5 * 11_112;
  private static final double RATE_FOR_EACH_DEPOT = 11_112 / 600.0;

  private final boolean isPeak;
  private final int analysts;
  private final String fault;
  private final String flink;

  Scenario(boolean isPeak, int analysts) {
    this.isPeak = isPeak;
    this.analysts = analysts;
    fault = "";
    flink = "--eager-timers";
  }

  Scenario(String fault, String flink) {
    isPeak = false;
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
            ? List.of(Side.TALLYMARK, Side.FLINK, Side.FLINK_WITH_SEALS)
            : List.of(Side.TALLYMARK, Side.FLINK);
  }

  /** The peak plays a full window fast enough to have the rate of Northgate's whole fleet. */
  private long speed(int depots) {
    if (!hasFullWindow()) {
      return 14_400;
    }
    return isPeak ? Math.round(PEAK_RATE / (RATE_FOR_EACH_DEPOT * depots)) : 1;
  }

  List<String> command(Side side, int depots, int seconds, Path home) {
    long speed = speed(depots);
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
          case FLINK_WITH_SEALS -> "versus-flink flink --closes-as-data " + flink + " " + programs;
        };
    String traffic =
        hasFullWindow()
            ? "--rate="
                + Math.round(RATE_FOR_EACH_DEPOT * depots * speed)
                + " --warmup=%d --seconds=%d".formatted(seconds / 2, seconds)
            : "--rate=11112 --warmup=10 " + fault;
    String[] words =
        "%s --depots=%d --speed=%d %s".formatted(own, depots, speed, traffic).split(" +", -1);
    return Stream.concat(
            Stream.of(home.resolve("bin").resolve(words[0]).toString()),
            Arrays.stream(words).skip(1))
        .toList();
  }
}
