package dev.tallymark.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.net.http.HttpResponse;
import tools.jackson.databind.JsonNode;

/** An HTTP reply. */
public record Reply(HttpResponse<String> response) {
  public String etag() {
    return response.headers().firstValue("ETag").orElseThrow();
  }

  public int status() {
    return response.statusCode();
  }

  public String text() {
    return response.body();
  }

  public JsonNode json() {
    return Json.MAPPER.readTree(text());
  }

  /** Checks the status, and that an error has the documented form. */
  public Reply is(int status) {
    assertThat(status()).as("%s: %s", response.request(), text()).isEqualTo(status);
    if (status >= 400) {
      assertThat(response.headers().firstValue("Content-Type"))
          .hasValue("application/problem+json");
      assertThat(json().path("detail").asString("")).isNotBlank();
    }
    return this;
  }

  /** It has these members, and perhaps others. */
  public void includes(String json) {
    assertThat(json().properties()).containsAll(Json.MAPPER.readTree(json).properties());
  }

  public void has(String json) {
    assertThat(is(200).json()).isEqualTo(Json.MAPPER.readTree(json));
  }
}
