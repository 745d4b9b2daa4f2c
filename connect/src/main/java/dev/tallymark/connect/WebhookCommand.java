package dev.tallymark.connect;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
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
        "Posts each of a program's answers to a URL, with an Idempotency-Key, until it is taken.")
final class WebhookCommand implements Callable<Integer> {
  @Option(names = "--to", required = true, paramLabel = "URL", description = "Where to post.")
  private URI url;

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

  @Mixin private Relay relay;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (url.getHost() == null
        || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
      throw new Stop("--to takes an http or https URL.");
    }
    var headers = new LinkedHashMap<String, String>();
    for (String line : headerFile == null ? List.<String>of() : Files.readAllLines(headerFile)) {
      String[] parts = line.split(":", 2);
      if (parts.length == 2) {
        headers.put(parts[0].strip(), parts[1].strip());
      } else if (!line.isBlank()) {
        throw new Stop("Each line of " + headerFile + " must be `Name: value`.");
      }
    }
    relay.run(new Webhook(url, headers, timeout));
    return 0;
  }
}
