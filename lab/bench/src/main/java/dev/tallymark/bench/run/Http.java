package dev.tallymark.bench.run;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One thread's worth of HTTP calls, with the admin's token. */
final class Http implements AutoCloseable {
  record Reply(int status, Buffer body, Optional<String> etag) {
    JsonNode json() {
      return JsonMapper.shared().readTree(body.getBytes());
    }
  }

  static final long SILENCE_MILLIS = 15_000;
  private static final String AUTHORIZATION = "Authorization";
  private static final long RETRY_MILLIS = 50;
  private static final long PATIENCE = 600 * Timetable.SECOND;

  private final Vertx vertx =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
  private final Context context = vertx.getOrCreateContext();
  private final HttpClient client;
  private final String token;

  Http(Cluster cluster, int connectionsToANode) {
    token = cluster.token();
    var options = new HttpClientOptions().setKeepAliveTimeout(0);
    cluster
        .authority()
        .ifPresent(
            pem ->
                options
                    .setSsl(true)
                    .setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(pem))));
    client = vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(connectionsToANode));
  }

  void run(Runnable task) {
    context.runOnContext(_ -> task.run());
  }

  void after(long millis, Runnable task) {
    vertx.setTimer(millis, _ -> task.run());
  }

  Future<HttpClientRequest> open(HttpMethod method, String url) {
    return client.request(
        new RequestOptions()
            .setMethod(method)
            .setAbsoluteURI(url)
            .putHeader(AUTHORIZATION, "Bearer " + token));
  }

  /** A call that got no reply has the status 0. Call it on this thread. */
  Future<Reply> call(HttpMethod method, String url, String body) {
    return call(method, url, body, Optional.empty(), SILENCE_MILLIS);
  }

  /** The same with another token. */
  Future<Reply> callAs(String bearer, HttpMethod method, String url, String body) {
    return send(
        open(method, url).map(it -> it.putHeader(AUTHORIZATION, "Bearer " + bearer)),
        body,
        SILENCE_MILLIS);
  }

  private Future<Reply> call(
      HttpMethod method, String url, String body, Optional<String> ifMatch, long silenceMillis) {
    return send(
        open(method, url).map(it -> ifMatch.map(tag -> it.putHeader("If-Match", tag)).orElse(it)),
        body,
        silenceMillis);
  }

  private static Future<Reply> send(
      Future<HttpClientRequest> opened, String body, long silenceMillis) {
    return opened
        .compose(request -> request.idleTimeout(silenceMillis).send(body))
        .compose(
            response ->
                response
                    .body()
                    .map(
                        bytes ->
                            new Reply(
                                response.statusCode(),
                                bytes,
                                Optional.ofNullable(response.getHeader("ETag")))))
        .otherwise(failure -> new Reply(0, Buffer.buffer(failure.toString()), Optional.empty()));
  }

  /** The same, from any thread. */
  CompletableFuture<Reply> ask(HttpMethod method, String url, String body) {
    var reply = new CompletableFuture<Reply>();
    run(() -> call(method, url, body).onSuccess(reply::complete));
    return reply;
  }

  /**
   * Asks one node after another until one agrees, and fails if one refuses. From any thread. Each
   * node plans a program anew, so a deploy's tries get more and more time, as a client's do.
   */
  CompletableFuture<Reply> insist(
      HttpMethod method, List<Cluster.Node> nodes, String path, String body) {
    var reply = new CompletableFuture<Reply>();
    long deadline = Timetable.now() + PATIENCE;
    boolean plans = method.equals(HttpMethod.PUT) && path.startsWith(Deployer.path(""));
    run(
        new Runnable() {
          private int node;
          private long silenceMillis = SILENCE_MILLIS;
          private Optional<String> ifMatch = Optional.empty();

          @Override
          public void run() {
            call(method, nodes.get(node).url() + path, body, ifMatch, silenceMillis)
                .onSuccess(
                    got -> {
                      if (got.status / 100 == 2) {
                        reply.complete(got);
                      } else if (got.status == 428 && ifMatch.isEmpty() && got.etag.isPresent()) {
                        // The name has been used before. Every later try keeps this tag.
                        ifMatch = got.etag;
                        run();
                      } else if ((got.status == 0 || got.status == 429 || got.status == 503)
                          && Timetable.now() < deadline) {
                        if (plans && got.status == 0) {
                          silenceMillis = Math.min(3 * silenceMillis, 9 * SILENCE_MILLIS);
                        }
                        node = got.status == 429 ? node : (node + 1) % nodes.size();
                        after(RETRY_MILLIS, this);
                      } else {
                        reply.completeExceptionally(
                            new IllegalStateException(
                                method + " " + path + " gave " + got.status + ": " + got.body));
                      }
                    });
          }
        });
    return reply;
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
