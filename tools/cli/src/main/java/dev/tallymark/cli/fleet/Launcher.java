package dev.tallymark.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Presence;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Starts the processes that are not running, a few at a time, and waits until all can serve. */
final class Launcher {
  private static final int POLL_MILLIS = 40;
  private static final int PROBE_MILLIS = 2_000;
  private static final int SHOWN = 10;
  private static final int LOG_LINES = 12;

  /** {@code stopped}: its site will not serve again without an operator. */
  private record Probe(boolean listens, boolean serves, boolean stopped, String detail) {}

  private final FleetDir dir;
  private final Keys keys;
  private final Trust trust;
  private final StartLines lines;
  private final Duration patience;
  private final Map<Endpoint, Process> started = new LinkedHashMap<>();
  private long lastProgressNanos = System.nanoTime();

  /** It gives up when nothing has got any further for {@code patience}. */
  Launcher(StartLines lines, Duration patience) throws IOException {
    this.lines = lines;
    this.patience = patience;
    dir = lines.dir();
    keys = new Keys(dir);
    trust = Trust.of(keys.authority());
  }

  /** Returns how many it started. */
  int start(List<Endpoint> processes) throws IOException, InterruptedException {
    // More at once than there are cores would only make each slower, and starve those that run.
    int atOnce = Math.max(2, Runtime.getRuntime().availableProcessors());
    var starting = new ArrayList<Endpoint>();
    // Depots last, because they cannot get ready without the others.
    for (Endpoint process :
        processes.stream().sorted(Comparator.comparing(p -> p.depot().isPresent())).toList()) {
      if (!new Presence(dir, process.name()).isRunning()) {
        await(starting, (_, probe) -> probe.listens, atOnce - 1);
        started.put(process, spawn(process));
        starting.add(process);
      }
    }
    await(starting, (_, probe) -> probe.listens, 0);
    return started.size();
  }

  void awaitServing(List<Endpoint> processes) throws IOException, InterruptedException {
    Set<String> stopped = new TreeSet<>();
    await(
        new ArrayList<>(processes),
        (process, probe) -> {
          if (probe.stopped) {
            stopped.add("Not waiting for " + process.name() + ". " + probe.detail);
          }
          return probe.serves || probe.stopped;
        },
        0);
    stopped.forEach(System.err::println);
  }

  private Process spawn(Endpoint process) throws IOException {
    var command = new ArrayList<String>();
    // In a session of its own, a node outlives the terminal and the signals sent to this command.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> new File(path).canExecute())
        .findFirst()
        .ifPresent(command::add);
    command.addAll(lines.of(process));
    Path log = dir.log(process.name());
    Files.createDirectories(requireNonNull(log.getParent()));
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectOutput(Redirect.appendTo(log.toFile()))
        .redirectErrorStream(true)
        .start();
  }

  /** Removes those that pass from {@code pending}, until at most {@code left} remain. */
  private void await(List<Endpoint> pending, BiPredicate<Endpoint, Probe> passes, int left)
      throws IOException, InterruptedException {
    while (pending.size() > left) {
      long roundStart = System.nanoTime();
      if (pending.removeIf(process -> passes.test(process, probe(process)))) {
        lastProgressNanos = System.nanoTime();
        continue;
      }
      for (Endpoint process : pending) {
        requireAlive(process);
      }
      if (System.nanoTime() - lastProgressNanos > patience.toNanos()) {
        throw notReady(pending);
      }
      // Asking must not take the time that the nodes need to get ready.
      Thread.sleep(Math.clamp((System.nanoTime() - roundStart) / 1_000_000, POLL_MILLIS, 1_000));
    }
  }

  private void requireAlive(Endpoint process) throws IOException {
    Process child = started.get(process);
    if ((child == null || !child.isAlive()) && !new Presence(dir, process.name()).isRunning()) {
      Path log = dir.log(process.name());
      List<String> text = new String(Files.readAllBytes(log), UTF_8).lines().toList();
      String end =
          String.join("\n  ", text.subList(Math.max(0, text.size() - LOG_LINES), text.size()));
      throw new BadConfig(
          "%s has stopped. The end of %s:\n  %s\n%s".formatted(process.name(), log, end, advice()));
    }
  }

  private BadConfig notReady(List<Endpoint> pending) {
    String reasons =
        pending.stream()
            .limit(SHOWN)
            .map(process -> "  " + process.name() + ": " + probe(process).detail() + "\n")
            .collect(Collectors.joining());
    return new BadConfig(
        "%s not ready, and none has got further in %s s:\n%s%s"
            .formatted(
                pending.size() == 1 ? "1 node is" : pending.size() + " nodes are",
                patience.toSeconds(),
                reasons,
                advice()));
  }

  private String advice() {
    return "What has started is left running. Run `up` again, or `tallymark down --dir "
        + dir.root()
        + "`.";
  }

  private Probe probe(Endpoint process) {
    try {
      var call =
          (HttpURLConnection)
              URI.create(keys.url(process) + "/v1/health").toURL().openConnection(Proxy.NO_PROXY);
      if (call instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(trust.http().sslContext().getSocketFactory());
      }
      call.setConnectTimeout(PROBE_MILLIS);
      call.setReadTimeout(PROBE_MILLIS);
      call.setRequestProperty("Connection", "close");
      boolean serves = call.getResponseCode() == 200;
      try (InputStream body = serves ? call.getInputStream() : call.getErrorStream()) {
        JsonNode json = Json.MAPPER.readTree(body == null ? new byte[0] : body.readAllBytes());
        boolean itself = json.path("name").asString("").equals(process.name());
        return new Probe(
            !serves || itself,
            serves && itself,
            json.has("cause"),
            json.path("detail").asString("something else has its port"));
      }
    } catch (IOException | JacksonException e) {
      return new Probe(false, false, false, "it does not answer (" + e.getMessage() + ")");
    }
  }
}
