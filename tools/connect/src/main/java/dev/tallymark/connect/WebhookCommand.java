package dev.tallymark.connect;

import dev.tallymark.input.SettingsFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tallymark connect webhook}. */
@Command(
    name = "webhook",
    sortOptions = false,
    description =
        "Posts each answer of some programs to a URL, with an Idempotency-Key, until it is taken.")
final class WebhookCommand implements Callable<Integer> {
  @Option(names = "--to", required = true, paramLabel = "URL", description = "Where to post.")
  private URI url;

  @Option(
      names = "--status-to",
      paramLabel = "URL",
      description = "Where to post when a program is suspended or resumed.")
  private Optional<URI> statusUrl = Optional.empty();

  @Option(
      names = "--header-file",
      paramLabel = "FILE",
      description = "More headers, one `Name: value` on each line, such as Authorization.")
  private @Nullable Path headerFile;

  @Option(
      names = "--timeout",
      paramLabel = "SPAN",
      description = "How long to wait for one reply (default: 10s).")
  private Duration timeout = Duration.ofSeconds(10);

  @Mixin private RelayOptions relay;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var webhook = new Webhook(url, statusUrl, headers(), timeout);
    relay.run(() -> webhook);
    return 0;
  }

  private Map<String, String> headers() throws IOException {
    var headers = new LinkedHashMap<String, String>();
    List<String> lines =
        headerFile == null ? List.of() : SettingsFile.text(headerFile).lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String[] parts = lines.get(i).split(":", 2);
      if (parts.length == 2 && isAllowed(parts[0].strip(), parts[1].strip())) {
        headers.put(parts[0].strip(), parts[1].strip());
      } else if (!lines.get(i).isBlank()) {
        throw new Stop(
            "Line %d of %s must be `Name: value`, in Latin-1. Connection, Content-Length, Expect, Host and Upgrade cannot be set."
                .formatted(i + 1, headerFile));
      }
    }
    return headers;
  }

  /** The client's own error quotes the value. */
  private static boolean isAllowed(String name, String value) {
    try {
      var _ = HttpRequest.newBuilder().header(name, value);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
