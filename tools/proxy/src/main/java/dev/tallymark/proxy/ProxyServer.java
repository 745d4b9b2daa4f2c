package dev.tallymark.proxy;

import dev.tallymark.server.Budget;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.http.Bodies;
import dev.tallymark.server.http.Exchange;
import dev.tallymark.server.http.Problem;
import dev.tallymark.server.http.Routes;
import dev.tallymark.server.wire.Credentials;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Switchboard;
import dev.tallymark.server.wire.Tls;
import dev.tallymark.server.wire.Transport;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The proxy's sockets and calls. It listens on loopback alone, and so asks for no token. */
final class ProxyServer {
  private static final int MAX_THREADS = 4;
  private static final int MAX_FAULTS_BYTES = 1 << 20;
  private static final double UNSENT_SHARE_OF_HEAP = 0.25;

  private final FleetConfig config;
  private final Endpoint self;
  private final Optional<Tls> tls;
  private final Sites sites;
  private final Relay relay;
  private final Bodies bodies = new Bodies(new Budget(4L * MAX_FAULTS_BYTES));

  ProxyServer(FleetDir dir) throws IOException {
    config = dir.config();
    self = config.proxy().orElseThrow(() -> new BadConfig("This fleet was made without --proxy."));
    tls = new Keys(dir).of(self);
    sites = new Sites(dir);
    relay = new Relay(sites);
  }

  /** Returns once it listens. Closing the result stops it. */
  Vertx start() throws IOException {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREADS);
    Vertx vertx = Loop.threads(threads);
    var credentials = new Credentials(Transport.PROXY, config.secret(), tls);
    var unsent = Budget.ofHeap(UNSENT_SHARE_OF_HEAP);
    for (int i = 0; i < threads; i++) {
      var loop = new Loop(vertx);
      var board = new Switchboard(loop, credentials, unsent, Switchboard.TICK_MILLIS);
      loop.listen(self.peer(), () -> board.listen(self.peer(), relay.listener()));
    }
    var loop = new Loop(vertx);
    var routes = new Routes(loop);
    routes.add(
        "GET",
        "/v1/health",
        it -> it.reply(200, Json.object().put("status", "serving").put("name", self.name())));
    routes.add("GET", "/stats", it -> it.reply(200, relay.stats().json()));
    routes.add("PUT", "/faults", it -> bodies.object(it, MAX_FAULTS_BYTES, json -> set(it, json)));
    loop.listen(self.http(), () -> routes.listen(self.http(), Optional.empty()));
    return vertx;
  }

  private void set(Exchange exchange, JsonNode json) {
    try {
      Faults faults = Faults.parse(json, sites::learn);
      if (faults.siteLines().keySet().stream().anyMatch(sites::isAtDepot)) {
        throw new Problem(400, "`site_lines` names sites, whose nodes share a line.");
      }
      relay.set(faults);
    } catch (IOException e) {
      throw new Problem(400, "The tap's file cannot be written: " + e + ".");
    }
    exchange.reply(200, json);
  }
}
