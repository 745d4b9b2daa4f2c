package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Clock;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WaitingRepliesTest {
  private static final long FLOOD_MILLIS = 100_000;
  private static final long SLICE_MILLIS = 2;

  /** As an inquiry does, before its caller gets 503. */
  private static final long RETRY_MILLIS = 250;

  private static final int TRIES = 12;
  private static final long HONEST = -1;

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
      timers.computeIfAbsent(now + millis, _ -> new ArrayList<>()).add(task);
    }
  }

  private final class CostlySearch implements WaitingReplies.Search {
    private final long program;
    private int slices;

    CostlySearch(long program) {
      this.program = program;
    }

    @Override
    public String author() {
      return program == HONEST ? "honest" : "hostile";
    }

    @Override
    public boolean run(long fuel) {
      now += sliceMillis;
      spentMillis += sliceMillis;
      return ++slices >= slicesNeeded;
    }

    @Override
    public List<Tally.Waiting> depots() {
      return List.of(new Tally.Waiting("d000", "scan", computed++, slices));
    }
  }

  private final TreeMap<Long, List<Runnable>> timers = new TreeMap<>();
  private final WaitingReplies replies =
      new WaitingReplies(new ManualClock(), program -> Optional.of(new CostlySearch(program)));
  private long now;
  private long sliceMillis = SLICE_MILLIS;
  private int slicesNeeded = 100;
  private long spentMillis;
  private long longestPause;
  private long computed;

  @Test
  void aCostlyReplyIsWorkedOutInFullWithoutALongPause() {
    assertThat(inquire(HONEST, () -> {}).getFirst().needed()).isEqualTo(slicesNeeded);
    assertThat(longestPause).isLessThanOrEqualTo(4 * SLICE_MILLIS);
  }

  @Test
  void aFloodOfQuestionsAboutOneProgramIsAllAnsweredInLittleOfTheTime() {
    long answeredAt = now;
    while (now < FLOOD_MILLIS) {
      answeredAt = replies.of(1).isPresent() ? now : answeredAt;
      assertThat(now - answeredAt).isLessThan((TRIES - 1) * RETRY_MILLIS);
      pass(1);
    }
    assertThat(spentMillis).isBetween(FLOOD_MILLIS / 25, FLOOD_MILLIS / 15);
  }

  @Test
  void questionsAboutManyProgramsGetAFifthOfTheTimeAndShutNobodyOut() {
    while (now < FLOOD_MILLIS) {
      assertThat(inquire(HONEST, this::flood)).isNotEmpty();
    }
    assertThat(spentMillis).isBetween(now / 6, now / 4);
  }

  @Test
  void aSearchThatWouldOutlastItsAskerIsCutShort() {
    slicesNeeded = Integer.MAX_VALUE;
    assertThat(inquire(HONEST, () -> {})).isNotEmpty();
  }

  @Test
  void aCheapReplyIsAlwaysNew() {
    sliceMillis = 0;
    slicesNeeded = 1;
    assertThat(replies.of(1)).isPresent().isNotEqualTo(replies.of(1));
  }

  private void flood() {
    LongStream.range(0, 1_000).forEach(replies::of);
  }

  private List<Tally.Waiting> inquire(long program, Runnable others) {
    Optional<List<Tally.Waiting>> reply = Optional.empty();
    for (int tries = 0; tries < TRIES && reply.isEmpty(); tries++) {
      others.run();
      reply = replies.of(program);
      pass(RETRY_MILLIS);
    }
    return reply.orElseThrow();
  }

  private void pass(long millis) {
    long end = now + millis;
    while (!timers.isEmpty() && timers.firstKey() <= end) {
      now = Math.max(now, timers.firstKey());
      long start = now;
      timers.pollFirstEntry().getValue().forEach(Runnable::run);
      longestPause = Math.max(longestPause, now - start);
    }
    now = Math.max(now, end);
  }
}
