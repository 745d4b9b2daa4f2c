package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.server.host.Supervisor;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.View;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How the fleet is doing. However many people look, the twins are asked once a second at most, and
 * each reply is written once, off the thread that serves the answers. A node that is catching up
 * replies too, since that is when people look.
 */
final class FleetCalls {
  private static final long FRESH_NANOS = 1_000_000_000;

  private record Look(
      View view, long wallMillis, long nanos, Map<String, Future<Buffer>> replies) {}

  private final Genesis genesis;
  private final Supervisor<Tally> supervisor;
  private @Nullable Look last;

  FleetCalls(Genesis genesis, Supervisor<Tally> supervisor) {
    this.genesis = genesis;
    this.supervisor = supervisor;
  }

  void fleet(Exchange exchange) {
    show(exchange, look -> new FleetJson(look.view, genesis.schema(), look.wallMillis).json());
  }

  void programs(Exchange exchange) {
    show(exchange, look -> CostsJson.of(look.view, genesis.quotas(), look.wallMillis));
  }

  void lateness(Exchange exchange) {
    double share = LatenessJson.share(exchange);
    new Session<>(exchange, supervisor)
        .<View>await(
            (machines, done) -> machines.role().look(done),
            view -> exchange.reply(200, LatenessJson.of(view.reports().values(), share)));
  }

  @SuppressWarnings("ReferenceEquality") // Those who share a round are given the same object.
  private void show(Exchange exchange, Function<Look, JsonNode> json) {
    var session = new Session<>(exchange, supervisor);
    long version = session.ask(machines -> machines.catalog().current().version());
    if (last != null
        && System.nanoTime() - last.nanos < FRESH_NANOS
        && last.view.fleet().version() == version) {
      reply(exchange, last, json);
      return;
    }
    session.<View>await(
        (machines, done) -> machines.role().look(done),
        view -> {
          if (last == null || last.view != view) {
            last = new Look(view, System.currentTimeMillis(), System.nanoTime(), new HashMap<>());
          }
          reply(exchange, last, json);
        });
  }

  private static void reply(Exchange exchange, Look look, Function<Look, JsonNode> json) {
    boolean zipped =
        exchange.header("Accept-Encoding").filter(it -> it.contains("gzip")).isPresent();
    Future<Buffer> body =
        look.replies.computeIfAbsent(
            exchange.route() + zipped,
            _ -> exchange.loop().vertx().executeBlocking(() -> encode(json.apply(look), zipped)));
    if (zipped) {
      body.onSuccess(
          _ -> exchange.step(() -> exchange.response().putHeader("Content-Encoding", "gzip")));
    }
    exchange.reply("application/json", body);
  }

  private static Buffer encode(JsonNode json, boolean zipped) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream out = zipped ? new GZIPOutputStream(bytes) : bytes) {
      out.write((json + "\n").getBytes(UTF_8));
    }
    return Buffer.buffer(bytes.toByteArray());
  }
}
