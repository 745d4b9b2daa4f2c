package dev.tallymark.server.http;

import static java.util.Objects.requireNonNull;

import dev.tallymark.input.TimeRule;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Resource;
import dev.tallymark.server.Halt;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Tls;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An HTTP server's paths and methods. Whatever goes wrong, the reply is a {@link Problem}. */
public final class Routes {
  private static final int BACKLOG = 4_096;
  private static final int MAX_LINE_BYTES = 64 << 10;

  private final Loop loop;
  private final Router router;
  private final Traffic traffic = new Traffic();
  private final ReplyMemory replyMemory =
      new ReplyMemory(Runtime.getRuntime().maxMemory() / 8, () -> System.nanoTime() / 1_000_000);
  private final Map<String, SortedMap<String, Consumer<Exchange>>> paths = new LinkedHashMap<>();

  private Optional<Supplier<Fleet>> catalog = Optional.empty();
  private Supplier<TimeRule> usualTimeRule = () -> TimeRule.UNKNOWN;
  private @Nullable HttpServer server;

  public Routes(Loop loop) {
    this.loop = loop;
    router = Router.router(loop.vertx());
  }

  public void add(String method, String path, Consumer<Exchange> handler) {
    paths.computeIfAbsent(path, _ -> new TreeMap<>()).put(method, handler);
  }

  /** Makes each call on one of the {@link ResourceRoutes} a {@link ConditionalCall}. */
  void serveResourcesOf(Supplier<Fleet> fleet) {
    catalog = Optional.of(fleet);
  }

  /** For the calls that name no unit. */
  void readTimesBy(Supplier<TimeRule> rule) {
    usualTimeRule = rule;
  }

  Traffic traffic() {
    return traffic;
  }

  /** On its loop. */
  public Future<HttpServer> listen(Address address, Optional<Tls> tls) {
    paths.forEach((path, methods) -> router.route(path).handler(it -> dispatch(it, methods)));
    var unknown = "No such path. There are: " + String.join(", ", paths.keySet()) + ".";
    router.errorHandler(404, it -> new Problem(404, unknown).send(it.response()));
    router.errorHandler(400, it -> malformed().send(it.response()));
    router.errorHandler(500, Routes::failed);
    var options =
        new HttpServerOptions()
            .setHttp2ClearTextEnabled(false)
            .setAcceptBacklog(BACKLOG)
            .setMaxChunkSize(MAX_LINE_BYTES)
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_LINE_BYTES)
            .setUseSemicolonAsQueryParamDelimiter(false)
            .setTcpNoDelay(true)
            .setTcpKeepAlive(true);
    tls.ifPresent(own -> own.secure(options));
    server = loop.vertx().createHttpServer(options);
    return server
        .connectionHandler(RequestGuard::install)
        .requestHandler(router)
        .invalidRequestHandler(
            request -> malformed().header("Connection", "close").send(request.response()))
        .exceptionHandler(Halt::ifFatal)
        .listen(address.port(), address.listenHost());
  }

  /** Closes every connection, and takes no more. Only once it listens. */
  public Future<?> close() {
    return requireNonNull(server).close();
  }

  /** Later connections are shown this certificate. Only once it listens. */
  public Future<?> renew(Tls tls) {
    var options = new HttpServerOptions();
    tls.secure(options);
    return requireNonNull(server).updateSSLOptions(options.getSslOptions());
  }

  private void dispatch(RoutingContext context, SortedMap<String, Consumer<Exchange>> methods) {
    var exchange = new Exchange(context, loop, replyMemory, usualTimeRule);
    Consumer<Exchange> handler = methods.get(context.request().method().name());
    if (handler == null) {
      String allowed = String.join(", ", methods.keySet());
      exchange.refuse(
          new Problem(405, "This path takes " + allowed + ".").header("Allow", allowed));
    } else {
      traffic.count(exchange);
      exchange.step(
          () -> {
            if (catalog.isPresent()
                && ResourceRoutes.of(exchange).orElse(null) instanceof Resource resource) {
              exchange.concern(resource, catalog.get());
            }
            handler.accept(exchange);
          });
    }
  }

  private static Problem malformed() {
    return new Problem(400, "The request's line or headers are malformed or too long.");
  }

  private static void failed(RoutingContext context) {
    Halt.ifFatal(context.failure());
    malformed().send(context.response());
  }
}
