package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.tally.twin.Triage.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TriageTest {
  private final Triage triage = new Triage(Long.MAX_VALUE);
  private long now;

  @Test
  void aProgramThatAloneNeverRestsIsHeldUntilItDoes() {
    look(1_100, List.of(busy(7, 10, 1_000)));
    assertThat(triage.held()).containsExactly(7L);
    assertThat(triage.hasRoom()).isTrue();

    look(20, List.of(rested(7)));
    assertThat(triage.held()).isEmpty();
  }

  @Test
  void aPauseOfTheNodeIsNoProgramsFault() {
    look(20, List.of(busy(7, 10, 1_000)));
    now += 5_000;
    look(20, List.of(busy(7, 10, 1_000)));
    assertThat(triage.held()).isEmpty();
  }

  @Test
  void theLastToDrainAnOverloadIsNotHeld() {
    look(2_000, many(50, 300_000));
    assertThat(triage.hasRoom()).isFalse();

    var last = new ArrayList<>(LongStream.range(1, 50).mapToObj(TriageTest::rested).toList());
    last.add(busy(0, 300_000, 3_000_000));
    look(2_000, last);
    assertThat(triage.held()).isEmpty();
    assertThat(triage.hasRoom()).isFalse();

    look(20, List.of(rested(0)));
    assertThat(triage.hasRoom()).isTrue();
  }

  @Test
  void thePackDoesNotWaitForOneThatTurnsOutHeavy() {
    look(20, many(50, 300_000));
    var last = new ArrayList<>(LongStream.range(1, 50).mapToObj(TriageTest::rested).toList());
    last.add(busy(0, 300_000, 20_000_000));
    look(20, last);
    assertThat(triage.held()).containsExactly(0L);
    assertThat(triage.hasRoom()).isTrue();
  }

  @Test
  void oneHugeBacklogTakesNobodyElsesCredit() {
    var loads = new ArrayList<>(many(50, 1_000));
    loads.add(busy(99, 5_000_000, 0));
    look(20, loads);
    assertThat(triage.held()).containsExactly(99L);
    assertThat(triage.hasRoom()).isTrue();
  }

  @Test
  void aCatchUpIsPacedByTheMemoryThatThereIs() {
    var small = new Triage(1 << 20);
    small.look(List.of(busy(1, 5_000, 0), busy(2, 10, 0)), true, 20);
    assertThat(small.held()).isEmpty();
    assertThat(small.hasRoom()).isFalse();
  }

  private void look(long millis, List<Load> loads) {
    for (long end = now + millis; now < end; ) {
      now += 20;
      triage.look(loads, false, now);
    }
  }

  private static List<Load> many(int programs, long backlog) {
    return LongStream.range(0, programs).mapToObj(id -> busy(id, backlog, 1_000)).toList();
  }

  private static Load busy(long program, long backlog, long work) {
    return new Load(program, false, backlog, work, false);
  }

  private static Load rested(long program) {
    return new Load(program, true, 0, 0, false);
  }
}
