package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.language.core.Relation;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.ReadRights;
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
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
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
      View view, long wallMillis, long nanos, Map<Variant, Future<Buffer>> replies) {}

  /** Callers share a reply only if the same names are withheld from them. */
  private record Variant(String route, boolean zipped, Set<String> withheld) {}

  private record Page(
      Function<View, Set<String>> withheld, BiFunction<Look, Set<String>, JsonNode> json) {}

  private final Genesis genesis;
  private final Supervisor<Tally> supervisor;
  private @Nullable Look last;

  FleetCalls(Genesis genesis, Supervisor<Tally> supervisor) {
    this.genesis = genesis;
    this.supervisor = supervisor;
  }

  void fleet(Exchange exchange) {
    show(
        exchange,
        new Page(
            _ -> withheldStreams(exchange.reads().rights()),
            (look, withheld) ->
                new FleetJson(look.view, genesis, look.wallMillis, withheld).json()));
  }

  private Set<String> withheldStreams(ReadRights rights) {
    return genesis.schema().streams().stream()
        .map(Relation::name)
        .filter(stream -> !rights.mayRead(stream))
        .collect(Collectors.toSet());
  }

  void programs(Exchange exchange) {
    show(
        exchange,
        new Page(
            view -> CostsJson.withheldFrom(exchange.bearer(), view),
            (look, withheld) ->
                CostsJson.of(look.view, genesis.quotas(), look.wallMillis, withheld)));
  }

  void lateness(Exchange exchange) {
    double share = LatenessJson.share(exchange);
    new Session<>(exchange, supervisor)
        .<View>await(
            (machines, done) -> machines.role().look(done),
            view -> exchange.reply(200, LatenessJson.of(view.reports().values(), share)));
  }

  @SuppressWarnings("ReferenceEquality") // Those who share a round are given the same object.
  private void show(Exchange exchange, Page page) {
    var session = new Session<>(exchange, supervisor);
    long version = session.ask(machines -> machines.catalog().current().version());
    if (last != null
        && System.nanoTime() - last.nanos < FRESH_NANOS
        && last.view.fleet().version() == version) {
      reply(exchange, last, page);
      return;
    }
    session.<View>await(
        (machines, done) -> machines.role().look(done),
        view -> {
          if (last == null || last.view != view) {
            last = new Look(view, System.currentTimeMillis(), System.nanoTime(), new HashMap<>());
          }
          reply(exchange, last, page);
        });
  }

  private static void reply(Exchange exchange, Look look, Page page) {
    boolean zipped =
        exchange.header("Accept-Encoding").filter(it -> it.contains("gzip")).isPresent();
    Future<Buffer> body =
        look.replies.computeIfAbsent(
            new Variant(exchange.route(), zipped, page.withheld.apply(look.view)),
            variant ->
                exchange
                    .loop()
                    .vertx()
                    .executeBlocking(
                        () -> encode(page.json.apply(look, variant.withheld), zipped)));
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
