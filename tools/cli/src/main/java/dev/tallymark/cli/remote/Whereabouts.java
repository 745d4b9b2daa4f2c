package dev.tallymark.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.client.Patience;
import dev.tallymark.client.Trust;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The options that say where a fleet is. Each falls back on the environment. */
final class Whereabouts {
  @Option(
      names = {"-c", "--cluster"},
      paramLabel = "PATH",
      description =
          "The fleet's cluster.json, or its directory. Default: TALLYMARK_CLUSTER, or ./cluster.json.")
  private @Nullable String cluster;

  @Option(
      names = "--url",
      paramLabel = "URL[,URL]",
      description = "The nodes to call, instead. Default: TALLYMARK_URL.")
  private @Nullable String urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Holds the token. Default: TALLYMARK_TOKEN, TALLYMARK_TOKEN_FILE, or the least token in cluster.json that will do.")
  private @Nullable String tokenFile;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description = "The token itself. Others on this machine can see it.")
  private @Nullable String token;

  // Allows the calls that only the admin may make. It is off so that a command uses the least token
  // that will do. Turn it on when a call is refused for lack of that role (docs/cli.md). The gain
  // was not measured, and no journal entry covers this switch.
  @Option(names = "--admin", description = "Uses the admin's token in cluster.json.")
  private boolean admin;

  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description =
          "The fleet's authority.pem, for TLS. Default: TALLYMARK_AUTHORITY, or that in cluster.json.")
  private @Nullable String authority;

  @Option(
      names = "--timeout",
      paramLabel = "SPAN",
      converter = Times.SpanConverter.class,
      description = "How long a call is tried again. Default: 20s, and 5m for ingest.")
  private @Nullable Duration timeout;

  Fleet find(Duration usualTimeout, BiConsumer<URI, IOException> onFailure) {
    // A place that is named here sets aside every place in the environment, so that one fleet's
    // cluster.json does not hand its tokens to another's URL.
    boolean named = cluster != null || urls != null;
    Optional<String> nodes = named ? Optional.ofNullable(urls) : environment("URL");
    Optional<String> file = named ? Optional.ofNullable(cluster) : environment("CLUSTER");
    if (nodes.isEmpty() && file.isEmpty()) {
      if (!Files.exists(Path.of("cluster.json"))) {
        throw Failure.usage(
            "Which fleet? Give --cluster DIR or --url URL, or set TALLYMARK_CLUSTER or TALLYMARK_URL.");
      }
      file = Optional.of(".");
    }
    JsonNode json = file.map(Whereabouts::readCluster).orElseGet(Json::object);
    return new Fleet(
        json,
        nodes.stream().flatMap(all -> Stream.of(all.split(","))).map(Whereabouts::url).toList(),
        token(json),
        trust(json),
        new Patience(
            Patience.DEFAULT.attempt(),
            Objects.requireNonNullElse(timeout, usualTimeout),
            Patience.DEFAULT.silence()),
        onFailure);
  }

  private Optional<String> token(JsonNode json) {
    if (admin) {
      return Optional.of(
          json.path("token")
              .stringValueOpt()
              .orElseThrow(
                  () -> Failure.usage("--admin takes a cluster.json that has the admin's token.")));
    }
    Optional<String> given =
        Optional.ofNullable(token)
            .or(() -> Optional.ofNullable(tokenFile).map(Whereabouts::read))
            .or(() -> environment("TOKEN"))
            .or(() -> environment("TOKEN_FILE").map(Whereabouts::read))
            .map(String::strip);
    if (given.isPresent() && !given.get().matches("\\p{Graph}+")) {
      throw Failure.usage("That is not a token. A token's file holds it alone, on one line.");
    }
    return given;
  }

  private Trust trust(JsonNode json) {
    try {
      return Trust.of(
          Optional.ofNullable(authority)
              .or(() -> environment("AUTHORITY"))
              .map(Whereabouts::read)
              .or(() -> json.path("authority").stringValueOpt()));
    } catch (IllegalArgumentException _) {
      throw Failure.usage("The authority is not a certificate in PEM form.");
    }
  }

  private static JsonNode readCluster(String place) {
    Path file = Files.isDirectory(Path.of(place)) ? Path.of(place, "cluster.json") : Path.of(place);
    try {
      JsonNode json = Json.MAPPER.readTree(read(file.toString()));
      if (json.path("nodes").isArray()) {
        return json;
      }
    } catch (JacksonException _) {
      // Its message would quote the file, which has tokens.
    }
    throw Failure.usage(file + " is not a cluster.json.");
  }

  private static URI url(String text) {
    if (!text.strip().matches("https?://[\\w.:\\[\\]-]+/?")) {
      throw Failure.usage(
          "`" + text + "` is not a node's URL, such as https://tally1.example.com:7400.");
    }
    return URI.create(text.strip());
  }

  private static Optional<String> environment(String name) {
    return Optional.ofNullable(System.getenv("TALLYMARK_" + name))
        .filter(value -> !value.isBlank());
  }

  static String read(String file) {
    try {
      return file.equals("-")
          ? UTF_8.newDecoder().decode(ByteBuffer.wrap(System.in.readAllBytes())).toString()
          : Files.readString(Path.of(file));
    } catch (IOException e) {
      throw Failure.ofFile(file, e);
    }
  }
}
