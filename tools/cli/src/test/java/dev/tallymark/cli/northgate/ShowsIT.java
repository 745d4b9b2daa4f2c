package dev.tallymark.cli.northgate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The commands that start a fleet of their own. */
class ShowsIT {
  private static final Pattern FLEET = Pattern.compile("See (.*)/fleet/cluster.json");

  @Test
  void theDemoEndsByItselfWithEveryAnswerRight() throws Exception {
    Shell.Outcome demo = Shell.tallymark("demo", "--seed", 1, "--day", 2);

    Shell.succeed(demo);
    assertThat(demo.output())
        .contains(
            "streamed",
            "is missing",
            "at every depot",
            "alerts wait for d004",
            "  0 new alerts all day")
        .doesNotContain("DIFFERENT", "fleet      0");
    assertThat(directoryOf(demo.output())).doesNotExist();
  }

  @Test
  void anInterruptedDemoLeavesNothingBehind() throws Exception {
    var builder =
        new ProcessBuilder(Shell.HOME.resolve("bin/tallymark").toString(), "demo")
            .redirectErrorStream(true);
    builder.environment().put("TALLYMARK_NO_BUILD", "1");
    Process demo = builder.start();
    try (BufferedReader output = demo.inputReader()) {
      Path directory =
          directoryOf(
              output
                  .lines()
                  .takeWhile(line -> !line.startsWith("Day 1"))
                  .collect(Collectors.joining("\n")));
      assertThat(processesIn(directory)).isPositive();

      // The JVM takes TERM as it takes Ctrl-C, which a job in the background is made to ignore.
      demo.toHandle().destroy();
      demo.waitFor();

      assertThat(directory).doesNotExist();
      assertThat(processesIn(directory)).isZero();
    } finally {
      demo.destroy();
    }
  }

  @Test
  void aShortBenchmarkFindsEveryAnswerRight() throws Exception {
    Shell.Outcome bench =
        Shell.tallymark(
            "bench",
            "--analysts",
            0,
            "--depots",
            4,
            "--rate",
            1_000,
            "--speed",
            14_400,
            "--warmup",
            6,
            "--seconds",
            6,
            "--seed",
            1);

    Shell.succeed(bench);
    assertThat(bench.output()).contains("missing", "p99");
  }

  @Test
  void aBenchmarkHasRealConditionsAndChecksItsAnswersThoughAMachineIsLost() throws Exception {
    String options =
        "bench --real --pauses none --depots 2 --programs missing --analysts 0 --rate 500 --speed 14400"
            + " --warmup 6 --seconds 6 --seed 1 --incident kill:t0@4";
    Shell.Outcome bench = Shell.tallymark((Object[]) options.split(" "));

    Shell.succeed(bench);
    assertThat(bench.output())
        .contains("20 to 40 ms each way", "2000 kbit/s at d001", "50 to 200 ms more at")
        .containsPattern("[1-9]\\d* answers checked .*: all right");
  }

  @Test
  void aCrowdOfAnalystsThatComeAndGoGetsEveryAnswer() throws Exception {
    assertThat(
            bench(
                "--rate=1000 --programs=missing --analysts=120 --replace=120 --intruder=backfill@3 --speed=36000 --warmup=3 --seconds=5"))
        .contains("from PUT to live", "all right");
  }

  @Test
  void theDefaultLoadsAHistoryAndGoesOnInRealTime() throws Exception {
    assertThat(bench("--rate=3 --history=30 --backfill=4 --sample=2 --warmup=1 --seconds=3"))
        .contains(
            "by their own clocks", "in the window of 24 hours", "one journey in 2", "all right")
        .doesNotContain("\n0 answers checked");
  }

  private static String bench(String options) throws Exception {
    Shell.Outcome bench =
        Shell.tallymark((Object[]) ("bench --depots=3 --seed=1 " + options).split(" ", -1));
    Shell.succeed(bench);
    return bench.output();
  }

  private static Path directoryOf(String output) {
    Matcher matcher = FLEET.matcher(output);
    assertThat(matcher.find()).as(output).isTrue();
    return Path.of(matcher.group(1));
  }

  private static long processesIn(Path directory) {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").contains(directory.toString()))
        .count();
  }
}
