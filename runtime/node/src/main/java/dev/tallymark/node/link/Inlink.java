package dev.tallymark.node.link;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Backoff;
import dev.tallymark.node.Host;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Inflow;
import dev.tallymark.seal.flow.Reply;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A receiver's standing order with one sender: it opens a flow, and another when that one ends. */
public final class Inlink implements Link {
  /** The owner of the state that the link feeds. */
  public interface Receiver extends Inflow.Receiver {
    /** What the state has now. It is never more than the seals in effect have covered (I4). */
    byte[] have();

    /** The nodes that might speak for the sender, the likeliest first. */
    List<String> speakers();

    /** What the state on its disk has, for a sender that wants to let go of its log (I8). */
    default byte[] saved() {
      return new byte[0];
    }

    /** Whether an opening that no sender has accepted should give way to a new one. */
    default boolean wantsNewOpening() {
      return false;
    }

    /** The sender no longer has what these readers lack. It is asked again, and says so again. */
    default void expired(List<Long> readers, long keptFrom, byte[] restart) {}
  }

  /** A sender greets as soon as it can serve, so only a loss waits for this. */
  private static final long FIRST_RETRY_MILLIS = 500;

  private static final long LAST_RETRY_MILLIS = 1_000;
  private static final long LONGEST_OPENING_GAP_MILLIS = 8_000;
  private static final long FIRST_AMENDMENT_RETRY_MILLIS = 250;

  /** About an eighth of a flow's window, in bytes or in messages. */
  private static final long MOST_WEIGHT_DELAYED = 64 << 10;

  private static final long WEIGHT_A_MESSAGE = 8 << 10;

  private final Host host;
  private final Route route;
  private final Receiver receiver;
  private final Alarm alarm;
  private final Backoff openings = new Backoff(LONGEST_OPENING_GAP_MILLIS);
  private Reply.Open opening;
  private Reply.@Nullable Amend amendment;
  private @Nullable Inflow flow;
  private String speaker = "";
  private long rank;
  private long retryMillis = FIRST_RETRY_MILLIS;
  private long heardAt;
  private long openedAt;
  private long amendedAt;
  private long delayedUntil = Long.MIN_VALUE;
  private long weightSinceDelayed;

  /** The last node whose greeting was answered with this opening, and when. */
  private String greeter = "";

  private long greetedAt;

  /** Says nothing until the current task has ended. */
  public Inlink(Host host, Route route, Receiver receiver) {
    this.host = host;
    this.route = route;
    this.receiver = receiver;
    opening = new Reply.Open(host.names().getAsLong(), receiver.have());
    heardAt = host.clock().steadyMillis();
    openedAt = heardAt;
    alarm = new Alarm(host.clock(), this::ask);
    alarm.within(0);
  }

  /** Ends the flow and opens another. Nothing more of the old one is heard. */
  public void reopen() {
    openedAt = flow == null ? openedAt : host.clock().steadyMillis();
    flow = null;
    amendment = null;
    greeter = "";
    openings.reset();
    opening = new Reply.Open(host.names().getAsLong(), receiver.have());
    retryMillis = FIRST_RETRY_MILLIS;
    alarm.within(0);
  }

  /** Asks the sender of the open flow for a change, again and again until {@link #amended}. */
  public void amend(long number, byte[] change) {
    amendment = new Reply.Amend(Objects.requireNonNull(flow).name(), number, change);
    amendedAt = host.clock().steadyMillis();
    retryMillis = FIRST_AMENDMENT_RETRY_MILLIS;
    alarm.cancel();
    ask();
  }

  /** A seal has shown that the sender has made the change. */
  public void amended() {
    amendment = null;
    alarm.cancel();
  }

  /** A message of the sender's has arrived, though it may have to wait before it is received. */
  public void heard() {
    heardAt = host.clock().steadyMillis();
  }

  /** The sender has repeated or asked about a message that still waits to be received. */
  public void busy(String from, Forward.InFlow repeat) {
    say(from, new Reply.Busy(repeat.flow()));
  }

  public void receive(String from, Forward message) {
    heard();
    switch (message) {
      case Forward.Hello hello -> greeted(from, hello.rank());
      case Forward.Takeover(long theirRank) -> {
        if (theirRank > rank) {
          rank = theirRank;
          speaker = from;
          reopen();
        }
      }
      case Forward.Inquiry(long question) ->
          say(from, new Reply.Durable(question, receiver.saved()));
      case Forward.Expired(long half, List<Long> readers, long keptFrom, byte[] restart) -> {
        if (flow == null && half == opening.receiverHalf()) {
          receiver.expired(readers, keptFrom, restart);
        }
      }
      case Forward.InFlow inFlow -> receive(from, inFlow);
    }
  }

  /** Its half of the name of the flow that it has, or asks for. */
  public long opening() {
    return opening.receiverHalf();
  }

  /** Whether a sender has accepted the opening. */
  public boolean isOpen() {
    return flow != null;
  }

  /** Tells the sender that the receiver has room again. */
  public void resume() {
    if (flow != null) {
      flow.acknowledge();
    }
  }

  /** The terms have changed, so an acknowledgement that has yet to leave is out of date. */
  public void correctHeldAck() {
    if (host.clock().steadyMillis() <= delayedUntil) {
      delayedUntil = Long.MIN_VALUE;
      resume();
    }
  }

  /** For health and for replacing twins only: no timeout ever stands in for a close (I2). */
  public long silentMillis() {
    return host.clock().steadyMillis() - heardAt;
  }

  /** How long it has asked for a flow without getting one. For health only. */
  public long unservedMillis() {
    return flow == null ? host.clock().steadyMillis() - openedAt : 0;
  }

  /** How long it has asked for a change without getting it. For health only. */
  public long unamendedMillis() {
    return amendment == null ? 0 : host.clock().steadyMillis() - amendedAt;
  }

  @Override
  public void stop() {
    flow = null;
    alarm.stop();
  }

  private void receive(String from, Forward.InFlow message) {
    if (flow == null && message.flow().receiverHalf() == opening.receiverHalf()) {
      speaker = from;
      flow =
          new Inflow(
              message.flow(), receiver, reply -> say(from, reply), reply -> saySoon(from, reply));
    }
    if (flow == null) {
      return;
    }
    if (!message.flow().equals(flow.name())) {
      // A late opening may have displaced our flow. If so, the sender will answer that it is gone.
      if (message instanceof Forward.Seal && from.equals(speaker)) {
        flow.acknowledge();
      }
      return;
    }
    switch (message) {
      case Forward.Data data -> {
        weightSinceDelayed += WEIGHT_A_MESSAGE + data.body().length;
        flow.receive(data);
      }
      case Forward.Seal seal -> flow.receive(seal);
      case Forward.Probe probe -> flow.receive(probe);
      case Forward.Gone _ -> reopen();
    }
  }

  private void greeted(String from, long theirRank) {
    if (flow == null) {
      // A greeting that comes sooner has crossed the answer to the last.
      if (!from.equals(greeter) || heardAt - greetedAt >= FIRST_RETRY_MILLIS) {
        greeter = from;
        greetedAt = heardAt;
        say(from, opening);
      }
    } else if (from.equals(speaker)) {
      flow.acknowledge();
    } else if (theirRank >= rank) {
      speaker = from;
      reopen();
    }
    rank = Math.max(rank, theirRank);
  }

  private void ask() {
    if (amendment != null) {
      say(speaker, amendment);
    } else if (flow != null) {
      return;
    } else if (receiver.wantsNewOpening()) {
      reopen();
      return;
    } else if (openings.mayAsk(host.clock().steadyMillis())) {
      sayOpening();
    }
    alarm.within(retryMillis);
    retryMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
  }

  private void sayOpening() {
    List<String> speakers = receiver.speakers();
    if (retryMillis > FIRST_RETRY_MILLIS) {
      speakers.forEach(node -> say(node, opening));
    } else if (!speakers.isEmpty()) {
      say(speakers.contains(speaker) ? speaker : speakers.getFirst(), opening);
    }
  }

  /** A flow that brings much within the delay is answered at once, so its sender never waits. */
  private void saySoon(String to, Reply reply) {
    long now = host.clock().steadyMillis();
    if (now > delayedUntil) {
      weightSinceDelayed = 0;
    }
    if (weightSinceDelayed > MOST_WEIGHT_DELAYED) {
      delayedUntil = Long.MIN_VALUE;
      say(to, reply);
    } else {
      delayedUntil = now + Network.REPLY_DELAY_MILLIS;
      host.network().replySoon(to, write(reply).flag(true).toBytes());
    }
  }

  /** Whether the reply that has just been read is one for which the sender does not wait. */
  public static boolean wasRoutine(In rest) {
    return rest.hasMore() && rest.flag();
  }

  private void say(String to, Reply reply) {
    host.network().send(to, Topic.FLOW_REPLY, write(reply).toBytes());
  }

  private Out write(Reply reply) {
    Out out = route.start();
    reply.write(out);
    return out;
  }
}
