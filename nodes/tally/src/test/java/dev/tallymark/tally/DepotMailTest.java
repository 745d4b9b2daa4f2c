package dev.tallymark.tally;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.World;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepotMailTest {
  private static final FlowName FLOW = new FlowName(1, 2);

  private final World world = new World(1);
  private final List<Integer> deliveries = new ArrayList<>();
  private final DepotMail mail =
      world
          .start("t0", host -> new DepotMail(host.clock(), all -> deliveries.add(all.size())))
          .node();

  @Test
  void aTrickleOfRowsWakesTheTwinOnceInEachSpacing() {
    mail.spaceBy(20);
    for (int millis = 0; millis < 1_000; millis++) {
      add(new Forward.Data(FLOW, millis, new byte[100]));
      world.run(1);
    }
    world.run(20);
    assertThat(deliveries).hasSizeBetween(50, 52).startsWith(1);
    assertThat(deliveries.stream().mapToInt(size -> size).sum()).isEqualTo(1_000);
  }

  @Test
  void aSealOrALongMessageGoesAtOnceWithAllBeforeIt() {
    mail.spaceBy(20);
    for (Forward pressing :
        List.of(
            new Forward.Data(FLOW, 1, new byte[1]),
            new Forward.Seal(FLOW, 1, 1, new byte[0]),
            new Forward.Data(FLOW, 2, new byte[32 << 10]))) {
      add(new Forward.Data(FLOW, 1, new byte[1]));
      add(pressing);
      world.run(1);
    }
    assertThat(deliveries).containsExactly(2, 2, 2);
  }

  private void add(Forward message) {
    mail.add(
        new DepotMail.Letter(
            new Route(Lane.founding(Priority.NORMAL), Route.DEPOT, 0), "d000-a", message));
  }
}
