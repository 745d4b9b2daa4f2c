package dev.tallymark.tally.answers;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import java.util.ArrayDeque;

/** Indexes the answers that stored formats 1 to 5 hold, a few at a time, the logs in turn. */
final class IndexUpgrade {
  /** About a millisecond. */
  private static final int ANSWERS_A_STEP = 256;

  private static final long REST_MILLIS = 4;

  private final ArrayDeque<AnswerLog> logs = new ArrayDeque<>();
  private final Alarm step;

  IndexUpgrade(Clock clock) {
    step = new Alarm(clock, this::step);
  }

  void add(AnswerLog log) {
    logs.add(log);
    step.within(REST_MILLIS);
  }

  private void step() {
    AnswerLog log = logs.remove();
    if (!log.isRemoved() && !log.isIndexed()) {
      log.indexOlderAnswers(ANSWERS_A_STEP);
      logs.add(log);
    }
    if (!logs.isEmpty()) {
      step.within(REST_MILLIS);
    }
  }
}
