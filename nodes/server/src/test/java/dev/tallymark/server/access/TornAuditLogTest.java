package dev.tallymark.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TornAuditLogTest {
  @TempDir Path temp;

  @Test
  void anActAfterATornLineHasALineOfItsOwn() throws IOException {
    Path file = Files.writeString(temp.resolve("audit.jsonl"), "{\"time\":\"2027-01");
    var log = new AuditLog(file);

    log.note(Json.object().put("by", "ann"));
    log.note(Json.object().put("by", "bob"));

    assertThat(Files.readAllLines(file).stream().skip(1))
        .map(line -> Json.MAPPER.readTree(line).path("by").asString())
        .containsExactly("ann", "bob");
  }
}
