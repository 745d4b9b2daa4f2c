package dev.tallymark.fakes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.races.RaceCheck;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class RaceCheckTest {
  private static final int TASKS = 20;

  static final class Careless implements Runnable {
    private final List<Integer> done = new ArrayList<>();
    private final int[] scratch = new int[1];
    private int count;
    private int halfLocked;

    @Override
    public void run() {
      new FakeWorkers(1, 4).run(TASKS, this::task);
    }

    private void task(int task, int worker) {
      count++;
      scratch[0] = count + worker + halfLocked;
      done.add(task + scratch[0] + done.size());
      synchronized (this) {
        halfLocked++;
      }
    }
  }

  static final class Careful implements Runnable {
    private final Map<Integer, int[]> published = new ConcurrentHashMap<>();
    private final List<Integer> done = new ArrayList<>();
    private final int[] byWorker = new int[4];
    private final int[] byTask = new int[TASKS];
    private int phase;
    private int lazy;
    private volatile boolean hasLazy;

    @Override
    public void run() {
      for (phase = 0; phase < 3; phase++) {
        new FakeWorkers(phase, 4).run(TASKS, this::task);
      }
    }

    private void task(int task, int worker) {
      byWorker[worker] += published.computeIfAbsent(phase, _ -> new int[] {task})[0];
      if (!hasLazy) {
        fillLazy();
      }
      byTask[task] += note(task) + lazy;
    }

    private synchronized void fillLazy() {
      if (!hasLazy) {
        lazy = TASKS;
        hasLazy = true;
      }
    }

    private synchronized int note(int task) {
      done.add(task);
      return done.size();
    }
  }

  @Test
  void itNamesWhatTwoWorkersShareWithoutALock() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(Careless.class))
        .map(race -> race.substring(0, race.indexOf(',')).replace("RaceCheckTest$Careless.", ""))
        .containsExactlyInAnyOrder("count", "halfLocked", "an array", "a collection");
  }

  static final class CarelessBeside implements Runnable {
    private int readByBoth;
    private int writtenByOwner;
    private int writtenInAPhase;
    private int writtenBeside;
    private int writtenAfter;

    @Override
    public void run() {
      for (int seed = 0; seed < 10; seed++) {
        var workers = new FakeWorkers(seed, 4);
        workers.runBeside(
            1,
            (_, _) -> writtenBeside = readByBoth + writtenByOwner + writtenInAPhase + writtenAfter,
            () -> {
              writtenByOwner = readByBoth + writtenBeside;
              workers.run(1, (_, _) -> writtenInAPhase++);
            },
            () -> {});
        writtenAfter++;
      }
    }
  }

  @Test
  void alsoWhatTasksShareWithTheCallersOwnWork() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(CarelessBeside.class))
        .map(race -> race.substring(race.indexOf('.') + 1, race.indexOf(',')))
        .containsExactlyInAnyOrder("writtenByOwner", "writtenInAPhase", "writtenBeside");
  }

  @Test
  void andNothingThatIsSafe() throws ReflectiveOperationException {
    assertThat(RaceCheck.racesIn(Careful.class)).isEmpty();
  }

  @Test
  void theSeedDecidesTheOrderOfTheTasks() {
    var orders = new HashSet<List<Integer>>();
    for (int seed = 0; seed < 100; seed++) {
      assertThat(orderUnder(seed)).isEqualTo(orderUnder(seed));
      orders.add(orderUnder(seed));
    }
    assertThat(orders).hasSize(6);
  }

  private static List<Integer> orderUnder(long seed) {
    var order = new ArrayList<Integer>();
    new FakeWorkers(seed).run(3, (task, _) -> order.add(task));
    return order;
  }
}
