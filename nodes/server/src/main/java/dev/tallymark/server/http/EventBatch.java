package dev.tallymark.server.http;

import dev.tallymark.language.core.Schema;
import dev.tallymark.tally.Tally;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The events of one poll. Those that other subscribers get too are weighed and encoded once. */
final class EventBatch {
  /** Some events, whose text is made when it is first wanted. */
  private static final class Part {
    final List<? extends Tally.Event> events;
    long heapBytes;
    long textBytes;
    @Nullable Buffer text;

    /** Stands for the text, and keeps nothing alive. */
    final Object name = new Object();

    Part(List<? extends Tally.Event> events) {
      this.events = events;
      for (Tally.Event event : events) {
        heapBytes += Events.heapBytes(event);
        textBytes += Events.textBytes(event);
      }
    }
  }

  private final Part first;
  private final Part rest;
  private final Schema schema;
  private final long since;

  /** {@code shared} are the first of the events. */
  EventBatch(
      List<Tally.Event> events, Optional<Tally.SharedAnswers> shared, Schema schema, long since) {
    this.schema = schema;
    this.since = since;
    // A schema only grows, so a stream has one name in all of them.
    first =
        shared
            .map(it -> it.form(since, Part.class, Part::new))
            .orElseGet(() -> new Part(List.of()));
    rest = new Part(events.subList(first.events.size(), events.size()));
  }

  long heapBytes() {
    return first.heapBytes + rest.heapBytes;
  }

  /** About the most that its text may have. */
  long textBytes() {
    return first.textBytes + rest.textBytes;
  }

  /** Does the work of {@link #send} ahead. */
  void prepare() {
    var _ = textOf(first);
    var _ = textOf(rest);
  }

  void send(SocketTexts texts, Exchange exchange) {
    if (SocketTexts.isLong(textOf(first))) {
      texts.write(first.name, textOf(first), exchange);
      if (!rest.events.isEmpty()) {
        exchange.writeLines(textOf(rest));
      }
    } else if (first.events.isEmpty() || rest.events.isEmpty()) {
      exchange.writeLines(textOf(first.events.isEmpty() ? rest : first));
    } else {
      exchange.writeLines(
          Buffer.buffer(textOf(first).length() + textOf(rest).length())
              .appendBuffer(textOf(first))
              .appendBuffer(textOf(rest)));
    }
  }

  /** On any thread, in place of {@link #send}. */
  void write(JsonText text) {
    Events.write(text, schema, since, first.events);
    Events.write(text, schema, since, rest.events);
  }

  private Buffer textOf(Part part) {
    if (part.text == null) {
      part.text =
          part.events.isEmpty()
              ? Buffer.buffer()
              : JsonText.bytesOf(text -> Events.write(text, schema, since, part.events));
    }
    return part.text;
  }
}
