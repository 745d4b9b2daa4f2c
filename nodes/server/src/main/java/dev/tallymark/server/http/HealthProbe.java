package dev.tallymark.server.http;

import dev.tallymark.server.Json;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.host.Store;
import dev.tallymark.server.wire.Loop;
import dev.tallymark.server.wire.Tls;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.net.PemTrustOptions;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import tools.jackson.databind.JsonNode;

/**
 * Asks other nodes for their health over HTTP, which may work where the fleet's own links do not.
 */
public record HealthProbe(Loop loop, FleetConfig config, Optional<Tls> tls) {
  private static final int PATIENCE_MILLIS = 1_500;

  /** False too for nodes that cannot be reached, or whose addresses this node does not have. */
  Future<Boolean> anyServes(List<String> nodes) {
    return any(nodes, (node, health) -> health.path("name").asString("").equals(node.name()));
  }

  /**
   * Whether a tally node's store may be the last copy of something, given the other tally nodes. It
   * is not while a voter has the catalog and every answer, and the depots can send everything
   * again. A voter cannot tell that it has missed changes, so its word alone does not do.
   *
   * @param version of the catalog in that store, if it is known
   */
  public Future<Boolean> mayNeedOwnStore(
      List<String> others, List<String> voters, OptionalLong version) {
    return any(
            others.stream().filter(voters::contains).toList(),
            (_, health) ->
                health.path("replayable").asBoolean(false)
                    && health.path("catalog_version").asLong(-1) >= version.orElse(Long.MAX_VALUE))
        .compose(hasAll -> hasAll ? Future.succeededFuture(false) : mayHaveDeviceErrors(others));
  }

  /**
   * Whether their stores may be failing too: one says that its device fails calls, or none of them
   * answers, as when the storage that they share keeps them from starting.
   */
  Future<Boolean> mayHaveDeviceErrors(List<String> nodes) {
    Future<Boolean> named =
        any(nodes, (_, health) -> health.path("detail").asString("").contains(Store.DEVICE_ERROR));
    Future<Boolean> answers = any(nodes, (_, _) -> true);
    return Future.all(named, answers)
        .map(_ -> named.result() || (!nodes.isEmpty() && !answers.result()));
  }

  private Future<Boolean> any(List<String> nodes, BiPredicate<Endpoint, JsonNode> test) {
    var options = new HttpClientOptions().setConnectTimeout(PATIENCE_MILLIS);
    tls.ifPresent(
        own ->
            options
                .setSsl(true)
                .setVerifyHost(false)
                .setTrustOptions(
                    new PemTrustOptions().addCertValue(Buffer.buffer(own.authority()))));
    HttpClient client = loop.vertx().createHttpClient(options);
    List<Future<Boolean>> replies =
        config.nodes().stream()
            .filter(node -> nodes.contains(node.name()))
            .map(node -> passes(client, node, test))
            .toList();
    return Future.all(replies)
        .map(_ -> replies.stream().anyMatch(Future::result))
        .eventually(client::close);
  }

  private static Future<Boolean> passes(
      HttpClient client, Endpoint node, BiPredicate<Endpoint, JsonNode> test) {
    return client
        .request(HttpMethod.GET, node.httpPort(), node.host(), "/v1/health")
        .compose(request -> request.send().compose(HttpClientResponse::body))
        .map(body -> test.test(node, Json.MAPPER.readTree(body.getBytes())))
        .timeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .otherwise(false);
  }
}
