package dev.tallymark.server.http;

import dev.tallymark.server.Json;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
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
import java.util.concurrent.TimeUnit;

/**
 * Asks other nodes for their health over HTTP, which may work where the fleet's own links do not.
 */
public record HealthProbe(Loop loop, FleetConfig config, Optional<Tls> tls) {
  private static final int PATIENCE_MILLIS = 1_500;

  /** False too for nodes that cannot be reached, or whose addresses this node does not have. */
  Future<Boolean> anyServes(List<String> nodes) {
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
            .map(node -> serves(client, node))
            .toList();
    return Future.all(replies)
        .map(_ -> replies.stream().anyMatch(Future::result))
        .eventually(client::close);
  }

  private static Future<Boolean> serves(HttpClient client, Endpoint node) {
    return client
        .request(HttpMethod.GET, node.httpPort(), node.host(), "/v1/health")
        .compose(request -> request.send().compose(HttpClientResponse::body))
        .map(
            body ->
                Json.MAPPER.readTree(body.getBytes()).path("name").asString("").equals(node.name()))
        .timeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .otherwise(false);
  }
}
