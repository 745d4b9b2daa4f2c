package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.ProgramSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlowOrderTest {
  private final Subscriptions first = Subscriptions.NONE.next(programs(1L, 2L), List.of());
  private final Subscriptions second = first.next(programs(1L, 3L), List.of());
  private final FlowOrder order = new FlowOrder(first);

  @Test
  void changesThatComeWhileAnAmendmentIsUnderWayGoTogether() {
    long number = order.amend(second);
    Subscriptions newest =
        second.next(programs(1L, 3L, 4L), List.of()).next(programs(1L, 4L, 5L), List.of());
    assertThat(order.sealed(number - 1)).isFalse();
    assertThat(order.mayAmend()).isFalse();
    assertThat(order.couldCount(number + 1)).isFalse();

    assertThat(order.sealed(number)).isTrue();
    assertThat(order.mayAmend()).isTrue();
    assertThat(newest.since(order.confirmed()).added()).containsExactly(4L, 5L);
    assertThat(newest.since(order.confirmed()).removed()).containsExactly(3L);
  }

  @Test
  void aProgramIsNamedUntilItsRemovalIsConfirmed() {
    long number = order.amend(second);
    assertThat(order.mayNameAnyOf(programs(2L))).isTrue();
    assertThat(order.mayNameAnyOf(programs(3L))).isTrue();
    assertThat(order.sealed(number)).isTrue();
    assertThat(order.mayNameAnyOf(programs(2L))).isFalse();
  }

  private static ProgramSet programs(Long... ids) {
    return ProgramSet.of(List.of(ids));
  }
}
