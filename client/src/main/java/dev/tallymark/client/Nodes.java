package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Nodes of which any can take a call. Every call of the interface is safe to repeat, so one whose
 * outcome is unknown goes to the next node, until one gives a definite reply.
 */
final class Nodes {
  private static final long FIRST_PAUSE_MILLIS = 25;
  private static final long LONGEST_PAUSE_MILLIS = 1_000;

  /**
   * One try at one node. Any {@code IOException} but {@link Refused} leaves the outcome unknown.
   */
  @FunctionalInterface
  interface Attempt<T> {
    T at(URI node) throws IOException, InterruptedException;
  }

  private final List<URI> urls;
  private final String token;
  private final HttpClient http;
  private final Patience patience;
  private volatile int lastGood;

  Nodes(List<URI> urls, String token, Patience patience, Trust trust) {
    http = trust.http();
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("a client needs at least one node");
    }
    this.urls = List.copyOf(urls);
    this.token = token;
    this.patience = patience;
  }

  List<URI> urls() {
    return urls;
  }

  JsonNode call(String method, String path, String body) throws IOException, InterruptedException {
    return insist(node -> once(node, method, path, body));
  }

  JsonNode once(URI node, String method, String path, String body)
      throws IOException, InterruptedException {
    return send(request(node, path).method(method, HttpRequest.BodyPublishers.ofString(body)));
  }

  /** For a call that may work for longer than a node usually takes to reply. */
  JsonNode postSlow(String path, String body) throws IOException, InterruptedException {
    return insist(
        node ->
            send(
                request(node, path)
                    .timeout(patience.silence())
                    .POST(HttpRequest.BodyPublishers.ofString(body))));
  }

  private JsonNode send(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() / 100 != 2) {
      throw failure(response.statusCode(), response.body());
    }
    return JsonMapper.shared().readTree(response.body());
  }

  /** One attempt at a reply that is read line by line. */
  Lines open(URI node, String path, Optional<String> lastEventId)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = request(node, path);
    lastEventId.ifPresent(id -> request.header("Last-Event-ID", id));
    return open(request);
  }

  /** The same for a call with a body, whose reply may be slow to begin. */
  Lines post(URI node, String path, String body) throws IOException, InterruptedException {
    return open(
        request(node, path)
            .timeout(patience.silence())
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private Lines open(HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = http.send(request.build(), HttpResponse.BodyHandlers.ofPublisher());
    var lines = new Lines(response.body(), patience.silence());
    if (response.statusCode() == 200) {
      return lines;
    }
    try (lines) {
      throw failure(response.statusCode(), Objects.requireNonNullElse(lines.next(), ""));
    }
  }

  <T> T insist(Attempt<T> attempt) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + patience.call().toNanos();
    int first = lastGood;
    for (int tries = 0; ; tries++) {
      int index = (first + tries) % urls.size();
      try {
        T result = attempt.at(urls.get(index));
        lastGood = index;
        return result;
      } catch (Refused e) {
        throw e;
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0) {
          throw new IOException(
              "none of " + urls + " gave a reply, so the outcome is unknown. Last: " + e, e);
        }
        pause(tries + 1);
      }
    }
  }

  /**
   * Only once every node has failed; longer each time, and at random, so that clients spread out.
   */
  void pause(int failures) throws InterruptedException {
    if (failures % urls.size() == 0) {
      long most =
          Math.min(
              LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(10, failures / urls.size()));
      Thread.sleep(ThreadLocalRandom.current().nextLong(most / 2, most));
    }
  }

  private HttpRequest.Builder request(URI node, String path) {
    return HttpRequest.newBuilder(node.resolve(path))
        .timeout(patience.attempt())
        .header("Authorization", "Bearer " + token);
  }

  private static IOException failure(int status, String body) {
    if (status == 408 || status == 429 || status >= 500) {
      return new IOException(status + ": " + body);
    }
    try {
      return new Refused(status, JsonMapper.shared().readTree(body));
    } catch (JacksonException _) {
      return new Refused(status, JsonMapper.shared().createObjectNode().put("detail", body));
    }
  }
}
