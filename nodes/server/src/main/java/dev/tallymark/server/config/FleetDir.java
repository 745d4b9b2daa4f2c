package dev.tallymark.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;

/** The directory of a fleet on one machine. docs/operating.md lists what is in it. */
public record FleetDir(Path root) {
  public FleetDir {
    root = root.toAbsolutePath().normalize();
  }

  public Path fleetFile() {
    return root.resolve("config/fleet.json");
  }

  /** What {@code up} remembers of this machine's part of the fleet. */
  public Path shareFile() {
    return run("share.json");
  }

  public Path movesFile() {
    return root.resolve("config").resolve(MovedNodes.FILE);
  }

  public Path schemaFile() {
    return root.resolve("config/schema.dl");
  }

  public Path foundingDigestsFile() {
    return root.resolve("config/founding-digests.json");
  }

  public Path quotasFile() {
    return root.resolve("config/quotas.json");
  }

  public Quotas quotas() throws IOException {
    return Files.exists(quotasFile()) ? read(quotasFile(), Quotas.class) : Quotas.DEFAULT;
  }

  public Path manualDepotsFile() {
    // Listing a depot here keeps its own clock from overtaking records that a connector has not yet
    // read. None is listed by default, because a listed depot closes only when a client tells it
    // to. List each depot that the Kafka source closes. The gain was not measured. See
    // journal/the-source-closes-its-depot.md.
    return root.resolve("config/manual-depots.txt");
  }

  /** Lists the depots whose logs begin with the history's claim. */
  public Path historyDepotsFile() {
    return root.resolve("config/history-depots.txt");
  }

  public List<String> historyDepots() throws IOException {
    return Files.exists(historyDepotsFile()) ? Files.readAllLines(historyDepotsFile()) : List.of();
  }

  /** For depots that are about to be founded or added. An earlier try may have listed them. */
  public void listAsAwaitingHistory(List<String> depots, boolean awaits) throws IOException {
    var listed = new TreeSet<>(historyDepots());
    if (awaits ? listed.addAll(depots) : listed.removeIf(depots::contains)) {
      String text = listed.stream().map(depot -> depot + "\n").collect(Collectors.joining());
      write(historyDepotsFile(), text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Its presence lets nodes upgrade a store of version 1, whatever programs lose by that. */
  public Path stateLossAcceptedFile() {
    return root.resolve("config/state-loss-accepted-1");
  }

  public Path providerFile() {
    return root.resolve("config/oidc.json");
  }

  public Path auditLog(String name) {
    return root.resolve("logs").resolve(name + ".audit.jsonl");
  }

  public Path statics() {
    return root.resolve("config/static");
  }

  public Path tokensFile() {
    return root.resolve("tokens.json");
  }

  public Path clusterFile() {
    return root.resolve("cluster.json");
  }

  public Path targetsFile() {
    return root.resolve("prometheus-targets.json");
  }

  public Path defaultData() {
    return root.resolve("data");
  }

  public Path run(String file) {
    return root.resolve("run").resolve(file);
  }

  public Path pidFile(String name) {
    return run(name + ".pid");
  }

  public Path log(String name) {
    return root.resolve("logs").resolve(name + ".log");
  }

  public boolean isConfigured() {
    return Files.exists(fleetFile());
  }

  public FleetConfig config() throws IOException {
    if (!isConfigured()) {
      throw new BadConfig("There is no fleet in " + root + ": it has no config/fleet.json.");
    }
    return read(fleetFile(), FleetConfig.class);
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (JacksonException e) {
      throw new BadConfig(file + " is damaged: " + e.getOriginalMessage());
    }
  }

  /** Whole or not at all, durably, and for its owner's eyes alone. */
  public static void write(Path file, byte[] content) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(file.getParent()));
    var owner = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    Path draft = Files.createTempFile(directory, ".", ".draft", owner);
    Files.write(draft, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try (var entries = FileChannel.open(directory)) {
      entries.force(true);
    }
  }

  public static void writeJson(Path file, Object value) throws IOException {
    write(file, Json.pretty(value).getBytes(UTF_8));
  }
}
