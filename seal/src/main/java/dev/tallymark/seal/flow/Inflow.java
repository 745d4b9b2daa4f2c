package dev.tallymark.seal.flow;

import dev.tallymark.seal.Invariant;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The receiving end of a flow.
 *
 * <p>Laws, under any loss, order and repetition: each message is taken at most once; a seal takes
 * effect only after all the messages that it counts were taken; and seals take effect in the order
 * of their serials. Data is handed on as it arrives, gap or no gap, for only seals have to wait.
 */
public final class Inflow {
  /** The owner of the state that the flow feeds. */
  public interface Receiver {
    /** False if it cannot use the message yet, which then stays a gap. */
    boolean take(byte[] body);

    void sealed(byte[] claim);

    /** False to hold the sender back. */
    boolean hasRoom();

    /** Anything finer that the sender should know of its room. */
    default byte[] terms() {
      return new byte[0];
    }
  }

  private static final int MAX_WAITING_SEALS = 32;

  private final FlowName name;
  private final Receiver receiver;
  private final Consumer<Reply> wire;
  private final Held held = new Held();
  private final TreeMap<Long, Forward.Seal> waiting = new TreeMap<>();
  private long knownSent;
  private long serialInEffect;
  private long acknowledged;
  private long bytesSinceAck;

  public Inflow(FlowName name, Receiver receiver, Consumer<Reply> wire) {
    this.name = name;
    this.receiver = receiver;
    this.wire = wire;
  }

  public FlowName name() {
    return name;
  }

  public void receive(Forward.Data data) {
    Invariant.check(data.flow().equals(name), "a message counts only in its own flow");
    boolean inOrder = data.number() == knownSent + 1 && held.prefix() == knownSent;
    knownSent = Math.max(knownSent, data.number());
    if (!held.lacks(data.number()) || !receiver.take(data.body())) {
      return;
    }
    held.add(data.number());
    bytesSinceAck += data.body().length;
    boolean sealed = applySeals();
    // In the usual case the next seal's acknowledgement serves for the data too.
    if (sealed
        || !inOrder
        || held.prefix() - acknowledged >= Held.WINDOW / 4
        || bytesSinceAck >= Outflow.WINDOW_BYTES / 4) {
      acknowledge();
    }
  }

  public void receive(Forward.Seal seal) {
    Invariant.check(seal.flow().equals(name), "a seal counts only in its own flow");
    knownSent = Math.max(knownSent, seal.count());
    if (seal.serial() > serialInEffect) {
      // Older seals are kept, or a sender that is always ahead would never see one take effect.
      if (waiting.size() == MAX_WAITING_SEALS) {
        waiting.pollLastEntry();
      }
      waiting.put(seal.serial(), seal);
      applySeals();
    }
    acknowledge();
  }

  public void receive(Forward.Probe probe) {
    knownSent = Math.max(knownSent, probe.count());
    acknowledge();
  }

  public void acknowledge() {
    acknowledged = held.prefix();
    bytesSinceAck = 0;
    wire.accept(
        new Reply.Ack(
            name,
            acknowledged,
            serialInEffect,
            held.missing(knownSent),
            receiver.hasRoom(),
            receiver.terms()));
  }

  private boolean applySeals() {
    Forward.Seal newest = null;
    while (!waiting.isEmpty() && waiting.firstEntry().getValue().count() <= held.prefix()) {
      newest = waiting.pollFirstEntry().getValue();
    }
    if (newest == null) {
      return false;
    }
    serialInEffect = newest.serial();
    receiver.sealed(newest.claim());
    return true;
  }
}
