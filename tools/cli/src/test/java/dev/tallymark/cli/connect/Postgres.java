package dev.tallymark.cli.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.tallymark.cli.cluster.Shell;
import dev.tallymark.fakes.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A real PostgreSQL server of a test's own. It commits without waiting for its disk. */
final class Postgres implements AutoCloseable {
  private static final Path INSTALLED = Path.of("/usr/lib/postgresql");

  private final Path programs = programs();

  /** Not in the test's own directory, which the server's user may be unable to enter. */
  private final Path home = Files.createTempDirectory(Path.of("/tmp"), "postgres");

  private final Path data = home.resolve("data");
  private final int port = TestPorts.claim();

  Postgres() throws Exception {
    if (isRoot()) {
      Shell.succeed(Shell.run("chown", "postgres", home));
    }
    Shell.succeed(run("initdb", "--no-sync", "--auth=trust", "-U", "test", "-E", "UTF8", data));
    Shell.succeed(start());
  }

  int port() {
    return port;
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=test";
  }

  /** The rows, with {@code |} between columns. A query that fails gives its error. */
  List<String> query(String sql) throws IOException, InterruptedException {
    Path psql = programs.resolve("psql");
    return Shell.run(
            "env", "PGTZ=UTC", psql, "-h", home, "-p", port, "-U", "test", "-XAtc", sql, "postgres")
        .output()
        .lines()
        .toList();
  }

  /** It may lose the last transactions that it has confirmed. */
  void crashAndRestart() throws Exception {
    stop();
    Shell.eventually("PostgreSQL to start again", () -> start().status() == 0);
  }

  @Override
  public void close() throws IOException, InterruptedException {
    stop();
    Shell.succeed(Shell.run("rm", "-rf", home));
  }

  private Shell.Outcome start() throws IOException, InterruptedException {
    String options =
        "-p %d -k %s -c listen_addresses=127.0.0.1 -c synchronous_commit=off -c fsync=off"
            .formatted(port, home);
    return run("pg_ctl", "start", "-w", "-D", data, "-l", home.resolve("log"), "-o", options);
  }

  private void stop() throws IOException, InterruptedException {
    run("pg_ctl", "stop", "-m", "immediate", "-D", data);
  }

  /** The server refuses to run as root. */
  private Shell.Outcome run(String program, Object... arguments)
      throws IOException, InterruptedException {
    var command =
        new ArrayList<Object>(isRoot() ? List.of("runuser", "-u", "postgres", "--") : List.of());
    command.add(programs.resolve(program));
    command.addAll(List.of(arguments));
    return Shell.run(command.toArray());
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }

  private static Path programs() throws IOException {
    if (Files.isDirectory(INSTALLED)) {
      try (Stream<Path> versions = Files.list(INSTALLED)) {
        var newest =
            versions
                .map(version -> version.resolve("bin"))
                .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
                .max(Comparator.naturalOrder());
        if (newest.isPresent()) {
          return newest.get();
        }
      }
    }
    String message = "*** THE POSTGRESQL SINK IS NOT TESTED: that needs a server in " + INSTALLED;
    assertThat(System.getenv("CI")).as(message).isNullOrEmpty();
    System.err.println(message);
    return abort(message);
  }
}
