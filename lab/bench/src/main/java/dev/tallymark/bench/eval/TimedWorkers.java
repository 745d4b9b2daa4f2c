package dev.tallymark.bench.eval;

import dev.tallymark.storage.Workers;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Adds up the time of the phases, by the class that their tasks come from. */
final class TimedWorkers implements Workers {
  private static final class Kind {
    final LongAdder taskNanos = new LongAdder();
    long nanos;
    long phases;

    String describe(String name) {
      return ", %.0f in %d of %s on %.1f cores"
          .formatted(nanos / 1e6, phases, name, taskNanos.doubleValue() / nanos);
    }
  }

  private final Workers real;
  private final Map<String, Kind> kinds = new TreeMap<>();

  TimedWorkers(Workers real) {
    this.real = real;
  }

  void clear() {
    kinds.clear();
  }

  double millis() {
    return kinds.values().stream().mapToLong(kind -> kind.nanos).sum() / 1e6;
  }

  String describeThoseOver(double millis) {
    return kinds.entrySet().stream()
        .filter(kind -> kind.getValue().nanos / 1e6 > millis)
        .map(kind -> kind.getValue().describe(kind.getKey()))
        .collect(Collectors.joining());
  }

  @Override
  public int count() {
    return real.count();
  }

  @Override
  public void fork(int tasks, Task task) {
    real.fork(tasks, task);
  }

  @Override
  public void run(int tasks, Task task) {
    String name = task.getClass().getNestHost().getSimpleName();
    Kind kind = kinds.computeIfAbsent(name, _ -> new Kind());
    long start = System.nanoTime();
    real.run(
        tasks,
        (number, worker) -> {
          long begun = System.nanoTime();
          task.run(number, worker);
          kind.taskNanos.add(System.nanoTime() - begun);
        });
    kind.nanos += System.nanoTime() - start;
    kind.phases += Math.min(tasks, 1);
  }
}
