package dev.tallymark.oracle;

import dev.tallymark.engine.Tuple;
import dev.tallymark.seal.Cut;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** From one engine to another: it delays and reorders tuples, and repeats them much later. */
final class Wire {
  record Message(long number, String relation, Tuple tuple) {}

  private record Seal(long messages, Cut cut) {}

  private final List<Message> inFlight = new ArrayList<>();
  private final List<Message> delivered = new ArrayList<>();
  private final Deque<Seal> seals = new ArrayDeque<>();
  private final Consumer<Message> receiver;
  private final Consumer<Cut> sealed;
  private long sent;

  /** {@code sealed} hears of a cut once all that was sent before it has been delivered. */
  Wire(Consumer<Message> receiver, Consumer<Cut> sealed) {
    this.receiver = receiver;
    this.sealed = sealed;
  }

  void send(String relation, Tuple tuple) {
    inFlight.add(new Message(sent++, relation, tuple));
  }

  void seal(Cut cut) {
    seals.add(new Seal(sent, cut));
  }

  boolean isIdle() {
    return inFlight.isEmpty() && seals.isEmpty();
  }

  void step(RandomGenerator random) {
    if (!delivered.isEmpty() && random.nextInt(5) == 0) {
      receiver.accept(delivered.get(random.nextInt(delivered.size())));
    }
    if (!inFlight.isEmpty()) {
      delivered.add(inFlight.remove(random.nextInt(inFlight.size())));
      receiver.accept(delivered.getLast());
    }
    long contiguous = inFlight.isEmpty() ? sent : inFlight.getFirst().number();
    Seal newest = null;
    while (!seals.isEmpty() && seals.getFirst().messages() <= contiguous) {
      newest = seals.removeFirst();
      if (random.nextBoolean()) {
        break;
      }
    }
    if (newest != null) {
      sealed.accept(newest.cut());
    }
  }

  void repeatAll() {
    delivered.forEach(receiver);
  }
}
