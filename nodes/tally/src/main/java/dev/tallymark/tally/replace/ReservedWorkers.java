package dev.tallymark.tally.replace;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Workers for the planning that is done behind a fence. A request waits for them before it puts its
 * fence up, so no answer is held back while somebody else's program is planned.
 */
final class ReservedWorkers {
  private static final int SETS = 2;

  private final Clock clock;
  private final Deque<Workers> free = new ArrayDeque<>();
  private final Queue<Consumer<Workers>> waiting = new ArrayDeque<>();

  ReservedWorkers(Host host) {
    clock = host.clock();
    for (int i = 0; i < SETS; i++) {
      free.add(new Workers(host, "fenced-" + i));
    }
  }

  /** Calls back once, with workers that nobody else uses until they are released. */
  void reserve(Consumer<Workers> then) {
    if (free.isEmpty()) {
      waiting.add(then);
    } else {
      then.accept(free.pop());
    }
  }

  void release(Workers workers) {
    if (waiting.poll() instanceof Consumer<Workers> next) {
      clock.after(0, () -> next.accept(workers));
    } else {
      free.push(workers);
    }
  }
}
