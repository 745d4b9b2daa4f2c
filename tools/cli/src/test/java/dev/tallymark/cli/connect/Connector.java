package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.cli.cluster.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One {@code tallymark connect} process, which can be killed and started again. */
final class Connector implements AutoCloseable {
  private final ProcessBuilder builder;
  private final Path log;
  private Process process;

  Connector(Path directory, Object... arguments) throws IOException {
    this(directory, Map.of(), List.of(arguments));
  }

  Connector(Path directory, Map<String, String> environment, List<?> arguments) throws IOException {
    log = Files.createTempFile(directory, "connector", ".log");
    builder =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(Shell.HOME.resolve("bin/tallymark"), "connect"),
                        arguments.stream())
                    .map(String::valueOf)
                    .toList())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    builder.environment().put("TALLYMARK_NO_BUILD", "1");
    builder.environment().putAll(environment);
    process = builder.start();
  }

  /** It must not have stopped by itself. */
  void crashAndRestart() throws IOException {
    requireAlive();
    close();
    process = builder.start();
  }

  void requireAlive() throws IOException {
    assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
  }

  void signal(String name) throws IOException, InterruptedException {
    String command = "kill -" + name + " " + process.pid();
    assertThat(new ProcessBuilder("bash", "-c", command).start().waitFor()).isZero();
  }

  String words() throws IOException {
    return Files.readString(log);
  }

  /** What it said, once it has stopped with an error. */
  String lastWords() throws Exception {
    Shell.eventually("a connector to stop", () -> !process.isAlive());
    assertThat(process.exitValue()).isEqualTo(1);
    return Files.readString(log);
  }

  @Override
  public void close() {
    kill(process);
  }

  /** {@code onExit} of a process that has ended would wait for whichever has its id by now. */
  static void kill(Process process) {
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }
}
