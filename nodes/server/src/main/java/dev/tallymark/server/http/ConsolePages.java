package dev.tallymark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.server.config.Tokens;
import io.netty.buffer.Unpooled;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The console's files. They hold nothing of the fleet, so they take no token. */
final class ConsolePages {
  private static final Pattern ASSET = Pattern.compile("[\\w-]{1,80}\\.(js|css|svg)");
  private static final Map<String, String> TYPES =
      Map.of("js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  // The editor makes its own style sheet, hence the nonce. No script is allowed by it.
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self' 'nonce-%s'; img-src 'self' data:;"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private static final String ABSENT =
      """
      <!doctype html>
      <html lang="en"><meta charset="utf-8"><title>Tallymark</title>
      <h1>This node was built without the console</h1>
      <p>Everything else works: see <code>docs/api.md</code>.</p>
      <p>To get the console, install Node.js 20.19 or later with npm, run <code>bin/mvn -Dquick package</code>,
      and start the fleet again with <code>bin/tallymark down</code> and <code>up</code>.</p>
      </html>
      """;

  private final Map<String, byte[]> files = new ConcurrentHashMap<>();

  void page(Exchange exchange) {
    String nonce = Tokens.fresh();
    reply(
        exchange,
        "text/html",
        "no-store",
        nonce,
        () ->
            file("index.html")
                .map(page -> new String(page, UTF_8).replace("CSP_NONCE", nonce))
                .orElse(ABSENT)
                .getBytes(UTF_8));
  }

  void asset(Exchange exchange) {
    String name = exchange.path("file");
    if (!ASSET.matcher(name).matches()) {
      throw unknown();
    }
    // A file's name has a hash of its contents.
    reply(
        exchange,
        requireNonNull(TYPES.get(name.substring(name.indexOf('.') + 1))),
        "max-age=31536000, immutable",
        Tokens.fresh(),
        () -> file("assets/" + name).orElseThrow(ConsolePages::unknown));
  }

  private static void reply(
      Exchange exchange, String type, String caching, String nonce, Callable<byte[]> read) {
    // Strangers ask for these, and a reply is counted only once it is written. So until then it
    // must have no copy of its own.
    Future<Buffer> body =
        exchange
            .loop()
            .vertx()
            .executeBlocking(() -> BufferInternal.buffer(Unpooled.wrappedBuffer(read.call())));
    // A 404 must not be kept.
    body.onSuccess(
        _ -> exchange.step(() -> exchange.response().putHeader("Cache-Control", caching)));
    exchange
        .response()
        .putHeader("Content-Security-Policy", POLICY.formatted(nonce))
        .putHeader("X-Content-Type-Options", "nosniff")
        .putHeader("Referrer-Policy", "no-referrer");
    exchange.reply(type + "; charset=utf-8", body);
  }

  private Optional<byte[]> file(String name) {
    return Optional.ofNullable(files.computeIfAbsent(name, ConsolePages::read));
  }

  /** A fleet's processes share a class path, so the console's jar is named apart from it. */
  private static byte @Nullable [] read(String name) {
    String jar = System.getProperty("tallymark.console");
    try (var loader =
            new URLClassLoader(
                jar == null ? new URL[0] : new URL[] {Path.of(jar).toUri().toURL()});
        InputStream content = loader.getResourceAsStream("console/" + name)) {
      return content == null ? null : content.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Problem unknown() {
    return new Problem(404, "The console has no such file. Load the page again.");
  }
}
