package dev.tallymark.tally.twin;

import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * The messages of one depot's flow that the twin has no time for yet. They wait here still packed
 * and unacknowledged. To the flow that is a delay in the network, and its window bounds the queue.
 */
final class FlowQueue {
  record Message(String from, Forward.InFlow body) {}

  private record Ticket(FlowName flow, long number) {}

  private record Waiting(Message message, long since) {}

  /** A flow that has sent nothing for this long is not waited for by the others. */
  static final long PATIENCE_MILLIS = 3_000;

  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Set<Ticket> tickets = new HashSet<>();
  private final long patienceMillis;
  private long activeAt;

  FlowQueue(long now) {
    this(now, PATIENCE_MILLIS);
  }

  FlowQueue(long now, long patienceMillis) {
    this.patienceMillis = patienceMillis;
    activeAt = now;
  }

  /** Whether the message is one that has to keep its place among the flow's data. */
  static boolean isOrdered(Forward message) {
    return message instanceof Forward.Data
        || message instanceof Forward.Seal
        || message instanceof Forward.Probe;
  }

  /** False if the message adds nothing to those that wait. */
  boolean add(String from, Forward.InFlow message, long now) {
    boolean wanted =
        switch (message) {
          case Forward.Data data -> tickets.add(new Ticket(data.flow(), data.number()));
          case Forward.Seal seal -> makeWayFor(seal);
          // The sender asks again. An answer now would name as missing what is only waiting here.
          default -> waiting.isEmpty();
        };
    if (wanted) {
      waiting.add(new Waiting(new Message(from, message), now));
    }
    return wanted;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  Message remove(long now) {
    Message first = waiting.remove().message;
    if (first.body instanceof Forward.Data data) {
      tickets.remove(new Ticket(data.flow(), data.number()));
    }
    activeAt = first.body instanceof Forward.Probe ? activeAt : now;
    return first;
  }

  /** How long the first message has waited. */
  long waitedMillis(long now) {
    return waiting.isEmpty() ? 0 : now - waiting.element().since;
  }

  /** Whether the flow has something to take, or has had lately. */
  boolean isActive(long now) {
    return !waiting.isEmpty() || now - activeAt <= patienceMillis;
  }

  /** A seal says all that the one just before it does, so of the two only the newer is kept. */
  private boolean makeWayFor(Forward.Seal seal) {
    if (waiting.peekLast() instanceof Waiting last
        && last.message.body instanceof Forward.Seal before
        && before.flow().equals(seal.flow())) {
      if (before.serial() >= seal.serial()) {
        return false;
      }
      waiting.removeLast();
    }
    return true;
  }
}
