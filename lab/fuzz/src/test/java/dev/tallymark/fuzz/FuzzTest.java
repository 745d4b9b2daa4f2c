package dev.tallymark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.http.IngestTarget;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs Jazzer on each target: briefly, or for {@code -Dfuzz.runs} inputs as {@code bin/fuzz} does.
 * On one commit, a seed always gives the same inputs.
 */
class FuzzTest {
  private static final long RUNS = Long.getLong("fuzz.runs", 100_000);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final Path HOME = Path.of(System.getProperty("tallymark.home"));

  @Test
  void wire(@TempDir Path corpus) throws Exception {
    fuzz(WireTarget.class, WireTarget.seeds(), corpus, "dev.tallymark.**");
  }

  @Test
  void ingest(@TempDir Path corpus) throws Exception {
    fuzz(
        IngestTarget.class, IngestTarget.seeds(), corpus, "dev.tallymark.**:tools.jackson.core.**");
  }

  private static void fuzz(Class<?> target, List<byte[]> seeds, Path corpus, String guidedBy)
      throws Exception {
    String name = target.getSimpleName();
    var inputs = new ArrayList<>(seeds);
    for (String line : Files.readAllLines(HOME.resolve("lab/fuzz/src/test/resources/found.txt"))) {
      if (line.startsWith(name)) {
        inputs.add(Base64.getDecoder().decode(line.split(" +", -1)[1]));
      }
    }
    // They are listed, since the order of a directory depends on the file system.
    var files = new ArrayList<String>();
    for (int i = 0; i < inputs.size(); i++) {
      files.add(Files.write(corpus.resolve("seed" + i), inputs.get(i)).toString());
    }
    Path list = Files.writeString(corpus.resolve("list"), String.join(",", files));
    Path work = Files.createDirectories(HOME.resolve("lab/fuzz/target").resolve(name));
    Process jazzer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:+EnableDynamicAgentLoading",
                "-XX:-OmitStackTraceInFastThrow",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dtallymark.home=" + HOME,
                "-cp",
                System.getProperty("java.class.path"),
                "com.code_intelligence.jazzer.Jazzer",
                "--target_class=" + target.getName(),
                "--instrumentation_includes=" + guidedBy,
                // Jazzer draws on the numbers that code compares, and these differ in each run.
                "--instrumentation_excludes=" + Bounded.class.getName(),
                // This one of Jazzer's detectors fails on Netty.
                "--disabled_hooks=com.code_intelligence.jazzer.sanitizers.UnsafeSanitizer",
                "--keep_going=" + Integer.getInteger("fuzz.findings", 1),
                "-runs=" + RUNS,
                "-seed=" + SEED,
                "-max_len=4096",
                "-timeout=60",
                "-rss_limit_mb=4096",
                // Given a directory, it would also read that again once a second.
                "-seed_inputs=@" + list)
            .directory(work.toFile())
            .redirectErrorStream(true)
            .redirectOutput(work.resolve("log").toFile())
            .start();
    int status = jazzer.waitFor();

    List<String> log =
        new String(Files.readAllBytes(work.resolve("log")), UTF_8)
            .lines()
            .filter(line -> !line.startsWith("INFO"))
            .toList();
    String end = String.join("\n", log.subList(Math.max(0, log.size() - 60), log.size()));
    assertThat(status).as(end).isZero();
    assertThat(log).as(end).noneMatch(line -> line.startsWith("== Java Exception"));
    var done = Pattern.compile("#(\\d+)\\s+DONE\\s+cov: (\\d+).*").matcher(String.join("\n", log));
    assertThat(done.find()).as(end).isTrue();
    assertThat(Long.parseLong(done.group(1))).isGreaterThanOrEqualTo(RUNS);
    // An agent that failed to instrument the code would pass anything.
    assertThat(Integer.parseInt(done.group(2))).as("edges covered").isGreaterThan(500);
    System.out.println(name + ": " + done.group());
  }
}
