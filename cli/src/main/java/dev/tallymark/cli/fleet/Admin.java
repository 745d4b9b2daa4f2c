package dev.tallymark.cli.fleet;

import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Keys;
import dev.tallymark.server.config.Tokens;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** Calls a running fleet with the admin's token, at whichever tally node answers. */
record Admin(FleetDir dir) {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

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
    FleetConfig config = dir.config();
    String token = tokens().admin();
    var keys = new Keys(dir);
    var troubles = new StringBuilder();
    // The client may be shared, so it is not closed.
    HttpClient http = Trust.of(keys.authority()).http();
    for (String tally : config.tallies()) {
      var request =
          HttpRequest.newBuilder(URI.create(keys.url(config.process(tally)) + path))
              .header("Authorization", "Bearer " + token)
              .timeout(PATIENCE)
              .method(method, BodyPublishers.ofString(body));
      try {
        HttpResponse<String> reply = http.send(request.build(), BodyHandlers.ofString());
        if (reply.statusCode() / 100 == 2) {
          return Json.MAPPER.readTree(reply.body());
        }
        if (reply.statusCode() == 400 || reply.statusCode() == 409) {
          throw new BadConfig(
              Json.MAPPER.readTree(reply.body()).path("detail").asString(reply.body()));
        }
        troubles.append("\n  " + tally + ": " + reply.body().strip());
      } catch (IOException e) {
        troubles.append("\n  " + tally + ": " + e);
      }
    }
    throw new BadConfig(
        "No tally node confirmed " + what + ". Run this again when they are up." + troubles);
  }
}
