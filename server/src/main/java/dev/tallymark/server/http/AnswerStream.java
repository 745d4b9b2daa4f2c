package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.language.core.Schema;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's server-sent events. It polls only while the socket takes what it is given, so a
 * slow subscriber costs one batch of memory and nobody else's time.
 */
final class AnswerStream {

  /** A stream that spoke just after one look is silent for two periods, and 15 s is promised. */
  private static final int KEEP_ALIVE_MILLIS = 5_000;

  /** A batch that may make more text than this is written in pieces, on another thread. */
  private static final long MAX_BYTES_AT_ONCE = 2 << 20;

  private final Session<Tally> session;
  private final Exchange exchange;
  private final Supplier<Schema> schema;
  private Tally.@Nullable Subscription subscription;
  private AnswerFilter filter = AnswerFilter.ALL;
  private long since;
  private boolean scheduled;
  private boolean spoke;
  private boolean writingPieces;

  AnswerStream(Session<Tally> session, Supplier<Schema> schema) {
    this.session = session;
    this.schema = schema;
    exchange = session.exchange();
  }

  void start(Deployment program, Optional<String> cursor) {
    since = program.startPoint().since().orElse(0);
    if (AnswerFilter.isAskedFor(exchange)) {
      filter = AnswerFilter.of(exchange, session.ask(it -> it.role().outputs(program)));
    }
    subscription =
        session
            .ask(machines -> subscribe(machines.role(), program, cursor, this::wake))
            .orElseThrow(
                () ->
                    new Problem(
                        400,
                        "Last-Event-ID is not an id that this program sent. Leave it out to start from the first answer."));
    session.whenFinished(subscription::cancel);
    exchange.response().putHeader("X-Accel-Buffering", "no").drainHandler(_ -> wake());
    exchange.beginStream("text/event-stream; charset=utf-8");
    exchange.every(KEEP_ALIVE_MILLIS, this::keepAlive);
    pump();
  }

  /** Empty if no node made the cursor. */
  static Optional<Tally.Subscription> subscribe(
      Tally tally, Deployment program, Optional<String> cursor, Runnable wake) {
    try {
      return Optional.of(tally.subscribe(program, cursor, wake));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private void wake() {
    if (!scheduled) {
      scheduled = true;
      // The tally has chosen this moment, and lets the sockets be read between its wakes.
      exchange.later(this::pump);
    }
  }

  private void pump() {
    scheduled = false;
    if (writingPieces) {
      return;
    }
    exchange.requireValidToken();
    Tally.Subscription source = requireNonNull(subscription);
    if (session.ask(_ -> source.ended())) {
      exchange.end();
      return;
    }
    if (exchange.response().writeQueueFull()) {
      return;
    }
    List<Tally.Event> events =
        session.ask(_ -> source.poll(Tally.Subscription.EVENTS_A_POLL)).stream()
            .filter(filter::passes)
            .toList();
    if (!events.isEmpty()) {
      spoke = true;
      write(schema.get(), events);
    }
  }

  private void write(Schema known, List<Tally.Event> events) {
    if (events.stream().mapToLong(Events::textBytes).sum() <= MAX_BYTES_AT_ONCE) {
      var text = new JsonText();
      Events.write(text, known, since, events);
      exchange.response().write(text.finish());
      return;
    }
    // With no room the stream is broken off, and its client resumes.
    exchange.holdForReply(events.stream().mapToLong(Events::heapBytes).sum());
    writingPieces = true;
    LongText.append(
        exchange,
        text -> Events.write(text, known, since, events),
        () -> {
          writingPieces = false;
          exchange.holdForReply(0);
          exchange.response().drainHandler(_ -> wake());
          wake();
        });
  }

  private void keepAlive() {
    if (!spoke && !writingPieces && !exchange.response().writeQueueFull()) {
      exchange.response().write(": keep-alive\n\n");
    }
    spoke = false;
  }
}
