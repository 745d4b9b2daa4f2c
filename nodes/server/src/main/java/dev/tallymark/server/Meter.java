package dev.tallymark.server;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.server.host.MappedScratch;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What a node has sent and what it costs: {@code GET /v1/stats}. */
final class Meter {
  private static final Path MEMORY = Path.of("/proc/self/smaps_rollup");

  private final Vertx vertx;
  private final boolean atDepot;
  private final Path data;
  private final LongSupplier seals;
  private final long started = System.currentTimeMillis();
  private long messages;
  private long bytes;
  private long bytesOffSite;

  Meter(Vertx vertx, boolean atDepot, Path data, LongSupplier seals) {
    this.seals = seals;
    this.data = data;
    this.vertx = vertx;
    this.atDepot = atDepot;
  }

  synchronized void sent(Envelope envelope, int frameBytes) {
    messages++;
    bytes += frameBytes;
    bytesOffSite += atDepot && envelope.topic() != Topic.PAIR ? frameBytes : 0;
  }

  synchronized Future<JsonNode> read() {
    ObjectNode json =
        Json.object()
            .put("started", started)
            .put("messages", messages)
            .put("bytes", bytes)
            .put("seals", seals.getAsLong())
            .put("bytes_off_site", bytesOffSite);
    // On a worker, because the kernel walks every page to find the PSS.
    return vertx.executeBlocking(
        () ->
            json.put(
                    "cpu_ms",
                    ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toMillis())
                .put("disk_bytes", bytesUnder(data.toFile()) + MappedScratch.bytesOfProcess())
                .put("scratch_bytes", MappedScratch.bytesOfProcess())
                .put("disk_free_bytes", data.toFile().getUsableSpace())
                .put("heap_max_bytes", Runtime.getRuntime().maxMemory())
                .put("pss_bytes", proportionalBytes())
                .put(
                    "heap_used_bytes",
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()));
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long bytesUnder(File file) {
    File[] inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(Meter::bytesUnder).sum();
  }

  /** Memory, with each shared page divided among those who share it. 0 where nothing tells. */
  private static long proportionalBytes() {
    try {
      return Files.readAllLines(MEMORY).stream()
          .filter(line -> line.startsWith("Pss:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
