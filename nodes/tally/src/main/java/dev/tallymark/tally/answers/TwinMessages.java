package dev.tallymark.tally.answers;

import dev.tallymark.tally.answers.DeliveryQueue.Task;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * The twins' messages that wait for a node's first thread. Each flow keeps its order, and the flows
 * get equal work. But a repeat of an old answer counts many times, so a twin that has a backlog to
 * send gets little more than the time which the live ones leave (I6).
 */
final class TwinMessages {
  private static final int WORK_A_MESSAGE = 8;
  private static final int WORK_AN_OLD_REPEAT = 16;

  private static final class Flow {
    final Object name;
    final ArrayDeque<Task> messages = new ArrayDeque<>();

    /** Its next message goes once every other flow has had this much work. */
    long due;

    long place;

    Flow(Object name) {
      this.name = name;
    }
  }

  private final Map<Object, Flow> flows = new HashMap<>();
  private final PriorityQueue<Flow> waiting =
      new PriorityQueue<>(
          Comparator.<Flow>comparingLong(flow -> flow.due).thenComparingLong(flow -> flow.place));
  private long places;
  private long work;

  void add(Object name, Task message) {
    Flow flow = flows.get(name);
    if (flow == null) {
      flow = new Flow(name);
      flows.put(name, flow);
      file(flow, work);
    }
    flow.messages.add(message);
  }

  boolean isEmpty() {
    return flows.isEmpty();
  }

  /** Returns about how many answers that concerned. */
  int runNext() {
    Flow flow = waiting.remove();
    work = flow.due;
    Task message = flow.messages.remove();
    int answers = message.answers();
    message.run();
    if (flow.messages.isEmpty()) {
      flows.remove(flow.name);
    } else {
      file(flow, work + WORK_A_MESSAGE + answers + WORK_AN_OLD_REPEAT * message.oldRepeats());
    }
    return answers;
  }

  private void file(Flow flow, long due) {
    flow.due = due;
    flow.place = places++;
    waiting.add(flow);
  }
}
