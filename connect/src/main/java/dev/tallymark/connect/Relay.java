package dev.tallymark.connect;

import dev.tallymark.client.Event;
import dev.tallymark.client.Refused;
import dev.tallymark.client.Subscription;
import java.io.IOException;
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

  private volatile boolean hasLostAnswers;

  /** Returns only if the program can have no more answers. */
  void run(Sink sink) throws IOException, InterruptedException {
    Optional<String> saved =
        Files.exists(file)
            ? Optional.of(Files.readString(file).strip()).filter(text -> !text.isEmpty())
            : Optional.empty();
    underWay = saved.isPresent();
    var earlier = new EarlierExpiry(underWay ? List.of() : fleet.talliesInTurn(), program);
    var options = new Subscription.Options(2, saved, REMEMBERED);
    try (Subscription answers =
        fleet.tallies().subscribe(program, options, event -> take(event, sink, earlier))) {
      for (boolean over = false; !over; ) {
        Thread.sleep(SAVE_MILLIS);
        Optional<IOException> failure = answers.failure();
        over = answers.through() == Long.MAX_VALUE;
        // A restart must not take what was gone at first for a loss, nor a loss for that.
        boolean worthSaving = answers.through() >= goneAtFirst || hasLostAnswers;
        Optional<String> cursor = answers.cursor();
        sink.flush();
        if (worthSaving && !cursor.equals(saved)) {
          save(cursor.orElseThrow());
          saved = cursor;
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

  private void take(Event event, Sink sink, EarlierExpiry earlier) {
    try {
      if (event instanceof Event.Answer answer) {
        sink.send(program, answer);
      } else if (event instanceof Event.Expired(long through)) {
        if (underWay && through > Math.max(goneAtFirst, earlier.through())) {
          hasLostAnswers = true;
          throw new Stop(
              "The answers of %s up to %s have expired, and this sink may not have had them all. To go on without them, delete %s."
                  .formatted(program, Instant.ofEpochMilli(through), file));
        }
        goneAtFirst = Math.max(goneAtFirst, through);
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

  private void save(String cursor) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.writeString(
        draft,
        cursor + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
