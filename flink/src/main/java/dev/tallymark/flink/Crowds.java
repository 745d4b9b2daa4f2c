package dev.tallymark.flink;

import dev.tallymark.flink.job.Questions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code bin/versus-flink analysts}. */
@Command(
    name = "analysts",
    showDefaultValues = true,
    sortOptions = false,
    mixinStandardHelpOptions = true,
    description =
        "Runs the same analysts' programs beside `missing` on Tallymark, as a Flink job each, and as one Flink job, and compares their CPU.")
final class Crowds implements Callable<Integer> {
  @Option(names = "--analysts", description = "How many programs.")
  private int analysts = 100;

  @Option(names = "--depots")
  private int depots = 100;

  @Option(names = "--rate")
  private long rate = 11_112;

  @Option(names = "--warmup")
  private int warmup = 50;

  @Option(names = "--seconds")
  private int seconds = 30;

  @Option(names = "--seed")
  private long seed = new Random().nextInt(1_000_000);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path home = Path.of(System.getProperty("tallymark.home"));
    String flink = home.resolve("bin/versus-flink").toString();
    // Flink may take as long as the target for the wait allows, which saves it CPU.
    List<String> thrifty = List.of(flink, "flink", "--fetch-ms=100", "--buffer-ms=50");
    var sides = new LinkedHashMap<String, List<String>>();
    sides.put(
        "Tallymark",
        List.of(
            home.resolve("bin/tallymark").toString(),
            "bench",
            "--speed=3600",
            "--replace=0",
            "--shapes=" + String.join(",", Questions.SHAPES)));
    sides.put("Flink, a job each", thrifty);
    sides.put("Flink, one job", Stream.concat(thrifty.stream(), Stream.of("--one-job")).toList());
    var table =
        new ArrayList<>(
            List.of(
                "| seed " + seed + " | evaluating cores | ingest cores | `missing` p99 ms |",
                "|-|-|-|-|"));
    for (var side : sides.entrySet()) {
      Optional<JsonNode> report = run(side.getValue());
      if (report.isEmpty()) {
        return ExitCode.SOFTWARE;
      }
      table.add(
          String.format(
              Locale.ROOT,
              "| %s | %.2f | %.2f | %.0f |",
              side.getKey(),
              report.get().at("/tally_nodes/cores/total").asDouble(),
              report.get().at("/depot_nodes/cores/total").asDouble(),
              report.get().at("/programs/missing/waits/all/p99_ms").asDouble()));
    }
    table.forEach(System.out::println);
    return ExitCode.OK;
  }

  /** Gives no report if an answer was wrong. */
  private Optional<JsonNode> run(List<String> side) throws IOException, InterruptedException {
    Path report = Files.createTempFile("versus-flink-", ".json");
    try {
      var command = new ArrayList<>(side);
      command.addAll(
          List.of(
              "--programs=missing",
              "--analysts=" + analysts,
              "--depots=" + depots,
              "--rate=" + rate,
              "--warmup=" + warmup,
              "--seconds=" + seconds,
              "--seed=" + seed,
              "--json=" + report));
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      process.getInputStream().transferTo(System.err);
      return process.waitFor() == 0
          ? Optional.of(JsonMapper.shared().readTree(report))
          : Optional.empty();
    } finally {
      Files.delete(report);
    }
  }
}
