package dev.tallymark.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Footprint;
import dev.tallymark.bench.run.Jcmd;
import dev.tallymark.bench.run.Report;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;

/** The JVMs of one run, each with a log and a pid file in one directory. */
final class Processes implements AutoCloseable {
  record Usage(long nanos, Map<Long, Duration> cpuByPid) {
    double secondsSince(Usage earlier) {
      return (totalMillis() - earlier.totalMillis()) / 1e3;
    }

    private long totalMillis() {
      return cpuByPid.values().stream().mapToLong(Duration::toMillis).sum();
    }
  }

  /** A class's line in a histogram. Fillers are the gaps that a collector left uncompacted. */
  private static final Pattern LIVE_BYTES =
      Pattern.compile("\\d+: +\\d+ +(\\d+) +(?!\\S*Filler)\\S");

  static final String JAVA = Path.of(System.getProperty("java.home"), "bin", "java").toString();

  /**
   * Those that Flink's own scripts give and this job needs, and the headers that our nodes have.
   */
  static final List<String> COMMON =
      List.of(
          "-XX:+UseCompactObjectHeaders",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-opens=java.base/java.net=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--add-opens=java.base/java.util=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-cp",
          System.getProperty("java.class.path"));

  private final Path directory;

  Processes(Path directory) {
    this.directory = directory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  static int freePort() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }

  static String resource(String name) throws IOException {
    try (InputStream in = requireNonNull(Processes.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  Path directory() {
    return directory;
  }

  /** Described as one of our nodes is, so that the benchmark can pause, kill and restart it. */
  Cluster.Node describe(String name, List<String> options, String... mainAndArguments) {
    String files = directory.resolve(name).toString();
    var command =
        new ArrayList<>(
            List.of("sh", "-c", "echo $$ >\"$0.pid\"; exec \"$@\" >>\"$0.log\" 2>&1", files, JAVA));
    command.addAll(COMMON);
    command.add("-Djava.io.tmpdir=" + directory);
    command.addAll(options);
    command.addAll(List.of(mainAndArguments));
    return new Cluster.Node(
        name,
        Optional.empty(),
        false,
        "",
        "",
        Optional.empty(),
        Optional.of(Path.of(files + ".pid")),
        command);
  }

  static void start(Cluster.Node node) throws IOException {
    new ProcessBuilder(node.start()).start();
  }

  static Usage usage(List<Cluster.Node> nodes) throws IOException {
    var cpu = new TreeMap<Long, Duration>();
    for (Cluster.Node node : nodes) {
      long pid = pidOf(node);
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(used -> cpu.put(pid, used));
    }
    return new Usage(System.nanoTime(), cpu);
  }

  /** As for our nodes, a process that restarted in between is left out. */
  static Report.Cost cost(Usage first, Usage last) throws IOException {
    List<Long> pids = last.cpuByPid.keySet().stream().filter(first.cpuByPid::containsKey).toList();
    double[] cores = new double[pids.size()];
    double[] memory = new double[pids.size()];
    for (int i = 0; i < pids.size(); i++) {
      Duration used =
          requireNonNull(last.cpuByPid.get(pids.get(i)))
              .minus(requireNonNull(first.cpuByPid.get(pids.get(i))));
      cores[i] = (double) used.toNanos() / (last.nanos - first.nanos);
      memory[i] = pssMib(pids.get(i));
    }
    Arrays.sort(cores);
    Arrays.sort(memory);
    return new Report.Cost(
        pids.size(), Report.Share.of(cores), Report.Share.of(memory), 0, 0, 0, 0);
  }

  /** The heap is what is live after a collection. */
  static Footprint.Role footprint(List<Cluster.Node> nodes, long diskMib) throws IOException {
    long heap = 0;
    double pss = 0;
    for (Cluster.Node node : nodes) {
      heap +=
          LIVE_BYTES
              .matcher(Jcmd.run(node, "GC.class_histogram"))
              .results()
              .mapToLong(line -> Long.parseLong(line.group(1)))
              .sum();
      pss += pssMib(pidOf(node));
    }
    return new Footprint.Role(Math.round(pss), heap >> 20, diskMib);
  }

  /** Of the files that match, under a directory. */
  static long diskMib(Path directory, Predicate<String> name) {
    return FileUtils.listFiles(directory.toFile(), null, true).stream()
            .filter(file -> name.test(file.getName()))
            .mapToLong(File::length)
            .sum()
        >> 20;
  }

  @Override
  public void close() {
    List<ProcessHandle> children = ProcessHandle.current().children().toList();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> child.onExit().join());
  }

  private static long pidOf(Cluster.Node node) throws IOException {
    return Long.parseLong(Files.readString(node.pidFile().orElseThrow()).strip());
  }

  private static double pssMib(long pid) throws IOException {
    Path file = Path.of("/proc/" + pid + "/smaps_rollup");
    return !Files.exists(file)
        ? 0
        : Files.readAllLines(file).stream()
            .filter(line -> line.startsWith("Pss:"))
            .mapToDouble(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024.0)
            .sum();
  }
}
