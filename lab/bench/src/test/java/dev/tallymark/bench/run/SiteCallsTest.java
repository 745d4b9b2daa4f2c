package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SiteCallsTest {
  private final Http http =
      new Http(new Cluster("admin", "", Optional.empty(), List.of(), 1, Optional.empty()), 8);
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> asked = new CopyOnWriteArrayList<>();
  private final LongAdder retries = new LongAdder();

  @AfterEach
  void stop() {
    http.close();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aCallPassesNodesThatHangWithoutWaitingForATimeout() throws Exception {
    var site =
        new SiteCalls(http, List.of(node(_ -> {}), node(_ -> {}), node(answering(409))), retries);

    assertThat(post(site, "/one")).isEqualTo(409);
    assertThat(retries.sum()).isZero();
    assertThat(asked).contains("2 /one Bearer own").doesNotHaveDuplicates();
  }

  @Test
  void aNodeThatCannotServeIsLeftForTheNext() throws Exception {
    var site = new SiteCalls(http, List.of(node(answering(503)), node(answering(200))), retries);

    assertThat(post(site, "/one")).isEqualTo(200);
  }

  private int post(SiteCalls site, String path) throws Exception {
    var status = new CompletableFuture<Integer>();
    http.run(() -> site.post(path, "own", "[]", reply -> status.complete(reply.status())));
    return status.get(2 * Http.SILENCE_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static HttpHandler answering(int status) {
    return exchange -> {
      exchange.sendResponseHeaders(status, -1);
      exchange.close();
    };
  }

  private String node(HttpHandler handler) throws IOException {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    HttpServer server = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
    int number = servers.size();
    server.createContext(
        "/",
        exchange -> {
          String token = exchange.getRequestHeaders().getFirst("Authorization");
          asked.add(number + " " + exchange.getRequestURI() + " " + token);
          handler.handle(exchange);
        });
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }
}
