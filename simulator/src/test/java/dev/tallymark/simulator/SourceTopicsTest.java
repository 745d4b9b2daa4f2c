package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A depot remembers which topics its sources read. */
class SourceTopicsTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void theIdsOutliveRetentionALostDiskAndAPowerCut() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(10 * HOUR), OptionalLong.empty()));
    note("d000-b", Map.of("g/scans", "first", "g/holds", "only"));
    note("d000-a", Map.of("g/scans", "second"));
    long noted = fleet.member("d000-a").node().log().length();
    for (int hour = 20; hour <= 100; hour += 20) {
      fleet.scan("P", "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000");
      fleet.world.run(30_000);
    }
    assertThat(fleet.member("d000-a").node().log().start()).isGreaterThan(noted + 2);

    fleet.member("d000-a").crash();
    fleet.member("d000-a").wipe();
    fleet.member("d000-a").start();
    fleet.world.run(20_000);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).powerCut());
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    assertThat(note("d000-a", Map.of())).isEqualTo(Map.of("g/scans", "second", "g/holds", "only"));
  }

  @Test
  void aScannerCannotMakeThemLarge() {
    for (int i = 0; i < 20; i++) {
      note("d000-a", Map.of("g/" + i, "x".repeat(2_000)));
    }
    assertThat(note("d000-b", Map.of())).containsOnlyKeys("g/16", "g/17", "g/18", "g/19");
  }

  private Map<String, String> note(String member, Map<String, String> news) {
    var replies = new ArrayList<Optional<Map<String, String>>>();
    fleet.member(member).call(node -> node.noteSources(news, replies::add));
    fleet.settle();
    return replies.getFirst().orElseThrow();
  }
}
