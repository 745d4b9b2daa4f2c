package dev.tallymark.connect;

import dev.tallymark.client.Event;
import dev.tallymark.client.Refused;
import dev.tallymark.client.Subscription;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes a program's answers to a sink. Its saved cursor is never ahead of what the sink has. */
final class Relay {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);
  private static final long SAVE_MILLIS = 250;

  /** Begins a line of the cursor's file, until progress has passed the time that follows it. */
  private static final String GONE_AT_FIRST = "expired-at-first ";

  /** About 100 MiB. Past this, a node that is far behind the other would bring repeats. */
  private static final int REMEMBERED = 1_000_000;

  @Option(
      names = "--program",
      required = true,
      paramLabel = "NAME",
      description = "Whose answers to send.")
  private String program;

  @Option(
      names = "--cursor",
      required = true,
      paramLabel = "FILE",
      description =
          "Keeps this sink's place. If the file is not there, all answers so far are sent.")
  private Path file;

  @Mixin private FleetOptions fleet;

  /** Answers up to this time had expired before the sink first began, so it never owed them. */
  private volatile long goneAtFirst = Long.MIN_VALUE;

  /** Whether it has had any event, in this run or an earlier one. */
  private volatile boolean underWay;

  /** What the cursor's file holds. */
  private volatile String saved = "";

  /** Returns only if the program can have no more answers. */
  void run(Sink sink) throws IOException, InterruptedException {
    saved = Files.exists(file) ? Files.readString(file).strip() : "";
    Optional<String> first = read(saved);
    underWay = !saved.isEmpty();
    var earlier =
        new EarlierExpiry(
            underWay ? List.of() : fleet.talliesInTurn(),
            program,
            () -> !saved.isEmpty(),
            this::begin);
    var options = new Subscription.Options(2, first, REMEMBERED);
    try (Subscription answers =
        fleet.tallies().subscribe(program, options, event -> take(event, sink, earlier))) {
      for (boolean over = false; !over; ) {
        Thread.sleep(SAVE_MILLIS);
        Optional<IOException> failure = answers.failure();
        long through = answers.through();
        over = through == Long.MAX_VALUE;
        Optional<String> cursor = answers.cursor();
        if (underWay) {
          // A restart must not take what was gone at first for a loss, nor a loss for that.
          long gone = Math.max(earlier.through(), goneAtFirst);
          sink.flush();
          String note = through < gone || cursor.isEmpty() ? "\n" + GONE_AT_FIRST + gone : "";
          save((cursor.orElse("") + note).strip());
        }
        if (failure.orElse(null) instanceof Refused refused
            && (refused.status() == 400 || refused.status() == 410)) {
          throw new Stop(
              "The fleet refused with %s To send all answers that it has, delete %s."
                  .formatted(refused.getMessage(), file));
        }
        if (failure.isPresent()) {
          throw failure.get();
        }
      }
    }
    LOG.info("every depot has closed for ever, and all answers of {} are delivered", program);
  }

  /** Returns the cursor, which a sink whose first answer was never taken does not have. */
  private Optional<String> read(String saved) {
    Optional<String> cursor = Optional.empty();
    for (String line : saved.lines().toList()) {
      if (line.startsWith(GONE_AT_FIRST)) {
        goneAtFirst = Long.parseLong(line.substring(GONE_AT_FIRST.length()));
      } else {
        cursor = Optional.of(line);
      }
    }
    return cursor;
  }

  private void take(Event event, Sink sink, EarlierExpiry earlier) {
    try {
      // An event that comes long after a node's reply does not speak of the sink's beginning.
      underWay |= !saved.isEmpty() && earlier.isOver();
      if (!underWay) {
        begin(event instanceof Event.Expired(long through) ? through : Long.MIN_VALUE);
      }
      if (event instanceof Event.Answer answer) {
        underWay = true;
        sink.send(program, answer);
      } else if (event instanceof Event.Expired(long through)) {
        if (underWay && through > Math.max(goneAtFirst, earlier.through())) {
          throw new Stop(
              "The answers of %s up to %s have expired, and this sink may not have had them all. To go on without them, delete %s."
                  .formatted(program, Instant.ofEpochMilli(through), file));
        }
        LOG.warn(
            "the answers of {} up to {} had expired before this sink began",
            program,
            Instant.ofEpochMilli(through));
      }
      underWay = true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Stop("Interrupted before an answer was delivered.");
    }
  }

  /**
   * Notes how far some node had let answers expire at first. The file is there from the first such
   * news, and before any answer is sent, so that a sink which is killed is not new again.
   */
  private synchronized void begin(long gone) {
    goneAtFirst = Math.max(goneAtFirst, gone);
    if (saved.isEmpty() || saved.startsWith(GONE_AT_FIRST)) {
      try {
        save(GONE_AT_FIRST + goneAtFirst);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private synchronized void save(String cursor) throws IOException {
    if (cursor.equals(saved)) {
      return;
    }
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.writeString(
        draft,
        cursor + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    if (saved.isEmpty()) {
      // An old cursor is safe after a power cut, but a missing one is not.
      try (var directory = FileChannel.open(file.toAbsolutePath().resolveSibling("."))) {
        directory.force(true);
      }
    }
    saved = cursor;
  }
}
