package dev.tallymark.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A file that says when nodes were last moved to another machine. The configuration has one, and so
 * has a node that has heard of a move. The times only have to rise, so one that is too high would
 * retire a sound node for good.
 *
 * @param checksum of the times and of their fleet's fingerprint. Formats before 8 had none
 */
public record MovedNodes(SortedMap<String, Long> movedAt, Optional<String> checksum) {
  public static final String FILE = "moves.json";

  public static MovedNodes of(SortedMap<String, Long> movedAt, String fleet) {
    var text = new StringBuilder(fleet);
    movedAt.forEach((node, time) -> text.append('\n').append(node).append(' ').append(time));
    return new MovedNodes(movedAt, Optional.of(Tokens.hash(text.toString())));
  }

  public static MovedNodes read(Path file, String fleet) throws IOException {
    if (Files.notExists(file)) {
      return of(new TreeMap<>(), fleet);
    }

    MovedNodes read = FleetDir.read(file, MovedNodes.class);
    if (read == null || read.movedAt == null || read.movedAt.containsValue(null)) {
      throw new BadConfig(file + " is damaged: it lacks the times of the moves");
    }
    if (read.checksum.isPresent() && !read.equals(of(read.movedAt, fleet))) {
      throw new BadConfig(file + " is damaged, or of another fleet: it fails its checksum");
    }
    return read;
  }

  public MovedNodes with(String node, long now, String fleet) {
    var next = new TreeMap<>(movedAt);
    next.put(node, Math.max(now, movedAt.getOrDefault(node, 0L) + 1));
    return of(next, fleet);
  }
}
