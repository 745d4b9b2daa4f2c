package dev.tallymark.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.client.Event;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Posts each answer until it is taken. None is ever skipped: a page that is lost is lost silently.
 */
final class Webhook implements Sink {
  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  private record Reply(int status, HttpHeaders headers) {}

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI answersUrl;
  private final Optional<URI> statusUrl;
  private final Map<String, String> headers;
  private final Duration patience;

  Webhook(URI answersUrl, Optional<URI> statusUrl, Map<String, String> headers, Duration patience) {
    this.answersUrl = answersUrl;
    this.statusUrl = statusUrl;
    this.headers = headers;
    this.patience = patience;
  }

  @Override
  public void send(String program, Event.Answer answer) throws InterruptedException {
    post(answersUrl, answer.digest(program), Sink.body(program, answer));
  }

  @Override
  public void status(String program, Optional<String> suspended) throws InterruptedException {
    if (statusUrl.isPresent()) {
      ObjectNode body = JsonMapper.shared().createObjectNode().put("program", program);
      post(
          statusUrl.get(),
          UUID.randomUUID(),
          body.put("suspended", suspended.orElse(null)).toString());
    }
  }

  private void post(URI url, UUID key, String body) throws InterruptedException {
    var request =
        HttpRequest.newBuilder(url)
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", '"' + key.toString() + '"')
            .POST(HttpRequest.BodyPublishers.ofString(body));
    // Java's client ignores a user and password in the URL.
    if (url.getUserInfo() instanceof String user) {
      byte[] pair = (user.contains(":") ? user : user + ":").getBytes(UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(pair));
    }
    headers.forEach(request::setHeader);
    for (long most = FIRST_PAUSE_MILLIS; ; most = Math.min(2 * most, LONGEST_PAUSE_MILLIS)) {
      long pause = ThreadLocalRandom.current().nextLong(most / 2, most);
      if (attempt(request.build()) instanceof Reply(int status, HttpHeaders replied)) {
        if (status / 100 == 2) {
          return;
        }
        // 409 is for a key whose first request is still under way.
        if (status < 500 && status != 408 && status != 409 && status != 429) {
          throw new Stop(
              "The webhook replied "
                  + status
                  + ". Mend that and start again: the answer will be sent again.");
        }
        pause = Math.max(pause, RetryAfter.of(replied, Instant.now()).toMillis());
        LOG.warn("the webhook replied {}: trying again in {} ms", status, pause);
      }
      Thread.sleep(pause);
    }
  }

  // A request's own timeout would not cover a reply whose body never ends.
  private @Nullable Reply attempt(HttpRequest request) throws InterruptedException {
    var reply = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    try {
      var whole = reply.get(patience.toMillis(), TimeUnit.MILLISECONDS);
      return new Reply(whole.statusCode(), whole.headers());
    } catch (ExecutionException | TimeoutException e) {
      String why = Objects.requireNonNullElse(e.getCause(), e).toString();
      // Java's client tells of a 204 that has a body, as some servers send, only by these words.
      if (why.contains("with 204 response")) {
        return new Reply(204, HttpHeaders.of(Map.of(), (_, _) -> true));
      }
      LOG.warn("the webhook gave no reply: {}", why);
      return null;
    } finally {
      reply.cancel(true);
    }
  }

  @Override
  public void flush() {}
}
