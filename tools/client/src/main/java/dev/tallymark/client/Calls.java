package dev.tallymark.client;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;

/**
 * Any call of the HTTP interface, with the usual retries. It is for those with no method of their
 * own.
 */
public final class Calls {
  private final Nodes nodes;
  private final BiConsumer<URI, IOException> onFailure;

  /** {@code onFailure} hears of each attempt that ends without a definite reply. */
  public Calls(
      List<URI> urls,
      String token,
      Patience patience,
      Trust trust,
      BiConsumer<URI, IOException> onFailure) {
    nodes = new Nodes(urls, token, patience, trust);
    this.onFailure = onFailure;
  }

  public JsonNode get(String path) throws IOException, InterruptedException {
    return call("GET", path, "");
  }

  /** For what the caller can do without. It asks each node once at most. */
  public Optional<JsonNode> getIfServed(String path) throws Refused, InterruptedException {
    return nodes.getIfServed(path);
  }

  /** Posts the first of these lines: all of them, unless the line to the node is too slow. */
  public Posted postLines(String path, List<String> lines, IdempotencyKeys keys)
      throws IOException, InterruptedException {
    return nodes.postLines(path, lines, keys, onFailure);
  }

  /** {@code PUT /v1/sources}, which goes on if another source's change comes between. */
  public JsonNode changeSources(JsonNode change) throws IOException, InterruptedException {
    return SourceClient.put(nodes, change);
  }

  public JsonNode call(String method, String path, String body)
      throws IOException, InterruptedException {
    return nodes.call(method, path, body, onFailure);
  }
}
