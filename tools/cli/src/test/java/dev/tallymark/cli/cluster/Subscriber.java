package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Collects a program's server-sent events in the background. */
public final class Subscriber implements AutoCloseable {
  public record Event(String type, String id, JsonNode data) {}

  private final List<Event> events = Collections.synchronizedList(new ArrayList<>());
  private final Stream<String> lines;
  private final Thread reader;

  Subscriber(HttpResponse<Stream<String>> response) {
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("Content-Type").orElseThrow())
        .startsWith("text/event-stream");
    lines = response.body();
    reader = Thread.ofPlatform().daemon().start(this::read);
  }

  private void read() {
    var fields = new HashMap<String, String>();
    try {
      lines.forEach(
          line -> {
            String[] parts = line.split(": ", 2);
            if (parts.length == 2) {
              fields.put(parts[0], parts[1]);
            } else if (fields.containsKey("data")) {
              JsonNode data = Json.MAPPER.readTree(fields.get("data"));
              events.add(
                  new Event(fields.getOrDefault("event", ""), fields.getOrDefault("id", ""), data));
              fields.clear();
            }
          });
    } catch (UncheckedIOException _) {
      // The node has gone, which ends the events.
    }
  }

  public List<Event> events() {
    return List.copyOf(events);
  }

  public List<JsonNode> answers() {
    return events().stream()
        .filter(event -> event.type().equals("answer"))
        .map(Event::data)
        .toList();
  }

  /** One column of the answers so far. */
  public List<String> column(String name) {
    return answers().stream().map(answer -> answer.get("row").get(name).asString()).toList();
  }

  /** Waits for progress through at least this time. */
  public Subscriber through(long time) throws Exception {
    Shell.eventually(
        "progress through " + time,
        () ->
            events().stream()
                .anyMatch(
                    event ->
                        event.type().equals("progress")
                            && event.data().get("through").longValue() >= time));
    return this;
  }

  public boolean ended() {
    return !reader.isAlive();
  }

  @Override
  public void close() {
    reader.interrupt();
    lines.close();
  }
}
