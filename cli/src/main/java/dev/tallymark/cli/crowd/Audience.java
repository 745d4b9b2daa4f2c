package dev.tallymark.cli.crowd;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.wire.Loop;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.parsetools.RecordParser;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Subscribers at one tally node. Those that listen together share a thread, and only count. */
final class Audience {
  final LongAdder answers = new LongAdder();
  private final Loop loop;
  private final HttpClient client;
  private final String token;

  Audience(Endpoint node, String token) {
    this.token = token;
    Vertx vertx = Loop.threads(1);
    loop = new Loop(vertx);
    client =
        vertx.createHttpClient(
            new HttpClientOptions().setDefaultHost(node.host()).setDefaultPort(node.httpPort()),
            new PoolOptions().setHttp1MaxSize(Short.MAX_VALUE));
  }

  /** Completes with the first progress. {@code data} is given each event's data. */
  CompletableFuture<Void> subscribe(String program, Consumer<String> data) {
    var live = new CompletableFuture<Void>();
    RecordParser lines =
        RecordParser.newDelimited(
            "\n\n",
            bytes -> {
              String event = bytes.toString();
              if (event.startsWith("event: answer")) {
                answers.increment();
              } else if (event.startsWith("event: progress")) {
                live.complete(null);
              }
              data.accept(event);
            });
    loop.execute(
        () ->
            client
                .request(HttpMethod.GET, "/v1/programs/" + program + "/answers")
                .compose(request -> request.putHeader("Authorization", "Bearer " + token).send())
                .onSuccess(
                    response -> {
                      response.handler(lines).exceptionHandler(live::completeExceptionally);
                      if (response.statusCode() != 200) {
                        live.completeExceptionally(
                            new IOException("status " + response.statusCode()));
                      }
                    })
                .onFailure(live::completeExceptionally));
    return live;
  }
}
