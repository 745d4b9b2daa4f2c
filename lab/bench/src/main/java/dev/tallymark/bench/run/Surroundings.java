package dev.tallymark.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.node.ObjectNode;

/**
 * Gives a fleet on this machine its {@link Conditions}: lines by the fault proxy, and slow syncs by
 * a library that its processes preload.
 */
public final class Surroundings {
  private final Conditions conditions;
  private final Path folder;
  private final List<String> imposed = new ArrayList<>();

  /** {@code folder} is empty, and outlives the fleet. */
  public Surroundings(Conditions conditions, Path folder) throws IOException, InterruptedException {
    this.conditions = conditions;
    this.folder = folder;
    if (conditions.slowsDisks()) {
      compileLibrary();
    }
  }

  /** What every node must be started with. */
  public Map<String, String> environment() {
    return conditions.slowsDisks()
        ? Map.of("LD_PRELOAD", library().toString(), "TALLYMARK_SLOW_SYNCS", folder.toString())
        : Map.of();
  }

  /** For the report, a line for each kind. */
  public List<String> description() {
    return List.copyOf(imposed);
  }

  void impose(Cluster cluster, long seed) throws IOException, InterruptedException {
    if (conditions.shapesLines()) {
      shapeLines(cluster, seed);
    }
    if (conditions.slowsDisks()) {
      List<List<String>> sites =
          cluster.depots().stream()
              .map(depot -> cluster.site(depot).stream().map(Cluster.Node::name).toList())
              .toList();
      List<String> slow = conditions.slowMachines(sites, seed);
      Conditions.Range sync = conditions.syncMs();
      for (String node : slow) {
        Files.writeString(folder.resolve(node), sync.least() + " " + sync.most());
      }
      imposed.add("syncs take " + sync + " more at " + String.join(", ", slow));
    }
  }

  private void shapeLines(Cluster cluster, long seed) throws IOException, InterruptedException {
    ObjectNode faults = FaultProxy.noFaults();
    ObjectNode sites = faults.putObject("site_lines");
    var thin = new ArrayList<String>();
    conditions
        .lines(cluster.depots(), seed)
        .forEach(
            (depot, line) -> {
              ObjectNode shape = sites.putObject(depot).put("delay_ms", line.delayMs());
              if (line.kbitPerSecond() > 0) {
                shape.put("kbit_s", line.kbitPerSecond());
                thin.add(depot);
              }
            });
    String proxy =
        cluster.proxy().orElseThrow(() -> new IOException("lines need a fleet with --proxy"));
    new FaultProxy(URI.create(proxy)).set(faults);
    imposed.add("lines take " + conditions.delayMs() + " each way");
    if (!thin.isEmpty()) {
      imposed.add(conditions.thinKbitPerSecond() + " kbit/s at " + String.join(", ", thin));
    }
  }

  private Path library() {
    return folder.resolve("slow-syncs.so");
  }

  private void compileLibrary() throws IOException, InterruptedException {
    Path source = folder.resolve("slow-syncs.c");
    try (InputStream text = requireNonNull(getClass().getResourceAsStream("slow-syncs.c"))) {
      Files.copy(text, source);
    }
    Process compiler =
        new ProcessBuilder(
                "cc", "-O2", "-shared", "-fPIC", "-o", "" + library(), "" + source, "-ldl")
            .redirectErrorStream(true)
            .start();
    String said = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    if (compiler.waitFor() != 0) {
      throw new IOException("slow machines need Linux and a C compiler, which said: " + said);
    }
  }
}
