package dev.tallymark.seal.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutflowTest {
  private static final FlowName NAME = new FlowName(1, 2);

  private final List<Forward> sent = new ArrayList<>();
  private final Outflow flow = new Outflow(NAME, sent::add);

  @Test
  void aSealThatWaitsAtTheReceiverIsSeldomRepeated() {
    flow.seal(new byte[1], 0);
    for (long now = 0; now < 10_000; now++) {
      if (now >= flow.due()) {
        flow.repeat(now);
        flow.heardBusy(now);
        flow.receive(ackOfSeal(0), now); // as a greeting would draw
      }
    }
    assertThat(sent).hasSizeBetween(3, 5);
  }

  @Test
  void onceTheQueueHasMovedALostSealIsRepeatedSoon() {
    flow.seal(new byte[1], 0);
    flow.heardBusy(100);
    flow.seal(new byte[2], 110);
    flow.receive(ackOfSeal(1), 120);

    assertThat(flow.due()).isLessThan(300);
  }

  @Test
  void aScaledWindowTakesMoreBytesButNoMoreMessages() {
    flow.scaleWindow(4);
    for (int i = 0; i < 5; i++) {
      flow.send(new byte[Outflow.WINDOW_BYTES], 0);
    }
    assertThat(sent).hasSize(4);

    sent.clear();
    var small = new Outflow(NAME, sent::add);
    small.scaleWindow(4);
    for (int i = 0; i <= Held.WINDOW; i++) {
      small.send(new byte[1], 0);
    }
    assertThat(sent).hasSize(Held.WINDOW);
  }

  @Test
  void aSealWaitsUntilItsMessagesHaveLeft() {
    for (int i = 0; i <= Held.WINDOW; i++) {
      flow.send(new byte[1], 0);
    }
    flow.seal(new byte[1], 0);
    flow.repeat(1_000);
    assertThat(sent.getLast()).isEqualTo(new Forward.Probe(NAME, Held.WINDOW, 1));
    assertThat(sent).doesNotHaveAnyElementsOfTypes(Forward.Seal.class);

    flow.receive(new Reply.Ack(NAME, 1, 0, List.of(), true, new byte[0], 1), 1_100);
    assertThat(sent.getLast()).isInstanceOf(Forward.Seal.class);
  }

  @Test
  void aMessageIsRepeatedOnceForEachCopyThatIsShownToBeLost() {
    flow.send(new byte[1], 0);
    for (long now = 1_000; now <= 60_000; now += 1_000) {
      flow.receive(lackingTheFirst(0), now);
    }
    assertThat(sent).filteredOn(Forward.Data.class::isInstance).hasSize(2);

    flow.receive(lackingTheFirst(((Forward.Probe) sent.getLast()).number()), 61_000);
    assertThat(sent).filteredOn(Forward.Data.class::isInstance).hasSize(3);
  }

  private static Reply.Ack lackingTheFirst(long probe) {
    return new Reply.Ack(NAME, 0, 0, List.of(1L), true, new byte[0], probe);
  }

  private static Reply.Ack ackOfSeal(long serial) {
    return new Reply.Ack(NAME, 0, serial, List.of(), true, new byte[0], 0);
  }
}
