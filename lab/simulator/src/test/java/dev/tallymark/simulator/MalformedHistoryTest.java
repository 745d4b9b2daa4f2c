package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.LenientWatchdog;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A twin finds a malformed row only as it appends it, when later seals have been taken too. */
class MalformedHistoryTest {
  private static final int HOURS = 300;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Set<String> misled = new HashSet<>();

  @Test
  void itsFlowBeginsAgainAndNoSealCountsTheRowsThatWereDropped() {
    var expected = new ArrayList<String>();
    for (int hour = 1; hour <= HOURS; hour++) {
      for (String depot : List.of("d000", "d001")) {
        expected.add(depot + " at " + hour);
        fleet.scan(expected.getLast(), depot, hour * HOUR, "arrive");
      }
      fleet.close(hour * HOUR, "d000", "d001");
    }
    fleet.close((HOURS + 30) * HOUR, "d000", "d001");
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).watchWith(new LenientWatchdog());
      fleet.tally(node).crash();
      fleet.tally(node).start();
      fleet.world.run(15_000);
    }
    fleet.world.network().tap(this::overtakeTheFirstRows);

    fleet.catalog.apply(new Change.AddProgram("missing", example("missing"), 0, true));
    fleet.world.run(30_000);

    assertThat(misled).containsExactlyInAnyOrder("t0", "t1");
    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("missing"))))
        .map(answer -> (String) answer.getFirst())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  /**
   * Each twin first gets one message of d000 with its rows a byte short, and so drops the real one.
   */
  private void overtakeTheFirstRows(Envelope message) {
    if (message.topic() != Topic.FLOW || !message.from().startsWith("d000")) {
      return;
    }
    var in = new In(message.body());
    Route route = Route.read(in);
    if (route.isBackfill()
        && Forward.read(in) instanceof Forward.Data data
        && Item.readAll(Squeeze.unpack(data.body())).getFirst() instanceof Item.Rows rows
        && misled.add(message.to())) {
      byte[] cut = Arrays.copyOf(rows.rows(), rows.rows().length - 1);
      var items = new Out();
      Item.Rows.writeHead(
          items, rows.arrangement(), rows.position(), rows.firstFact(), rows.count(), cut.length);
      Out body = route.start();
      new Forward.Data(data.flow(), data.number(), Squeeze.pack(items.raw(cut).toBytes()))
          .write(body);
      fleet
          .world
          .network()
          .replay(new Envelope(message.from(), message.to(), Topic.FLOW, body.toBytes()));
    }
  }
}
