package dev.tallymark.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The verdicts of a node's watchdog, in one file each. They are beside the store and not in it,
 * because the thread that writes to the store may be the one that is stuck. A verdict that is lost
 * costs one more restart, so a failing disk is only logged.
 */
final class VerdictFiles {
  private static final Logger LOG = LoggerFactory.getLogger(VerdictFiles.class);
  private static final Duration STRIKE_LIFE = Duration.ofHours(1);

  /**
   * A trial may end the node, so the second comes after this time, and each waits twice as long.
   */
  private static final Duration FIRST_TRIAL_PAUSE = Duration.ofMinutes(10);

  private static final int MOST_DOUBLINGS = 10;

  private final Path directory;
  private final Map<Long, String> reasons = new ConcurrentHashMap<>();

  VerdictFiles(Path directory) {
    this.directory = directory;
    if (!Files.isDirectory(directory)) {
      return;
    }
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = String.valueOf(file.getFileName());
        if (name.matches("[0-9a-f]{1,16}")) {
          reasons.put(Long.parseUnsignedLong(name, 16), Files.readString(file));
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", directory, e.toString());
    }
  }

  Optional<String> get(long subject) {
    return reasons.isEmpty() ? Optional.empty() : Optional.ofNullable(reasons.get(subject));
  }

  /** The first reason stays. A second caller waits until that is on the disk. */
  synchronized void put(long subject, String reason) {
    if (reasons.putIfAbsent(subject, reason) == null) {
      write(Long.toHexString(subject), reason);
      LOG.error("{} must not run on this node: {}", Long.toHexString(subject), reason);
    }
  }

  /** The trials are counted on the disk, since each may end the node. */
  void liftIfDue(long subject, Instant now) {
    if (get(subject).isEmpty()) {
      return;
    }
    String name = Long.toHexString(subject);
    Path trials = directory.resolve(name + ".trials");
    try {
      List<String> earlier = Files.exists(trials) ? Files.readAllLines(trials) : List.of();
      if (!earlier.isEmpty() && now.isBefore(nextTrial(earlier))) {
        return;
      }
      String all =
          Stream.concat(earlier.stream(), Stream.of(now.toString())).collect(joining("\n"));
      FleetDir.write(trials, all.getBytes(UTF_8));
      Files.deleteIfExists(directory.resolve(name));
      reasons.remove(subject);
      LOG.warn("{} may run on this node again, since another node has gone on with it", name);
    } catch (IOException | DateTimeParseException e) {
      LOG.warn("cannot lift the verdict on {}: {}", name, e.toString());
    }
  }

  private static Instant nextTrial(List<String> earlier) {
    long multiple = 1L << Math.min(earlier.size() - 1, MOST_DOUBLINGS);
    return Instant.parse(earlier.getLast()).plus(FIRST_TRIAL_PAUSE.multipliedBy(multiple));
  }

  /** Notes a failure, and says whether the subject had another shortly before. */
  boolean strike(long subject) {
    String name = Long.toHexString(subject) + ".strike";
    long lastMillis = directory.resolve(name).toFile().lastModified();
    write(name, "");
    return Instant.ofEpochMilli(lastMillis).plus(STRIKE_LIFE).isAfter(Instant.now());
  }

  private void write(String name, String text) {
    try {
      FleetDir.write(directory.resolve(name), text.getBytes(UTF_8));
    } catch (IOException e) {
      LOG.warn("cannot write to {}: {}", directory, e.toString());
    }
  }
}
