package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SourceOffset;
import dev.tallymark.depot.SourceState;
import dev.tallymark.depot.SourceStep;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A site keeps its sources' offsets and notes for good. */
class SourceOffsetsTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void theyOutliveRetentionEachLostDiskAndAPowerCut() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(10 * HOUR), OptionalLong.empty()));
    change("d000-b", SourceState.ofNotes(Map.of("g/scans", "first", "g//closes", "only")));
    change("d000-a", SourceState.ofNotes(Map.of("g/scans", "second")));
    var offsets = new HashMap<String, SourceOffset>();
    for (int partition = 0; partition < 1_000; partition++) {
      offsets.put("g/scans/" + partition, new SourceOffset("id", 2, partition, HOUR));
    }
    var rows = List.of(Values.encode(List.of("P", "d000", HOUR, "r", "arrive", 0L, "s")));
    var step = new SourceStep(Map.of(), offsets);
    assertThat(
            call(
                "d000-b",
                (node, done) ->
                    node.appendFromSource(Depot.Origin.TRUSTED, step, 0, rows, false, done)))
        .isInstanceOf(Depot.Acked.class);
    long noted = fleet.member("d000-a").node().log().length();
    for (int hour = 20; hour <= 100; hour += 20) {
      fleet.scan("P", "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000");
      fleet.world.run(30_000);
    }
    assertThat(fleet.member("d000-a").node().log().start()).isGreaterThan(noted + 2);

    for (String node : ScriptedFleet.site("d000")) {
      fleet.member(node).crash();
      fleet.member(node).wipe();
      fleet.member(node).start();
      fleet.world.run(20_000);
    }
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).powerCut());
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    var all =
        new SourceState(Map.of("g/scans", "second", "g//closes", "only"), offsets, Map.of(), 2);
    assertThat(change("d000-a", SourceState.NONE)).isEqualTo(new Depot.Sources(all));

    assertThat(close(Map.of("g/scans/7", new SourceOffset("id", 2, 8, HOUR))))
        .isEqualTo(new Depot.BehindSource());
    assertThat(close(offsets)).isEqualTo(new Depot.Closed(101 * HOUR));
  }

  @Test
  void aDelayedChangeUndoesNoLaterOne() {
    SourceState first = SourceState.ofNotes(Map.of("g/scans", "first")).atRevision(1);
    SourceState second = SourceState.ofNotes(Map.of("g/scans", "second")).atRevision(2);
    change("d000-a", first);
    change("d000-a", second);

    assertThat(change("d000-b", first)).isEqualTo(new Depot.Sources(second));
  }

  private Depot.Reply close(Map<String, SourceOffset> after) {
    return call(
        "d000-b",
        (node, done) ->
            node.closeFromSource(
                SourceStep.ofClose(after, List.of()), 101 * HOUR, List.of(0), done));
  }

  private Depot.Reply change(String member, SourceState change) {
    return call(member, (node, done) -> node.changeSources(change, done));
  }

  private Depot.Reply call(String member, BiConsumer<Depot, Consumer<Depot.Reply>> call) {
    var replies = new ArrayList<Depot.Reply>();
    fleet.member(member).call(node -> call.accept(node, replies::add));
    fleet.settle();
    return replies.getFirst();
  }
}
