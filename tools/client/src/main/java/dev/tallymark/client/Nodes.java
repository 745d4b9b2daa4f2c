package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Nodes of which any can take a call. One whose outcome is unknown goes to the next node, until one
 * gives a definite reply. A {@link ConditionalChange} makes that safe where repeats could do harm.
 */
final class Nodes {
  // Even at three bytes a character this is below what a depot takes at once.
  private static final int MAX_BODY_CHARS = 5 << 20;
  private static final int MIN_BODY_CHARS = 4 << 10;
  private static final int SLOW_CHARS_A_MILLI = 4;

  /** The calls that a scan can wait behind. Two tries of one may be under way at once. */
  private static final Pattern HEDGED =
      Pattern.compile(
          "(POST /v1/(facts/.*|close)|GET /v1/(schema|clock)|(GET|PUT) /v1/sources)(\\?.*)?");

  /** The calls that have a node plan programs, which can take longer than any other reply. */
  private static final Pattern PLANNED =
      Pattern.compile(
          "(PUT /v1/(schema|(programs|statics)/[^/?]+)|POST /v1/(programs/.+/restore|drafts/programs/.+))(\\?.*)?");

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
  private final Retries retries;
  private final Hedges hedges;
  private volatile int bodyChars = MAX_BODY_CHARS;

  /**
   * The longest that a body which cannot be split has been given in vain, since one got through.
   */
  private volatile long tooShortMillis;

  Nodes(List<URI> urls, String token, Patience patience, Trust trust) {
    http = trust.http();
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("a client needs at least one node");
    }
    this.urls = List.copyOf(urls);
    this.token = token;
    this.patience = patience;
    retries = new Retries(this.urls, patience.call());
    hedges = new Hedges(http, this.urls, patience.attempt());
  }

  List<URI> urls() {
    return urls;
  }

  Patience patience() {
    return patience;
  }

  JsonNode call(String method, String path, String body) throws IOException, InterruptedException {
    return call(method, path, body, (_, _) -> {});
  }

  JsonNode call(String method, String path, String body, BiConsumer<URI, IOException> onFailure)
      throws IOException, InterruptedException {
    var change = new ConditionalChange();
    Optional<Retries.Hedge> hedge =
        PLANNED.matcher(method + " " + path).matches()
            ? Optional.of(onceAPlannerHangs(change))
            : HEDGED.matcher(method + " " + path).matches()
                ? Optional.of(hedges.forBody(body.length()))
                : Optional.of(hedges.onceTheNodeHangs()).filter(_ -> method.equals("GET"));
    try {
      return retries.insist(
          node -> once(request(node, path), method, path, body, change), hedge, onFailure);
    } catch (Refused e) {
      throw e.status() == 412 && change.isInDoubt() ? new Superseded() : e;
    }
  }

  /** Another node would plan from the beginning, so one that lives is left to finish. */
  private Retries.Hedge onceAPlannerHangs(ConditionalChange change) {
    return node -> {
      Thread.sleep(patience.attempt());
      hedges.onceTheNodeHangs().awaitOverdue(node);
      change.noteDoubt();
    };
  }

  /** Asks each node once at most, and gives nothing if none has a definite reply. */
  Optional<JsonNode> getIfServed(String path) throws Refused, InterruptedException {
    return retries.oneRound(node -> once(node, "GET", path, ""));
  }

  JsonNode once(URI node, String method, String path, String body)
      throws IOException, InterruptedException {
    return once(request(node, path), method, path, body, new ConditionalChange());
  }

  private JsonNode once(
      HttpRequest.Builder request,
      String method,
      String path,
      String body,
      ConditionalChange change)
      throws IOException, InterruptedException {
    request.method(method, publisher(body));
    boolean plans = PLANNED.matcher(method + " " + path).matches();
    if (body.length() < MIN_BODY_CHARS && !plans) {
      return parse(change.attempt(request.build(), this::exchange));
    }
    // A large body cannot be split, so on a slow line each try gets more time than the last.
    long usual = patience.attempt().toMillis();
    long most = (plans ? 9 * usual : usual) + body.length() / SLOW_CHARS_A_MILLI;
    long limit = plans ? most : Math.clamp(3 * tooShortMillis, usual, most);
    try {
      request.timeout(Duration.ofMillis(limit));
      JsonNode reply = parse(change.attempt(request.build(), this::exchange));
      tooShortMillis = 0;
      return reply;
    } catch (HttpConnectTimeoutException e) {
      throw e;
    } catch (HttpTimeoutException e) {
      tooShortMillis = limit;
      throw e;
    }
  }

  /**
   * Posts as many of the first lines as the line to the node carries within one attempt. That is
   * learned from the attempts that time out or are too large. A refusal's positions are those in
   * {@code lines}.
   */
  Posted postLines(
      String path, List<String> lines, IdempotencyKeys keys, BiConsumer<URI, IOException> onFailure)
      throws IOException, InterruptedException {
    long chars = lines.stream().mapToLong(String::length).sum();
    Posted posted =
        retries.insist(
            node -> postLines(node, path, lines, keys),
            Optional.of(hedges.forBody(chars)),
            onFailure);
    keys.acknowledged(posted.lines());
    return posted;
  }

  private Posted postLines(URI node, String path, List<String> lines, IdempotencyKeys keys)
      throws IOException, InterruptedException {
    int most = bodyChars;
    int fitting = 0;
    long chars = 0;
    do {
      chars += lines.get(fitting++).length() + 1;
    } while (fitting < lines.size() && chars + lines.get(fitting).length() < most);
    IdempotencyKeys.Try next = keys.next(fitting);
    int count = next.lines();
    String body = String.join("\n", lines.subList(0, count)) + "\n";
    // One long line cannot be split, so it gets more time instead.
    Duration limit =
        patience.attempt().plusMillis(Math.max(0, body.length() - most) / SLOW_CHARS_A_MILLI);
    long began = System.nanoTime();
    try {
      JsonNode reply =
          send(
              request(node, path)
                  .header(IdempotencyKeys.HEADER, next.key())
                  .header(IdempotencyKeys.OFFSET_HEADER, Integer.toString(next.earlierLines()))
                  .timeout(limit)
                  .POST(publisher(body)));
      if (count < lines.size() && System.nanoTime() - began < patience.attempt().toNanos() / 4) {
        bodyChars = Math.min(2 * most, MAX_BODY_CHARS);
      }
      return new Posted(count, reply);
    } catch (Refused e) {
      if (e.status() != 413 || count == 1 || e.problem().has("line")) {
        throw e;
      }
      // Nothing was stored. Defaults, or a small heap, can make a batch too large for the depot.
      bodyChars = Math.max(MIN_BODY_CHARS, body.length() / 2);
      return postLines(node, path, lines.subList(0, count / 2), keys);
    } catch (HttpConnectTimeoutException e) {
      throw e;
    } catch (HttpTimeoutException e) {
      bodyChars = Math.max(MIN_BODY_CHARS, Math.min(most, body.length()) / 4);
      throw e;
    }
  }

  /** Posts facts that cannot be split, as those that come with their source's offsets. */
  JsonNode postWhole(String path, String body) throws IOException, InterruptedException {
    String key = IdempotencyKeys.fresh();
    return retries.insist(
        node -> {
          HttpRequest.Builder request = request(node, path).header(IdempotencyKeys.HEADER, key);
          return once(request, "POST", path, body, new ConditionalChange());
        },
        Optional.of(hedges.forBody(body.length())),
        (_, _) -> {});
  }

  /** Whether text has no half of a surrogate pair, for which UTF-8 has only a question mark. */
  static boolean isWhole(String text) {
    return text.codePoints()
        .noneMatch(point -> point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE);
  }

  static String requireWhole(String text) {
    if (!isWhole(text)) {
      throw new IllegalArgumentException("the text has half of a character");
    }
    return text;
  }

  private static HttpRequest.BodyPublisher publisher(String body) {
    return HttpRequest.BodyPublishers.ofString(requireWhole(body));
  }

  /** For a call that may work for longer than a node usually takes to reply. */
  JsonNode postSlow(String path, String body) throws IOException, InterruptedException {
    return insist(
        node -> send(request(node, path).timeout(patience.silence()).POST(publisher(body))));
  }

  private JsonNode send(HttpRequest.Builder request) throws IOException, InterruptedException {
    return parse(exchange(request.build()));
  }

  private ConditionalChange.Reply exchange(HttpRequest request)
      throws IOException, InterruptedException {
    var response = http.send(request, HttpResponse.BodyHandlers.ofPublisher());
    return ConditionalChange.Reply.of(
        response, WholeBody.read(response.body(), patience.attempt()));
  }

  private static JsonNode parse(ConditionalChange.Reply reply) throws IOException {
    if (reply.status() / 100 != 2) {
      throw failure(reply.status(), reply.body());
    }
    return JsonMapper.shared().readTree(reply.body());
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
    return open(request(node, path).timeout(patience.silence()).POST(publisher(body)));
  }

  private Lines open(HttpRequest.Builder request) throws IOException, InterruptedException {
    var response = http.send(request.build(), HttpResponse.BodyHandlers.ofPublisher());
    var lines = new Lines(response.body(), response.headers(), patience.silence());
    if (response.statusCode() == 200) {
      return lines;
    }
    try (lines) {
      throw failure(response.statusCode(), Objects.requireNonNullElse(lines.next(), ""));
    }
  }

  /** For a call that only reads. One try may outlast the whole call, so a hung node is left. */
  <T> T insist(Attempt<T> attempt) throws IOException, InterruptedException {
    return retries.insist(attempt, Optional.of(hedges.onceTheNodeHangs()), (_, _) -> {});
  }

  /** Waits each time that every node has failed once more. */
  void pause(int failures) throws InterruptedException {
    if (failures % urls.size() == 0) {
      Thread.sleep(Retries.pauseAfter(failures / urls.size()));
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
