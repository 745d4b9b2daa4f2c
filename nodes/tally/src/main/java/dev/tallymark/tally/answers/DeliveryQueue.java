package dev.tallymark.tally.answers;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Priority;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Orders the work that answers cause on a node's first thread: taking them from the twins, and
 * handing them to subscribers. Critical work is done at once. The rest is done in short turns, and
 * the thread reads its sockets between turns, so a critical answer waits for one turn at most.
 */
final class DeliveryQueue {
  /** In answers. It is about half a millisecond. */
  private static final int WORK_A_TURN = 128;

  /** What a write to a socket or a message counts as, beside its answers. */
  private static final int WORK_A_TASK = 8;

  /** The background lane goes first in one turn of so many. */
  private static final int TURNS_A_BACKGROUND_ONE = 8;

  /** Something to do, and about how many answers it concerns. */
  interface Task extends Runnable {
    int answers();

    /** Once it has run: how many of those the node had had for long. */
    default long oldRepeats() {
      return 0;
    }
  }

  /**
   * One lane's work. Its three kinds share the time, so that none starves another. If they shared
   * tasks, each small one would wait for several large ones.
   */
  private static final class Backlog {
    /** {@code runNext} returns about how many answers that concerned. */
    private record Kind(BooleanSupplier isEmpty, IntSupplier runNext) {}

    final TwinMessages messages = new TwinMessages();
    final LinkedHashSet<Task> withAnswers = new LinkedHashSet<>();
    final LinkedHashSet<Task> withProgress = new LinkedHashSet<>();

    private final Kind taking = new Kind(messages::isEmpty, messages::runNext);
    private final Kind handing = kindOf(withAnswers);

    /** A close gives thousands of subscribers only progress to hear, which is least urgent. */
    private final List<Kind> rota = List.of(taking, handing, taking, handing, kindOf(withProgress));

    /** By place in the rota, how much more work it has had than the last one that was chosen. */
    private final long[] lead = new long[rota.size()];

    private static Kind kindOf(LinkedHashSet<Task> subscribers) {
      return new Kind(
          subscribers::isEmpty,
          () -> {
            Task task = subscribers.removeFirst();
            int answers = task.answers();
            task.run();
            return answers;
          });
    }

    boolean isEmpty() {
      return messages.isEmpty() && withAnswers.isEmpty() && withProgress.isEmpty();
    }

    /** Returns the work that it was. */
    int runNext() {
      int next = -1;
      for (int place = 0; place < lead.length; place++) {
        if (!rota.get(place).isEmpty.getAsBoolean() && (next < 0 || lead[place] < lead[next])) {
          next = place;
        }
      }
      long least = lead[next];
      Arrays.setAll(lead, place -> Math.max(0, lead[place] - least));
      int work = WORK_A_TASK + rota.get(next).runNext.getAsInt();
      lead[next] = work;
      return work;
    }
  }

  private final Clock clock;
  private final Alarm turn;
  private final LinkedHashSet<Task> critical = new LinkedHashSet<>();
  private final Backlog normal = new Backlog();
  private final Backlog background = new Backlog();
  private long turns;

  DeliveryQueue(Clock clock) {
    this.clock = clock;
    turn = new Alarm(clock, this::turn);
  }

  /** Messages of equal flows keep their order. The flows' windows bound how many can wait. */
  void receive(Priority priority, Object flow, Task message) {
    if (priority == Priority.CRITICAL) {
      message.run();
    } else {
      backlogOf(priority).messages.add(flow, message);
      turn.within(0);
    }
  }

  /**
   * A subscriber that is waiting here already keeps its place, and gets more with its one write.
   */
  void wake(Priority priority, Task subscriber) {
    if (priority == Priority.CRITICAL) {
      if (critical.add(subscriber)) {
        clock.after(0, () -> critical.removeFirst().run());
      }
      return;
    }
    Backlog backlog = backlogOf(priority);
    if (subscriber.answers() > 0) {
      backlog.withProgress.remove(subscriber);
      backlog.withAnswers.add(subscriber);
    } else if (!backlog.withAnswers.contains(subscriber)) {
      backlog.withProgress.add(subscriber);
    }
    turn.within(0);
  }

  private void turn() {
    boolean backgroundFirst = ++turns % TURNS_A_BACKGROUND_ONE == 0;
    int left = WORK_A_TURN;
    for (Backlog backlog :
        backgroundFirst ? List.of(background, normal) : List.of(normal, background)) {
      while (left > 0 && !backlog.isEmpty()) {
        left -= backlog.runNext();
      }
    }
    if (!normal.isEmpty() || !background.isEmpty()) {
      turn.within(0);
    }
  }

  private Backlog backlogOf(Priority priority) {
    return priority == Priority.BACKGROUND ? background : normal;
  }
}
