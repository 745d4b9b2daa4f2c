package dev.tallymark.bench.run;

import io.vertx.core.http.HttpMethod;
import io.vertx.core.parsetools.RecordParser;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * One program's subscription at one node. It resumes if it is cut, and notes when each answer came.
 */
final class Listener {
  private static final long RETRY_MILLIS = 100;

  private final Http http;
  private final Cluster.Node node;
  private final String program;
  private final Ledger ledger;
  private String cursor = "";
  private String event = "";
  private String id = "";
  private String data = "";
  private int connection;
  private volatile long progress = Long.MIN_VALUE;
  private volatile boolean stopped;

  Listener(Http http, Cluster.Node node, String program, Ledger ledger) {
    this.http = http;
    this.node = node;
    this.program = program;
    this.ledger = ledger;
    http.run(this::connect);
  }

  long progress() {
    return progress;
  }

  void stop() {
    stopped = true;
  }

  private void connect() {
    connection++;
    event = "";
    http.open(HttpMethod.GET, node.url() + "/v1/programs/" + program + "/answers")
        .compose(
            request ->
                (cursor.isEmpty() ? request : request.putHeader("Last-Event-ID", cursor)).send())
        .compose(
            response ->
                response
                    .handler(RecordParser.newDelimited("\n", line -> read(line.toString())))
                    .end())
        .onComplete(
            _ -> {
              if (!stopped) {
                http.after(RETRY_MILLIS, this::connect);
              }
            });
  }

  private void read(String line) {
    if (line.startsWith("event: ")) {
      event = line.substring("event: ".length());
    } else if (line.startsWith("id: ")) {
      id = line.substring("id: ".length());
    } else if (line.startsWith("data: ")) {
      data = line.substring("data: ".length());
    } else if (line.isEmpty() && !event.isEmpty() && !stopped) {
      JsonNode json = JsonMapper.shared().readTree(data);
      switch (event) {
        case "answer" -> note(json);
        case "progress" -> progress = json.get("through").asLong();
        default -> {}
      }
      cursor = id;
      event = "";
    }
  }

  private void note(JsonNode answer) {
    var line =
        new StringBuilder()
            .append(Timetable.now())
            .append('\t')
            .append(node.name())
            .append('#')
            .append(connection)
            .append('\t');
    JsonNode needs = answer.get("seal").get("needs");
    needs
        .valueStream()
        .mapToLong(need -> need.get("through").asLong())
        .max()
        .ifPresent(line::append);
    line.append('\t')
        .append(
            needs
                .valueStream()
                .map(need -> need.get("depots"))
                .flatMap(depots -> depots.isArray() ? depots.valueStream() : Stream.of(depots))
                .map(JsonNode::asString)
                .distinct()
                .collect(Collectors.joining(",")));
    line.append('\t')
        .append(
            answer
                .get("row")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(" ")));
    ledger.add(Ledger.answersOf(program), line.append('\n'));
  }
}
