package dev.tallymark.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.In;
import dev.tallymark.server.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.event.Level;
import tools.jackson.databind.JsonNode;

class JsonLoggerTest {
  private final List<String> lines = new ArrayList<>();
  private final Logger log = new JsonLogger("t0", "dev.tallymark.Halt", Level.INFO, lines::add);

  @Test
  void anEventIsOneLineWhateverItSays() {
    log.debug("unheard");
    log.warn("suspended {}: {}", "p\n{\"level\":\"ERROR\"}", "too much");

    assertThat(lines).singleElement().asString().doesNotContain("\n");
    JsonNode line = Json.MAPPER.readTree(lines.getFirst());
    assertThat(line.get("level").asString()).isEqualTo("WARN");
    assertThat(line.get("event").asString()).isEqualTo("suspended {}: {}");
    assertThat(line.get("message").asString()).endsWith("\"}: too much");
  }

  @Test
  void anExceptionThatQuotesItsInputIsNamedAndNotQuoted() {
    var quoting = new NumberFormatException("For input string: \"Jane Doe\"");
    log.error("failed", new IOException(quoting));
    log.error("failed", new In.Malformed("ends early"));

    assertThat(lines.getFirst())
        .contains("NumberFormatException", "JsonLoggerTest.java")
        .doesNotContain("Jane");
    assertThat(lines.getLast()).contains("ends early");
  }
}
