package dev.tallymark.tally.answers;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import java.util.LinkedHashSet;

/**
 * Indexes the answers that were copied, and those that stored formats 1 to 5 hold, a few at a time,
 * the logs in turn. It rests between its steps, unless new answers wait for it.
 */
final class LaterIndex {
  /** About a millisecond. */
  private static final int ANSWERS_A_STEP = 256;

  private static final long REST_MILLIS = 4;

  private final LinkedHashSet<AnswerLog> logs = new LinkedHashSet<>();
  private final LinkedHashSet<AnswerLog> wanted = new LinkedHashSet<>();
  private final Alarm step;

  LaterIndex(Clock clock) {
    step = new Alarm(clock, this::step);
  }

  void add(AnswerLog log) {
    logs.add(log);
    step.within(REST_MILLIS);
  }

  void hasten(AnswerLog log) {
    wanted.add(log);
    step.within(0);
  }

  private void step() {
    boolean isWanted = !wanted.isEmpty();
    AnswerLog log = isWanted ? wanted.removeFirst() : logs.removeFirst();
    if (!log.isRemoved() && !log.isIndexed()) {
      log.indexOlderAnswers(ANSWERS_A_STEP);
      (log.isIndexWanted() ? wanted : logs).add(log);
    }
    if (!wanted.isEmpty() || !logs.isEmpty()) {
      step.within(wanted.isEmpty() ? REST_MILLIS : 0);
    }
  }
}
