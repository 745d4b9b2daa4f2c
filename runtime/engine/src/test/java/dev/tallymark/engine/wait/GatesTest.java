package dev.tallymark.engine.wait;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.SpillArea;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each of 600 depots has a gate, with a row that waits for that depot's number as a time. */
class GatesTest {
  private static final List<String> DEPOTS =
      IntStream.range(0, 600).mapToObj("d%03d"::formatted).toList();

  private final Gates gates = new Gates(new SpillArea(() -> 0, 1, Pages.HEAP));

  GatesTest() {
    IntStream.range(0, DEPOTS.size()).forEach(depot -> gates.add(gateOf(depot), depot, depot));
  }

  @Test
  void aCutLooksOnlyAtTheGatesWhoseTimesSomeDepotHasReached() {
    assertThat(lookedAtUnder(2)).containsExactly(0, 1, 2);

    gates.add(gateOf(400), 1, 600);
    assertThat(lookedAtUnder(2)).containsExactly(0, 1, 2, 600);
  }

  @Test
  void aGateGoesByItsNextRowOnceTheFirstHasLeft() {
    gates.add(gateOf(1), 50, 600);
    for (int depot = 0; depot < 2; depot++) {
      gateOf(depot).heap.takeFirst();
      gates.noteRemoval(gateOf(depot));
    }
    var _ = gates.tidy();

    assertThat(gates.busy()).hasSize(599);
    assertThat(lookedAtUnder(3)).containsExactly(2, 3);
    assertThat(gates.due().close(0)).hasValue(2);
  }

  @Test
  void aRowThatWaitsForEverIsToldFromNoRow() {
    gates.add(gateOf(7), Time.FOR_EVER, 600);
    gates.busy().forEach(gate -> gate.heap.takeFirst());
    gates.noteRemoval();
    var _ = gates.tidy();

    assertThat(gates.due().close(0)).hasValue(Time.FOR_EVER);
    assertThat(lookedAtUnder(Time.FOR_EVER)).containsExactly(600);
  }

  private Gate gateOf(int depot) {
    return gates.of(0, Depots.named(List.of(DEPOTS.get(depot))));
  }

  /** The first rows of those gates, when one depot has closed so far. */
  private List<Integer> lookedAtUnder(long close) {
    Cut cut = Cut.level(new Roster(DEPOTS), 1, Time.NEVER).after(0, "d599", close);
    var rows = new ArrayList<Integer>();
    for (int at = 0; (at = gates.nextReachedBy(cut, at)) < gates.busy().size(); at++) {
      rows.add(gates.busy().get(at).heap.first());
    }
    return rows;
  }
}
