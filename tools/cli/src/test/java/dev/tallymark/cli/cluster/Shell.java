package dev.tallymark.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Runs {@code bin/tallymark} and other programs, as an operator would. */
public final class Shell {
  public static final Path HOME = Path.of(System.getProperty("tallymark.home"));

  /** {@code output} has both streams. */
  public record Outcome(int status, String output) {}

  private Shell() {}

  public static Outcome tallymark(Object... arguments) throws IOException, InterruptedException {
    return run(
        Stream.concat(Stream.of(HOME.resolve("bin/tallymark")), Stream.of(arguments)).toArray());
  }

  /** It reads the output to its end, so it hangs if a process that was left behind holds it. */
  public static Outcome run(Object... command) throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(Stream.of(command).map(String::valueOf).toList())
            .redirectErrorStream(true);
    builder.environment().put("TALLYMARK_NO_BUILD", "1");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output);
  }

  public static void succeed(Outcome outcome) {
    assertThat(outcome.status()).as(outcome.output()).isZero();
  }

  /** For what must happen in the end. How soon is for benchmarks. */
  public static void eventually(String what, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plusSeconds(90);
    while (!condition.call()) {
      assertThat(Instant.now()).as("still waiting for " + what).isBefore(deadline);
      Thread.sleep(50);
    }
  }
}
