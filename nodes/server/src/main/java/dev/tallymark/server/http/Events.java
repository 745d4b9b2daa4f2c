package dev.tallymark.server.http;

import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.core.JsonGenerator;

/** Answers and progress, as server-sent events. */
final class Events {
  private static final int BYTES_AN_EVENT = 256;

  /** An answer is true only of the facts between these, so whoever keeps it must keep them too. */
  record Scope(long since, OptionalLong asOf) {}

  private Events() {}

  /** About what an event takes on the heap while it is written: its bytes, and their text. */
  static long heapBytes(Tally.Event event) {
    long bytes = BYTES_AN_EVENT + event.cursor().length();
    return event instanceof Tally.Answer answer
        ? bytes
            + 3L * answer.values().length
            + answer.seal().orElse("").length()
            + answer.need().nameBytes()
        : bytes;
  }

  /** About the most that its text may have. A control character takes six there. */
  static long textBytes(Tally.Event event) {
    return 2 * heapBytes(event)
        + (event instanceof Tally.Answer answer ? JsonText.nameBytes(answer.relation()) : 0);
  }

  static void write(JsonText text, Schema schema, long since, List<? extends Tally.Event> events) {
    for (Tally.Event event : events) {
      text.raw("event: ").raw(nameOf(event)).raw("\n");
      if (!event.cursor().isEmpty()) {
        text.raw("id: ").raw(event.cursor()).raw("\n");
      }
      JsonGenerator json = text.raw("data: ").json().writeStartObject();
      switch (event) {
        case Tally.Answer answer ->
            answer(text, schema, new Scope(since, OptionalLong.empty()), answer);
        case Tally.Progress progress ->
            writtenOff(
                json.writeNumberProperty("through", progress.through()), progress.writtenOff());
        case Tally.Expired expired -> json.writeNumberProperty("through", expired.through());
        case Tally.Status status ->
            status.suspended().ifPresent(reason -> json.writeStringProperty("reason", reason));
      }
      json.writeEndObject();
      text.raw("\n\n");
    }
  }

  /** Answers alone, each as one line of JSON. */
  static void lines(JsonText text, Schema schema, Scope scope, List<Tally.Answer> answers) {
    for (Tally.Answer answer : answers) {
      text.json().writeStartObject();
      answer(text, schema, scope, answer);
      text.json().writeEndObject();
      text.raw("\n");
    }
  }

  static void object(JsonText text, Schema schema, long since, Tally.Answer answer) {
    text.json().writeStartObject();
    answer(text, schema, new Scope(since, OptionalLong.empty()), answer);
    text.json().writeEndObject();
  }

  private static String nameOf(Tally.Event event) {
    return switch (event) {
      case Tally.Answer _ -> "answer";
      case Tally.Progress _ -> "progress";
      case Tally.Expired _ -> "expired";
      case Tally.Status status -> status.suspended().isPresent() ? "suspended" : "resumed";
    };
  }

  private static void answer(JsonText text, Schema schema, Scope scope, Tally.Answer answer) {
    JsonGenerator json = text.json();
    json.writeStringProperty("relation", answer.relation().name()).writeName("row");
    text.row(answer.relation(), answer.values());
    json.writeNumberProperty("version", answer.version());
    if (answer.catchUp()) {
      json.writeBooleanProperty("catch_up", true);
    }
    json.writeBooleanProperty("final", true).writeObjectPropertyStart("seal").writeName("id");
    List<Need.Part> closes = answer.need().closes();
    answer
        .seal()
        .filter(_ -> !closes.isEmpty())
        .ifPresentOrElse(json::writeString, json::writeNull);
    json.writeArrayPropertyStart("needs");
    closes.forEach(part -> need(json, schema, part));
    json.writeEndArray();
    writtenOff(json, answer.need().writtenOff());
    if (scope.since > 0) {
      json.writeNumberProperty("since", scope.since);
    }
    scope.asOf.ifPresent(time -> json.writeNumberProperty("as_of", time));
    json.writeEndObject();
  }

  private static void writtenOff(JsonGenerator json, List<String> depots) {
    if (!depots.isEmpty()) {
      json.writeName("written_off").writeArray(depots.toArray(String[]::new), 0, depots.size());
    }
  }

  static void need(JsonGenerator json, Schema schema, Need.Part part) {
    json.writeStartObject()
        .writeStringProperty("stream", schema.streams().get(part.stream()).name())
        .writeNumberProperty("through", part.through())
        .writeName("depots");
    switch (part.depots()) {
      case Depots.All _, Depots.AllBut _ -> json.writeString("all");
      case Depots.Named(var names) ->
          json.writeArray(names.toArray(String[]::new), 0, names.size());
    }
    json.writeEndObject();
  }
}
