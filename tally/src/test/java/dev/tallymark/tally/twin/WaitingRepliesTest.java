package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Clock;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WaitingRepliesTest {
  private static final long FLOOD_MILLIS = 100_000;

  private final class ManualClock implements Clock {
    @Override
    public long wallMillis() {
      return now;
    }

    @Override
    public long steadyMillis() {
      return now;
    }

    @Override
    public void after(long millis, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final WaitingReplies replies = new WaitingReplies(new ManualClock(), _ -> compute());
  private long now;
  private long costMillis = 500;
  private long spentMillis;
  private long computed;

  @Test
  void aFloodOfQuestionsAboutOneProgramIsAllAnsweredInLittleOfTheTime() {
    for (; now < FLOOD_MILLIS; now++) {
      assertThat(replies.of(1)).isPresent();
    }
    assertThat(spentMillis).isBetween(FLOOD_MILLIS / 25, FLOOD_MILLIS / 15);
  }

  @Test
  void questionsAboutManyProgramsGetATenthOfTheTime() {
    for (; now < FLOOD_MILLIS; now++) {
      var _ = replies.of(now);
    }
    assertThat(spentMillis).isBetween(FLOOD_MILLIS / 11, FLOOD_MILLIS / 9);
  }

  @Test
  void aCheapReplyIsAlwaysNew() {
    costMillis = 0;
    assertThat(replies.of(1)).isPresent().isNotEqualTo(replies.of(1));
  }

  private Optional<List<Tally.Waiting>> compute() {
    now += costMillis;
    spentMillis += costMillis;
    return Optional.of(List.of(new Tally.Waiting("d000", "scan", computed++, 0)));
  }
}
