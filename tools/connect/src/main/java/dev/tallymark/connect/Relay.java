package dev.tallymark.connect;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.Event;
import dev.tallymark.client.Refused;
import dev.tallymark.client.Subscription;
import dev.tallymark.client.TallyClient;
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

/** Takes a program's answers to a sink. Its saved cursor is never ahead of what the sink has. */
final class Relay {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);
  private static final long SAVE_MILLIS = 250;

  /** Begins a line of the cursor's file, until progress has passed the time that follows it. */
  private static final String GONE_AT_FIRST = "expired-at-first ";

  private final List<TallyClient> tallies;
  private final String program;
  private final AnswerQuery wanted;
  private final Path file;

  /** Answers up to this time had expired before the sink first began, so it never owed them. */
  private volatile long goneAtFirst = Long.MIN_VALUE;

  /** Whether it has had any event, in this run or an earlier one. */
  private volatile boolean underWay;

  /** What the cursor's file holds. */
  private volatile String saved = "";

  /** Only the relation and the conditions of {@code wanted} matter. */
  Relay(List<TallyClient> tallies, String program, AnswerQuery wanted, Path file) {
    this.tallies = tallies;
    this.program = program;
    this.wanted = wanted;
    this.file = file;
  }

  /**
   * Returns only if the program can have no more answers.
   *
   * @param remembered how many of the latest answers it knows again
   */
  void run(Sink sink, int remembered) throws IOException, InterruptedException {
    saved = Files.exists(file) ? Files.readString(file).strip() : "";
    Optional<String> first = read(saved);
    underWay = !saved.isEmpty();
    var earlier =
        new EarlierExpiry(
            underWay ? List.of() : tallies, program, () -> !saved.isEmpty(), this::begin);
    var options = new Subscription.Options(2, first, remembered);
    TallyClient fleet = tallies.getFirst();
    Path marker = file.resolveSibling(file.getFileName() + ".suspended");
    try (Subscription answers =
            fleet.subscribe(
                program,
                wanted.relation(),
                wanted.where(),
                options,
                event -> take(event, sink, earlier));
        var _ = new SuspensionWatch(fleet, program, sink, marker)) {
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
          requireGoodFilter();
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

  /** Nobody should be told to delete a good cursor because of a mistyped column. */
  private void requireGoodFilter() throws IOException, InterruptedException {
    try {
      if (wanted.relation().isPresent() || !wanted.where().isEmpty()) {
        var _ = tallies.getFirst().page(program, wanted);
      }
    } catch (Refused refused) {
      throw new Stop(
          "--relation or --where does not fit %s. The fleet refused with %s"
              .formatted(program, refused.getMessage()));
    }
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
