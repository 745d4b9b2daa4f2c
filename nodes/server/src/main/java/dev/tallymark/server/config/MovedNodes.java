package dev.tallymark.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A file that says when nodes were last moved to another machine. The configuration has one, and so
 * has a node that has heard of a move. The times only have to rise.
 */
public record MovedNodes(SortedMap<String, Long> movedAt) {
  public static final String FILE = "moves.json";

  public static MovedNodes read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return new MovedNodes(new TreeMap<>());
    }
    MovedNodes read = FleetDir.read(file, MovedNodes.class);
    if (read == null || read.movedAt == null || read.movedAt.containsValue(null)) {
      throw new BadConfig(file + " is damaged: it lacks the times of the moves");
    }
    return read;
  }

  public MovedNodes with(String node, long now) {
    var next = new TreeMap<>(movedAt);
    next.put(node, Math.max(now, movedAt.getOrDefault(node, 0L) + 1));
    return new MovedNodes(next);
  }
}
