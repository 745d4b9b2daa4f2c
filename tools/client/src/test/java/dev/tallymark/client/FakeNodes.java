package dev.tallymark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Nodes on loopback that reply as a test tells them to. */
final class FakeNodes implements AutoCloseable {
  /**
   * @param target the path and the query
   */
  record Request(String method, String target, String cursor, String body, String key) {}

  /** With {@code hangs}, the body never ends, and has only keep-alives if it is a stream's. */
  record Reply(int status, String body, boolean hangs, long origin) {
    Reply(int status, String body) {
      this(status, body, false, 1);
    }

    static Reply ok(String body) {
      return new Reply(200, body);
    }

    static Reply stream(String events) {
      return new Reply(200, events, true, 1);
    }
  }

  interface Script {
    Reply to(Request request) throws InterruptedException;
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<HttpServer> servers = new ArrayList<>();

  /** Single quotes in a reply become double ones. */
  URI start(Script script) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            serve(exchange, script);
          } catch (InterruptedException _) {
            // The test is over.
          }
        });
    server.start();
    servers.add(server);
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  private static void serve(HttpExchange exchange, Script script)
      throws IOException, InterruptedException {
    Reply reply =
        script.to(
            new Request(
                exchange.getRequestMethod(),
                exchange.getRequestURI().toString(),
                Objects.requireNonNullElse(
                    exchange.getRequestHeaders().getFirst("Last-Event-ID"), ""),
                new String(exchange.getRequestBody().readAllBytes(), UTF_8),
                Objects.requireNonNullElse(
                    exchange.getRequestHeaders().getFirst("Idempotency-Key"), "")));
    exchange.getResponseHeaders().add("Tallymark-Origin", Long.toString(reply.origin));
    exchange.sendResponseHeaders(reply.status, 0);
    OutputStream body = exchange.getResponseBody();
    body.write(reply.body.replace('\'', '"').getBytes(UTF_8));
    while (reply.hangs) {
      body.flush();
      Thread.sleep(50);
      if (exchange.getRequestURI().getPath().endsWith("/answers")) {
        body.write(": keep-alive\n\n".getBytes(UTF_8));
      }
    }
  }

  static String event(String kind, String id, String data) {
    return "event: " + kind + "\nid: " + id + "\ndata: " + data + "\n\n";
  }

  static String answer(String parcel) {
    return "{'relation': 'r', 'row': {'p': '" + parcel + "'}, 'seal': {'id': null, 'needs': []}}";
  }

  @Override
  public void close() {
    threads.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }
}
