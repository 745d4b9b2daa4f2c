package dev.tallymark.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlarmTest {
  /** It notes which timers are dismissed, and the test runs them all the same. */
  private static final class RecordingClock implements Clock {
    final List<Runnable> tasks = new ArrayList<>();
    final List<Long> dismissed = new ArrayList<>();

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public long steadyMillis() {
      return 0;
    }

    @Override
    public void after(long millis, Runnable task) {
      tasks.add(task);
    }

    @Override
    public Timer timer(long millis, Runnable task) {
      after(millis, task);
      return () -> dismissed.add(millis);
    }
  }

  private final RecordingClock clock = new RecordingClock();
  private int rings;
  private final Alarm alarm = new Alarm(clock, () -> rings++);

  @Test
  void anAlarmThatIsMovedLaterRingsOnlyThen() {
    alarm.by(100);
    alarm.by(200);
    alarm.moveTo(300);
    assertThat(clock.dismissed).containsExactly(100L);
    clock.tasks.getFirst().run();
    assertThat(rings).isZero();
    clock.tasks.getLast().run();
    assertThat(rings).isOne();
  }

  @Test
  void anAlarmThatIsCancelledDoesNotRingThoughItsTimerRuns() {
    alarm.by(100);
    alarm.cancel();
    clock.tasks.forEach(Runnable::run);
    assertThat(rings).isZero();
  }
}
