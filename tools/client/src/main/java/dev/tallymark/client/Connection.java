package dev.tallymark.client;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A program's server-sent events, just as one node sends them. Most callers want a {@link
 * Subscription}.
 */
public final class Connection implements AutoCloseable {
  private final Lines lines;
  private Optional<String> cursor;

  Connection(Lines lines, Optional<String> cursor) {
    this.lines = lines;
    this.cursor = cursor;
  }

  /** Waits for the next event. Throws once the connection has ended, broken or fallen silent. */
  public Event next() throws IOException, InterruptedException {
    while (true) {
      Optional<Event> event = nextOrKeepAlive();
      if (event.isPresent()) {
        return event.get();
      }
    }
  }

  /** Which of the programs that have had this name it is. Nodes of earlier builds do not say. */
  OptionalLong origin() {
    return lines.headers().firstValueAsLong("Tallymark-Origin");
  }

  /** Empty if the node has only shown that it is alive. */
  Optional<Event> nextOrKeepAlive() throws IOException, InterruptedException {
    var fields = new HashMap<String, String>();
    for (String line = lines.next(); line != null; line = lines.next()) {
      int colon = line.indexOf(':');
      if (colon > 0) {
        fields.put(line.substring(0, colon), line.substring(colon + 1).stripLeading());
      } else if (line.isEmpty()) {
        // Only a whole event may move the cursor, or a resumed connection would skip it.
        Optional<Event> event = parse(fields);
        cursor = Optional.ofNullable(fields.get("id")).or(this::cursor);
        return event;
      }
    }
    throw new IOException("the node ended the subscription");
  }

  /** Where to resume, at any tally node, so that nothing after the last event is lost. */
  public Optional<String> cursor() {
    return cursor;
  }

  @Override
  public void close() {
    lines.close();
  }

  private static Optional<Event> parse(Map<String, String> fields) {
    JsonNode data = JsonMapper.shared().readTree(fields.getOrDefault("data", ""));
    return switch (fields.getOrDefault("event", "")) {
      case "progress" ->
          Optional.of(
              new Event.Progress(
                  data.required("through").longValue(),
                  data.path("written_off").valueStream().map(JsonNode::asString).toList()));
      case "expired" -> Optional.of(new Event.Expired(data.required("through").longValue()));
      case "answer" -> Optional.of(answer(data));
      default -> Optional.empty();
    };
  }

  static Event.Answer answer(JsonNode data) {
    return new Event.Answer(
        data.required("relation").stringValue(),
        data.required("row"),
        data.path("final").asBoolean(false),
        data.at("/seal/id").stringValueOpt(),
        data.at("/seal/needs").valueStream().map(Connection::need).toList(),
        data.at("/seal/since").longValueOpt(),
        data.at("/seal/written_off").valueStream().map(JsonNode::asString).toList(),
        data.path("version").asInt(1),
        data.path("catch_up").asBoolean(false),
        data.at("/seal/as_of").longValueOpt());
  }

  private static Event.Need need(JsonNode json) {
    return new Event.Need(
        json.required("stream").stringValue(),
        json.required("through").longValue(),
        Optional.of(json.required("depots"))
            .filter(JsonNode::isArray)
            .map(names -> names.valueStream().map(JsonNode::stringValue).toList()));
  }
}
