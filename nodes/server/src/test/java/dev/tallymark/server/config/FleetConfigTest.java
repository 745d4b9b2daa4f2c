package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Retention;
import dev.tallymark.server.Json;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FleetConfigTest {
  @Test
  void aFileOfFormats10HasPurgedNothing() {
    String file =
        """
        {"secret": "s", "tokenHashes": {}, "foundingTallies": [], "shards": [], "nodes": [],
         "retention": {"factsMillis": 5, "answersMillis": null, "expiredThrough": -9223372036854775808}}
        """;

    assertThat(Json.MAPPER.readValue(file, FleetConfig.class).retention())
        .isEqualTo(Retention.FOR_EVER.keeping(OptionalLong.of(5), OptionalLong.empty()));
  }
}
