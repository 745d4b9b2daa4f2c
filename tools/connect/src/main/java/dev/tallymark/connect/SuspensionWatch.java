package dev.tallymark.connect;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Shows that a program is suspended, which would otherwise look like a time without alerts. It has
 * a thread and calls of its own, since the events of a subscription wait behind a slow receiver.
 */
final class SuspensionWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SuspensionWatch.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final AnswerQuery ANY_PAGE =
      new AnswerQuery(Optional.empty(), List.of(), 1, Optional.empty());

  private final TallyClient tallies;
  private final String program;
  private final Sink sink;

  /** It is there, with the reason, while the last that the sink has been told is a suspension. */
  private final Path marker;

  private final Thread thread;

  SuspensionWatch(TallyClient tallies, String program, Sink sink, Path marker) {
    this.tallies = tallies;
    this.program = program;
    this.sink = sink;
    this.marker = marker;
    thread = Thread.ofVirtual().start(this::watch);
  }

  /** Logs the change, if there is one, and returns the reason that the page gives. */
  static Optional<String> log(String program, Optional<String> before, AnswerQuery.Page page) {
    Optional<String> reason = page.suspended();
    if (!reason.equals(before)) {
      reason.ifPresentOrElse(
          why ->
              LOG.warn(
                  "{} is suspended, and gives no answers until it is resumed: {}", program, why),
          () -> LOG.info("{} has been resumed", program));
    }
    return reason;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watch() {
    try {
      for (Optional<String> reason = Optional.empty(); ; ) {
        Thread.sleep(PERIOD);
        try {
          reason = log(program, reason, tallies.page(program, ANY_PAGE));
          tell(reason);
        } catch (IOException | JacksonException | Stop e) {
          LOG.warn("cannot show whether {} is suspended: {}", program, e.getMessage());
        }
      }
    } catch (InterruptedException _) {
      // The relay has ended.
    }
  }

  private void tell(Optional<String> reason) throws IOException, InterruptedException {
    if (reason.isPresent() != Files.exists(marker)) {
      sink.status(program, reason);
      if (reason.isPresent()) {
        Files.writeString(marker, reason.get() + "\n");
      } else {
        Files.delete(marker);
      }
    }
  }
}
