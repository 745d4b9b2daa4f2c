package dev.tallymark.server.http;

import dev.tallymark.server.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.vertx.core.http.HttpServerResponse;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An error as RFC 9457 has it. Thrown by a handler, it becomes the reply. */
public final class Problem extends RuntimeException {
  static final String CONTENT_TYPE = "application/problem+json";

  private final int status;
  private final ObjectNode body;
  private final Map<String, String> headers = new LinkedHashMap<>();

  /** {@code detail} says what to do about it, and never repeats a fact's values. */
  public Problem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
    body =
        Json.object()
            .put("type", "about:blank")
            .put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
            .put("status", status)
            .put("detail", detail);
    if (status == 429 || status == 503) {
      headers.put("Retry-After", "1");
    }
  }

  static Problem unavailable(String reason) {
    return new Problem(
        503, "This node cannot serve now: " + reason + ". Try again, here or at another node.");
  }

  static Problem cutShort(String reason) {
    return unavailable(reason + ". The call may or may not have taken effect");
  }

  static Problem noQuorum() {
    return new Problem(
        503,
        "Most of the tally nodes could not be reached, so the change may or may not take effect. Send it again.");
  }

  static Problem overloaded() {
    return new Problem(429, "This node has too much under way. Send the request again shortly.");
  }

  Problem with(String member, Object value) {
    body.set(member, Json.tree(value));
    return this;
  }

  Problem header(String name, String value) {
    headers.put(name, value);
    return this;
  }

  int status() {
    return status;
  }

  JsonNode body() {
    return body;
  }

  void send(HttpServerResponse response) {
    headers.forEach(response::putHeader);
    response.setStatusCode(status).putHeader("Content-Type", CONTENT_TYPE).end(body + "\n");
  }
}
