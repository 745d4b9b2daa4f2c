package dev.tallymark.bench.run;

import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.parsetools.RecordParser;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One program's subscription. If it is cut, it resumes at the next of its nodes. */
public final class Listener {
  /** Is told what comes, on the listener's thread. */
  public interface Ear {
    void answer(Heard answer);

    void progress(long through);

    void suspended(String reason);
  }

  private static final long RETRY_MILLIS = 100;

  private final Http http;
  private final List<Cluster.Node> nodes;
  private final String program;
  private final Ear ear;
  private String link = "";
  private String cursor = "";
  private String event = "";
  private String id = "";
  private String data = "";
  private int connection;
  private boolean hasHeard;
  private volatile boolean stopped;

  Listener(Http http, List<Cluster.Node> nodes, String program, Ear ear) {
    this.http = http;
    this.nodes = nodes;
    this.program = program;
    this.ear = ear;
    http.run(this::connect);
  }

  void stop() {
    stopped = true;
  }

  private void connect() {
    Cluster.Node node = nodes.get(connection++ % nodes.size());
    link = node.name() + "#" + connection;
    event = "";
    http.open(HttpMethod.GET, node.url() + "/v1/programs/" + program + "/answers")
        .compose(
            request -> {
              hasHeard = true;
              giveUpIfSilent(request, connection);
              return (cursor.isEmpty() ? request : request.putHeader("Last-Event-ID", cursor))
                  .send();
            })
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

  /** A node that is well says something every five seconds. A lost machine closes nothing. */
  private void giveUpIfSilent(HttpClientRequest request, int watched) {
    if (watched == connection && !stopped) {
      if (hasHeard) {
        hasHeard = false;
        http.after(Http.SILENCE_MILLIS, () -> giveUpIfSilent(request, watched));
      } else {
        request.reset();
      }
    }
  }

  private void read(String line) {
    hasHeard = true;
    if (line.startsWith("event: ")) {
      event = line.substring("event: ".length());
    } else if (line.startsWith("id: ")) {
      id = line.substring("id: ".length());
    } else if (line.startsWith("data: ")) {
      data = line.substring("data: ".length());
    } else if (line.isEmpty() && !event.isEmpty() && !stopped) {
      JsonNode json = JsonMapper.shared().readTree(data);
      switch (event) {
        case "answer" -> ear.answer(Heard.of(Timetable.now(), link, json));
        case "progress" -> ear.progress(json.get("through").asLong());
        case "suspended" -> ear.suspended(json.get("reason").asString());
        default -> {}
      }
      cursor = id;
      event = "";
    }
  }
}
