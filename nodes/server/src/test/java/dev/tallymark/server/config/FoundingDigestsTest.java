package dev.tallymark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node does not start on another schema or table than the fleet was founded with. */
class FoundingDigestsTest {
  private static final String SCHEMA =
      """
      .stream s(pin: symbol private, depot: symbol owner, at: time clock, grams: number = 1)
      .static region(depot: symbol, name: symbol)
      """;

  @TempDir private Path temp = Path.of("");

  @BeforeEach
  void found() throws IOException {
    Files.createDirectories(dir().statics());
    Files.writeString(dir().schemaFile(), SCHEMA);
    Files.writeString(table(), "d000\tnorth\nd001\tsouth\n");
    FoundingDigests.recordIfAbsent(dir());
  }

  @Test
  void anEditedOrMissingTableIsRefused() throws IOException {
    Files.writeString(table(), "d000\teast\nd001\tsouth\n");
    FoundingDigests.recordIfAbsent(dir());
    assertThatThrownBy(this::start).hasMessageContaining("region.facts");
    Files.delete(table());
    assertThatThrownBy(this::start).hasMessageContaining("region.facts");
  }

  @ParameterizedTest
  @CsvSource({"' private', ''", "= 1, = 2", "grams, kilos", "number, unsigned"})
  void anEditedSchemaIsRefused(String old, String replacement) throws IOException {
    Files.writeString(dir().schemaFile(), SCHEMA.replace(old, replacement));
    assertThatThrownBy(this::start).hasMessageContaining("schema.dl");
  }

  @Test
  void commentsLineEndsAndTheOrderOfRowsDoNotCount() throws IOException {
    Files.writeString(dir().schemaFile(), "// Ours.\n" + SCHEMA.replace("\n", "\r\n"));
    Files.writeString(table(), "d001\tsouth\r\nd000\tnorth\r\nd001\tsouth");
    start();
  }

  /** If this changed, no node would start after an upgrade. */
  @Test
  void theDigestsAreTheSameInEveryBuild() {
    assertThat(dir().foundingDigestsFile())
        .content()
        .contains(
            "9dfa6004beeefe1ebd5389c46e68613cd4b4fafe0ee9a42b2f7cf693e2ea9fc9",
            "58738195b6e9451ae0aafdcaffccc2aea2f9f11ff3ed6da952f6c859639b3ef4");
  }

  @Test
  void anUpgradedFleetKeepsTheDigestsIfTheirFileIsLost() throws IOException {
    FleetDir.writeJson(dir().fleetFile(), configWithNoDigests());
    FoundingDigests.recordIfAbsent(dir());
    Files.delete(dir().foundingDigestsFile());
    Files.writeString(table(), "d000\teast\n");

    assertThatThrownBy(() -> Inputs.genesis(dir(), dir().config()))
        .hasMessageContaining("region.facts");
    FoundingDigests.recordIfAbsent(dir());
    assertThatThrownBy(this::start).hasMessageContaining("region.facts");
  }

  private void start() throws IOException {
    assertThat(Inputs.genesis(dir(), configWithNoDigests()).statics()).containsKey("region");
  }

  private static FleetConfig configWithNoDigests() {
    var here = List.of(Address.LOOPBACK);
    var blueprint = new Blueprint(1, 0, 1, 1, OptionalLong.empty(), false, here, here);
    var ports = new AtomicInteger(1);
    return blueprint.place(Tokens.create(blueprint.depotNames()), _ -> ports.incrementAndGet());
  }

  private FleetDir dir() {
    return new FleetDir(temp);
  }

  private Path table() {
    return dir().statics().resolve("region.facts");
  }
}
