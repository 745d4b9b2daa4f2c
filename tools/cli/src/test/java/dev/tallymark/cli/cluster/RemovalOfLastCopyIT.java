package dev.tallymark.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallymark.fakes.TestPorts;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The node t3 is being removed, and no other twin of its shard has a copy at first. The test plays
 * the nodes t0 and t3.
 */
class RemovalOfLastCopyIT {
  @TempDir Path temp;

  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicInteger looksAtTwins = new AtomicInteger();
  private final AtomicInteger looksAtHealth = new AtomicInteger();
  private final AtomicInteger removals = new AtomicInteger();
  private volatile int wholeAtLook = 2;
  private volatile boolean isLeaving;
  private volatile boolean hadOtherCopy;

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void itIsNotLetGoIfItFallsSilentDuringTheMove() throws Exception {
    isLeaving = true;
    removeAfterReplies(1);

    assertThat(hadOtherCopy).as("another twin was current at the removal").isTrue();
  }

  @Test
  void norWhileTheOtherTwinIsCurrentButNotWhole() throws Exception {
    isLeaving = true;
    looksAtTwins.set(1);
    wholeAtLook = 3;
    removeAfterReplies(1);

    assertThat(hadOtherCopy).as("another twin was whole at the removal").isTrue();
  }

  @Test
  void norIfAStandInHasTakenItsPlace() throws Exception {
    wholeAtLook = 3;
    removeAfterReplies(Integer.MAX_VALUE);

    assertThat(hadOtherCopy).as("another twin was current at the removal").isTrue();
  }

  @Test
  void butANodeThatWasSilentFromTheStartIsGivenUp() throws Exception {
    removeAfterReplies(0);

    assertThat(hadOtherCopy).isFalse();
  }

  /** The node replies so many times to a look at its health. */
  private void removeAfterReplies(int replies) throws Exception {
    Path dir = temp.resolve("fleet");
    Shell.succeed(
        Shell.tallymark(
            "configure",
            "--dir",
            dir,
            "--schema",
            Cluster.SCHEMA,
            "--static",
            Cluster.statics(temp),
            "--depots",
            1,
            "--tallies",
            4,
            "--shards",
            1,
            "--no-tls",
            "--first-port",
            TestPorts.claim(),
            "--spares=0",
            "--hosts",
            "127.9.1.1,127.9.1.2",
            "--tally-hosts",
            "127.9.1.3,127.9.1.4"));
    var config = new FleetDir(dir).config();
    listen(config.process("t0")).createContext("/", this::playTheFleet);
    listen(config.process("t3"))
        .createContext(
            "/v1/health",
            call -> reply(call, looksAtHealth.getAndIncrement() < replies ? "{}" : "no reply"));

    Shell.succeed(Shell.tallymark("remove-node", "--dir", dir, "t3"));
  }

  /** The twin at t0 is current from the second look on. */
  private void playTheFleet(HttpExchange call) throws IOException {
    switch (call.getRequestURI().getPath()) {
      case "/v1/tallies" ->
          reply(
              call,
              "{'shards': [{'shard': 0, 'twins': ['t0', 't1'], 'leaving': [%s]}]}"
                  .formatted(isLeaving ? "'t3'" : ""));
      case "/v1/fleet" ->
          reply(
              call,
              "{'twins': [{'shard': 0, 'node': 't0', 'state': '%s'}]}"
                  .formatted(looksAtTwins.incrementAndGet() > 1 ? "current" : "catching up"));
      case "/v1/health" ->
          reply(call, "{'whole': %b}".formatted(looksAtTwins.get() >= wholeAtLook));
      default -> {
        if (removals.getAndIncrement() == 0) {
          hadOtherCopy = looksAtTwins.get() >= wholeAtLook;
        }
        isLeaving = false;
        reply(call, "{}");
      }
    }
  }

  private HttpServer listen(Endpoint node) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(node.host(), node.httpPort()), 0);
    servers.add(server);
    server.start();
    return server;
  }

  private static void reply(HttpExchange call, String json) throws IOException {
    try (call) {
      byte[] body = json.replace('\'', '"').getBytes(UTF_8);
      call.sendResponseHeaders(200, body.length);
      call.getResponseBody().write(body);
    }
  }
}
