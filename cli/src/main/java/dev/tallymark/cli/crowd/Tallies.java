package dev.tallymark.cli.crowd;

import static java.util.Objects.requireNonNull;

import dev.tallymark.bench.traffic.Traffic;
import dev.tallymark.bench.traffic.TrafficFiles;
import dev.tallymark.cli.fleet.Jvm;
import dev.tallymark.client.Health;
import dev.tallymark.client.Patience;
import dev.tallymark.client.Trust;
import dev.tallymark.server.NodeMain;
import dev.tallymark.server.config.Blueprint;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Tokens;
import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The tally nodes of a fleet whose depots are never started, each as a real process. */
final class Tallies implements AutoCloseable {
  private static final String NOWHERE = "nowhere.invalid";

  final FleetDir dir;
  final FleetConfig config;
  final Tokens tokens;
  private final Map<String, Process> running = new TreeMap<>();

  Tallies(Path root, Path schema, Traffic traffic, int tallies, int shards) throws IOException {
    dir = new FleetDir(root);
    var blueprint =
        new Blueprint(
            traffic.profile().depots(),
            0,
            tallies,
            shards,
            OptionalLong.empty(),
            true,
            List.of(NOWHERE),
            List.of(Address.LOOPBACK));
    tokens = Tokens.create(blueprint.depotNames());
    config = blueprint.place(tokens, host -> host.equals(NOWHERE) ? 1 : freePort());
    FleetDir.write(dir.schemaFile(), Files.readAllBytes(schema));
    TrafficFiles.writeStatics(Files.createDirectories(dir.statics()), traffic.geography());
    FleetDir.writeJson(dir.fleetFile(), config);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> running.values().forEach(Process::destroyForcibly)));
  }

  Endpoint first() {
    return config.process(config.tallies().getFirst());
  }

  void start(String name) throws IOException {
    var command = new ArrayList<>(List.of(Jvm.java()));
    command.addAll(Jvm.busy("6g"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeMain.class.getName()));
    command.addAll(
        List.of(dir.root().toString(), name, dir.defaultData().resolve(name).toString()));
    running.put(name, new ProcessBuilder(command).inheritIO().start());
  }

  void awaitServing(String name) throws IOException, InterruptedException {
    while (!Health.serves(
        URI.create(config.process(name).http().url(false)), Patience.DEFAULT, Trust.SYSTEM)) {
      if (!process(name).isAlive()) {
        throw new IOException(name + " has stopped");
      }
      Thread.sleep(20);
    }
  }

  Process process(String name) {
    return requireNonNull(running.get(name));
  }

  double cpuSeconds(String name) {
    return process(name).info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  @Override
  public void close() {
    running.forEach(
        (name, process) -> {
          if (!process.isAlive()) {
            System.err.println(name + " has stopped by itself:\n" + logOf(name));
          }
          process.destroyForcibly().onExit().join();
        });
  }

  private String logOf(String name) {
    try {
      return Files.readString(dir.log(name));
    } catch (IOException e) {
      return e.toString();
    }
  }

  private static int freePort() {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
