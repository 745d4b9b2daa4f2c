package dev.tallymark.cli.cluster;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** One node of a {@link Cluster}, known only by what {@code cluster.json} says of it. */
public record Node(JsonNode entry, String token, HttpClient http) {

  public String name() {
    return entry.get("name").stringValue();
  }

  public String url() {
    return entry.get("url").stringValue();
  }

  public Path data() {
    return Path.of(entry.get("data").stringValue());
  }

  /** The same node, called with another token, or with none if it is empty. */
  public Node as(String other) {
    return new Node(entry, other, http);
  }

  public HttpRequest.Builder request(String path) {
    var request = HttpRequest.newBuilder(URI.create(url() + path)).timeout(Duration.ofSeconds(60));
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  public Reply send(HttpRequest.Builder request) throws IOException, InterruptedException {
    return new Reply(http.send(request.build(), BodyHandlers.ofString()));
  }

  public Reply call(String method, String path, String body)
      throws IOException, InterruptedException {
    return send(request(path).method(method, BodyPublishers.ofString(body)));
  }

  public Reply get(String path) throws IOException, InterruptedException {
    return send(request(path));
  }

  /** Repeats a call whose outcome is unknown, as a client must. */
  public Reply insist(String method, String path, String body) throws Exception {
    return insist(request(path).method(method, BodyPublishers.ofString(body)));
  }

  public Reply insistIfMatch(String tag, String method, String path, String body) throws Exception {
    return insist(
        request(path).header("If-Match", tag).method(method, BodyPublishers.ofString(body)));
  }

  public Reply insistUnderKey(String key, String path, String body) throws Exception {
    return insist(request(path).header("Idempotency-Key", key).POST(BodyPublishers.ofString(body)));
  }

  public String etagOf(String path) throws Exception {
    return insist("GET", path, "").etag();
  }

  private Reply insist(HttpRequest.Builder request) throws Exception {
    var last = new ArrayList<Reply>();
    Shell.eventually(
        request.build() + " at " + name(),
        () -> {
          try {
            last.add(send(request));
            return last.getLast().status() != 503 && last.getLast().status() != 429;
          } catch (IOException _) {
            return false;
          }
        });
    return last.getLast();
  }

  public Subscriber subscribe(String program, Optional<String> cursor) throws Exception {
    var request = request("/v1/programs/" + program + "/answers");
    cursor.ifPresent(id -> request.header("Last-Event-ID", id));
    return new Subscriber(http.send(request.build(), BodyHandlers.ofLines()));
  }

  public Subscriber subscribe(String program) throws Exception {
    return subscribe(program, Optional.empty());
  }

  public void awaitServing() throws Exception {
    insist("GET", "/v1/health", "").is(200);
  }

  public long pid() throws IOException {
    return Long.parseLong(Files.readString(Path.of(entry.get("pid_file").stringValue())).strip());
  }

  /** Such as KILL, STOP or CONT. */
  public void signal(String name) throws Exception {
    Shell.succeed(Shell.run("sh", "-c", "kill -" + name + " " + pid()));
    if (name.equals("STOP")) {
      // On a busy machine, the other threads go on until one has been scheduled to take the signal.
      Shell.eventually(name() + " to stop", this::hasStopped);
    }
  }

  private boolean hasStopped() throws IOException, InterruptedException {
    return Shell.run("ps", "-L", "-o", "state=", "-p", pid())
        .output()
        .lines()
        .allMatch(state -> state.strip().matches("[TD]"));
  }

  public void kill() throws Exception {
    signal("KILL");
    Shell.eventually(name() + " to die", () -> !listens());
  }

  public boolean listens() {
    URI uri = URI.create(url());
    try (var _ = new Socket(uri.getHost(), uri.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Runs its {@code start}, and does not wait. */
  public Process start() throws IOException {
    return new ProcessBuilder(entry.get("start").valueStream().map(JsonNode::stringValue).toList())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
