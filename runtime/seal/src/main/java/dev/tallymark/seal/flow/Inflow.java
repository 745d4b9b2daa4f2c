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

    /** The message that it is about to take follows from the sender's log up to there. */
    default void followsFrom(byte[] logEnd) {}

    void sealed(byte[] claim);

    /** False to hold the sender back. */
    boolean hasRoom();

    /** Anything finer that the sender should know of its room. */
    default byte[] terms() {
      return new byte[0];
    }
  }

  private static final int MAX_WAITING_SEALS = 32;

  /** Where messages are lost or overtaken, a sender that hears sooner also repeats sooner. */
  private static final int PROMPT_SEALS_AFTER_GAP = 30;

  private final FlowName name;
  private final Receiver receiver;
  private final Consumer<Reply> wire;
  private final Consumer<Reply> slowWire;
  private final Held held = new Held();
  private final TreeMap<Long, Forward.Seal> waiting = new TreeMap<>();
  private long knownSent;
  private long serialInEffect;
  private long lastProbe;
  private long acknowledged;
  private long bytesSinceAck;

  /** Up to this serial every seal is acknowledged at once. */
  private long promptThrough = 1;

  /** {@code slowWire} takes the routine acknowledgements, for which the sender does not wait. */
  public Inflow(FlowName name, Receiver receiver, Consumer<Reply> wire, Consumer<Reply> slowWire) {
    this.slowWire = slowWire;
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
    if (data.logEnd().length > 0 && held.lacks(data.number())) {
      receiver.followsFrom(data.logEnd());
    }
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
    boolean isNext = seal.serial() == serialInEffect + 1;
    if (seal.serial() > serialInEffect) {
      // Older seals are kept, or a sender that is always ahead would never see one take effect.
      if (waiting.size() == MAX_WAITING_SEALS) {
        waiting.pollLastEntry();
      }
      waiting.put(seal.serial(), seal);
      applySeals();
    }
    acknowledge(isNext && isRoutine() ? slowWire : wire);
  }

  public void receive(Forward.Probe probe) {
    knownSent = Math.max(knownSent, probe.count());
    lastProbe = Math.max(lastProbe, probe.number());
    acknowledge();
  }

  public void acknowledge() {
    acknowledge(wire);
  }

  private void acknowledge(Consumer<Reply> way) {
    acknowledged = held.prefix();
    bytesSinceAck = 0;
    var ack =
        new Reply.Ack(
            name,
            acknowledged,
            serialInEffect,
            held.missing(knownSent),
            receiver.hasRoom(),
            receiver.terms(),
            lastProbe);
    if (!ack.missing().isEmpty()) {
      promptThrough = serialInEffect + PROMPT_SEALS_AFTER_GAP;
    } else if (!ack.credit() || ack.terms().length > 0) {
      promptThrough = Math.max(promptThrough, serialInEffect + 1);
    }
    way.accept(ack);
  }

  /** Whether the sender is waiting for nothing, and would only learn that all has arrived. */
  private boolean isRoutine() {
    return serialInEffect > promptThrough
        && held.prefix() == knownSent
        && receiver.hasRoom()
        && receiver.terms().length == 0;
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
