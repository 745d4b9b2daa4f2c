package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowQueueTest {
  private static final FlowName FLOW = new FlowName(1, 2);
  private static final long LARGE_STATE = 1L << 30;

  private record Depot(FlowQueue queue, long horizon) implements OldestFirst.Flow {}

  @Test
  void repeatsDoNotMakeItGrow() {
    var queue = new FlowQueue(0);
    Forward.Data data = data();
    for (int serial = 1; serial <= 100; serial++) {
      queue.add("d", data, 0);
      queue.add("d", new Forward.Seal(FLOW, serial, 1, new byte[0]), 0);
      queue.add("d", new Forward.Probe(FLOW, 1, 1), 0);
    }
    assertThat(queue.remove(0).body()).isSameAs(data);
    assertThat(((Forward.Seal) queue.remove(0).body()).serial()).isEqualTo(100);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void theFlowAtTheEarliestCloseGoesFirst() {
    Depot early = waitingAt(10);
    assertThat(new OldestFirst<Depot>().next(List.of(waitingAt(20), early), 0, 0)).contains(early);
  }

  @Test
  void withMuchStateNoFlowRunsFarAheadOfOneThatIsStillSending() {
    Depot ahead = waitingAt(OldestFirst.LEAD_MILLIS + 1);
    List<Depot> flows = List.of(ahead, new Depot(new FlowQueue(0), 0));
    assertThat(new OldestFirst<Depot>().next(flows, 0, 0)).contains(ahead);
    assertThat(new OldestFirst<Depot>().next(flows, LARGE_STATE, 0)).isEmpty();
    assertThat(new OldestFirst<Depot>().next(flows, LARGE_STATE, 5_000)).contains(ahead);
  }

  private static Depot waitingAt(long horizon) {
    var queue = new FlowQueue(0);
    queue.add("d", data(), 0);
    return new Depot(queue, horizon);
  }

  private static Forward.Data data() {
    return new Forward.Data(FLOW, 1, new byte[0]);
  }
}
