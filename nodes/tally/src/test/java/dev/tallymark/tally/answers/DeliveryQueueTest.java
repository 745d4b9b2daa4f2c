package dev.tallymark.tally.answers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeliveryQueueTest {
  private final Deque<Runnable> loop = new ArrayDeque<>();
  private final DeliveryQueue queue = new DeliveryQueue(new Loop());
  private final List<String> done = new ArrayList<>();

  @Test
  void aCriticalAnswerWaitsForOneTurnOfTheOthersAtMost() {
    IntStream.range(0, 1_000)
        .forEach(_ -> queue.receive(Priority.NORMAL, "t0", task("normal", 500)));
    queue.wake(Priority.CRITICAL, task("critical", 1));
    drain();
    assertThat(done).hasSize(1_001);
    assertThat(done.indexOf("critical")).isEqualTo(1);
  }

  @Test
  void aFloodOfMessagesStarvesNeitherSubscribersNorTheBackground() {
    IntStream.range(0, 1_000)
        .forEach(_ -> queue.receive(Priority.NORMAL, "t0", task("message", 500)));
    queue.wake(Priority.NORMAL, task("progress", 0));
    queue.wake(Priority.NORMAL, task("answers", 1));
    queue.wake(Priority.BACKGROUND, task("background", 1));
    drain();
    assertThat(done.subList(0, 12)).containsSubsequence("answers", "progress", "background");
  }

  @Test
  void hundredsThatAwaitOnlyProgressDoNotEachWaitForLargeMessages() {
    IntStream.range(0, 2_000)
        .forEach(_ -> queue.receive(Priority.NORMAL, "t0", task("message", 500)));
    IntStream.range(0, 400).forEach(_ -> queue.wake(Priority.NORMAL, task("progress", 0)));
    drain();
    assertThat(done.lastIndexOf("progress")).isLessThan(420);
  }

  @Test
  void aTwinThatSendsOldRepeatsGetsLittleWhileLiveOnesWait() {
    IntStream.range(0, 16).forEach(_ -> queue.receive(Priority.NORMAL, "t0", task("old", 500)));
    for (int i = 0; i < 200; i++) {
      queue.receive(Priority.NORMAL, "t1", task("live " + i, 100));
    }
    drain();
    assertThat(done.subList(0, done.indexOf("live 199"))).filteredOn("old"::equals).hasSize(3);
    assertThat(done.stream().filter(name -> !name.equals("old")))
        .containsExactlyElementsOf(IntStream.range(0, 200).mapToObj(i -> "live " + i).toList());
    assertThat(done).hasSize(216);
  }

  @Test
  void aSubscriberThatIsWokenOftenRunsOnce() {
    DeliveryQueue.Task subscriber = task("subscriber", 1);
    IntStream.range(0, 10).forEach(_ -> queue.wake(Priority.NORMAL, subscriber));
    drain();
    assertThat(done).containsExactly("subscriber");
  }

  private void drain() {
    while (!loop.isEmpty()) {
      loop.remove().run();
    }
  }

  private DeliveryQueue.Task task(String name, int answers) {
    return new DeliveryQueue.Task() {
      @Override
      public int answers() {
        return answers;
      }

      @Override
      public long oldRepeats() {
        return name.equals("old") ? answers : 0;
      }

      @Override
      public void run() {
        done.add(name);
      }
    };
  }

  private final class Loop implements Clock {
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
      loop.add(task);
    }
  }
}
