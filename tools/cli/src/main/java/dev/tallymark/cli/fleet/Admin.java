package dev.tallymark.cli.fleet;

import dev.tallymark.client.ConditionalChange;
import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Tokens;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Calls a running fleet with the admin's token, at whichever tally node answers. */
record Admin(FleetDir dir) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration HEALTH_PATIENCE = Duration.ofSeconds(3);

  Admin {
    if (!Files.exists(dir.tokensFile())) {
      throw new BadConfig(
          "There is no " + dir.tokensFile() + ". Run this where the fleet was founded.");
    }
  }

  Tokens tokens() throws IOException {
    return FleetDir.read(dir.tokensFile(), Tokens.class);
  }

  /** {@code what} names the call, should it fail. */
  JsonNode call(String method, String path, String body, String what)
      throws IOException, InterruptedException {
    var troubles = new StringBuilder();
    for (String token : candidateTokens()) {
      try {
        return call(token, method, path, body, what);
      } catch (Denied denied) {
        troubles.append(denied.getMessage());
      }
    }
    throw new BadConfig(
        "The fleet takes no token here for the admin's. If the one in %s has been revoked, put another in TALLYMARK_TOKEN.%s"
            .formatted(dir.tokensFile(), troubles));
  }

  /** The environment's may be an analyst's, for other commands, and the founding one be revoked. */
  private List<String> candidateTokens() throws IOException {
    var candidates = new LinkedHashSet<String>();
    if (System.getenv("TALLYMARK_TOKEN") instanceof String token && !token.isBlank()) {
      candidates.add(token.strip());
    } else if (System.getenv("TALLYMARK_TOKEN_FILE") instanceof String file
        && Files.isRegularFile(Path.of(file))) {
      candidates.add(Files.readString(Path.of(file)).strip());
    }
    candidates.removeIf(token -> !token.matches("\\p{Graph}+"));
    candidates.add(tokens().admin());
    return List.copyOf(candidates);
  }

  /** No node took the call, and some node refused its token. */
  private static final class Denied extends Exception {
    Denied(String replies) {
      super(replies);
    }
  }

  private JsonNode call(String token, String method, String path, String body, String what)
      throws IOException, InterruptedException, Denied {
    FleetConfig config = dir.config();
    var keys = new Keys(dir);
    var troubles = new StringBuilder();
    boolean denied = false;
    // The client may be shared, so it is not closed.
    HttpClient http = Trust.of(keys.authority()).http();
    var change = new ConditionalChange();
    for (String tally : config.tallies()) {
      var request =
          HttpRequest.newBuilder(URI.create(keys.url(config.process(tally)) + path))
              .header("Authorization", "Bearer " + token)
              .timeout(PATIENCE)
              .method(method, BodyPublishers.ofString(body));
      try {
        ConditionalChange.Reply reply = change.attempt(request.build(), one -> send(http, one));
        if (reply.status() / 100 == 2) {
          return Json.MAPPER.readTree(reply.body());
        }
        if (List.of(400, 404, 409, 412).contains(reply.status())) {
          throw new BadConfig(
              Json.MAPPER.readTree(reply.body()).path("detail").asString(reply.body()));
        }
        denied |= reply.status() == 401 || reply.status() == 403;
        troubles.append("\n  " + tally + ": " + reply.body().strip());
      } catch (IOException e) {
        troubles.append("\n  " + tally + ": " + e);
      }
    }
    if (denied) {
      throw new Denied(troubles.toString());
    }
    throw new BadConfig(
        "No tally node confirmed " + what + ". Run this again when they are up." + troubles);
  }

  private static ConditionalChange.Reply send(HttpClient http, HttpRequest request)
      throws IOException, InterruptedException {
    HttpResponse<String> response = http.send(request, BodyHandlers.ofString());
    return ConditionalChange.Reply.of(response, response.body());
  }

  /** What the node says of its health, with any status, or nothing if it cannot be reached. */
  Optional<JsonNode> health(Endpoint node) throws IOException, InterruptedException {
    return health(dir, node);
  }

  /** The same on any host, since it takes no token. */
  static Optional<JsonNode> health(FleetDir dir, Endpoint node)
      throws IOException, InterruptedException {
    var keys = new Keys(dir);
    HttpClient http = Trust.of(keys.authority()).http();
    var request =
        HttpRequest.newBuilder(URI.create(keys.url(node) + "/v1/health")).timeout(HEALTH_PATIENCE);
    try {
      return Optional.of(
          Json.MAPPER.readTree(http.send(request.build(), BodyHandlers.ofString()).body()));
    } catch (IOException | JacksonException _) {
      return Optional.empty();
    }
  }

  /** Whether its port takes connections, as that of a paused or very slow process does. */
  static boolean listens(Endpoint node) {
    try (var socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(node.host(), node.httpPort()), (int) HEALTH_PATIENCE.toMillis());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** When the certificate in the node's key file was issued. */
  long certifiedAt(Endpoint node) throws IOException {
    try {
      return new Keys(dir).of(node).orElseThrow().issuedAt();
    } catch (CertificateException e) {
      throw new BadConfig("The key file of " + node.name() + " is damaged: " + e.getMessage());
    }
  }

  void revoke(String node, long issuedBefore) throws IOException, InterruptedException {
    call(
        "PUT",
        "/v1/revocations/" + node,
        Json.object().put("issued_before", issuedBefore).toString(),
        "the revocation");
  }
}
