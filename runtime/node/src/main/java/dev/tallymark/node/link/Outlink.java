package dev.tallymark.node.link;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import dev.tallymark.seal.flow.FlowName;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Outflow;
import dev.tallymark.seal.flow.Reply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A sender's standing offer to one receiver: it serves whichever flow that receiver opens. */
public final class Outlink implements Link {
  /** A place in the sender's log. */
  @FunctionalInterface
  public interface Cursor {
    /** Sends and seals what it can. */
    void fill(Outflow flow, long now);

    /** Whether it sees to being filled again itself, unless it lacks room or waits for terms. */
    default boolean asksForTurns() {
      return false;
    }
  }

  /** The owner of the log. */
  public interface Sender {
    /** A cursor just after what the receiver has, unless that is not of this log. */
    Optional<Cursor> open(byte[] have);

    /** Changes what its newest cursor sends. If it cannot, the flow ends, and another is opened. */
    default boolean amend(byte[] change) {
      return false;
    }

    long rank();

    /** Where its log ends, if the log can be put back to an earlier state. Otherwise empty. */
    default byte[] logEnd() {
      return new byte[0];
    }

    /** The readers of an opening for which the log no longer reaches back far enough. */
    default List<Long> expired(byte[] have) {
      return List.of();
    }

    /** Empty, unless its log has taken the place of a lost one. It then says where it begins. */
    default byte[] restart() {
      return new byte[0];
    }

    /** It still has every fact with a clock from this time on. */
    default long keptFrom() {
      return Time.NEVER;
    }
  }

  private record Serving(Outflow flow, Cursor cursor) {}

  private static final long ANSWER_MILLIS = 30_000;
  private static final long FIRST_HELLO_MILLIS = 100;
  private static final long LAST_HELLO_MILLIS = LineLimits.USUAL.greetingMillis();

  private final Host host;
  private final Line.Channel channel;
  private final Route route;
  private final Sender sender;
  private final Alarm alarm;
  private @Nullable Serving serving;
  private long amendments;
  private long helloMillis = FIRST_HELLO_MILLIS;
  private long helloDue;

  /** Whether the receiver has said anything of the flow that is served. */
  private boolean isAnswered;

  /** When each recent inquiry was made. A slow line carries several at once. */
  private final Map<Long, Long> askedAt = new HashMap<>();

  private byte[] saved = new byte[0];

  /** Between tally nodes. */
  public Outlink(Host host, String receiver, Route route, Sender sender) {
    this(host, Line.direct(host.network()), receiver, route, sender);
  }

  public Outlink(Host host, Line line, String receiver, Route route, Sender sender) {
    this(host, line.channel(receiver, Topic.FLOW, route.precedence()), route, sender);
  }

  public Outlink(Host host, Line.Channel channel, Route route, Sender sender) {
    this.host = host;
    this.channel = channel;
    this.route = route;
    this.sender = sender;
    alarm = new Alarm(host.clock(), this::ring);
    alarm.within(0);
  }

  public void receive(Reply reply) {
    receive(reply, now());
  }

  /** For a reply that has lain unread since it came. */
  public void receive(Reply reply, long cameAt) {
    Serving before = serving;
    boolean hadRoom = before != null && before.flow.hasRoomToSpare();
    byte[] terms = before == null ? new byte[0] : before.flow.terms();
    switch (reply) {
      case Reply.Open open -> open(open);
      case Reply.Amend amend -> amend(amend);
      case Reply.Busy(var flow) when serving != null && serving.flow.name().equals(flow) ->
          serving.flow.heardBusy(now());
      case Reply.Busy _ -> {}
      case Reply.Durable durable -> saved = isRecent(durable.question()) ? durable.saved() : saved;
      case Reply.Ack ack when serving != null && serving.flow.name().equals(ack.flow()) -> {
        isAnswered = true;
        serving.flow.receive(ack, cameAt, now());
      }
      case Reply.Ack ack -> say(new Forward.Gone(ack.flow()));
    }
    // Most replies change nothing for the cursor, and a depot gets hundreds a second.
    if (hadRoom
        && serving instanceof Serving same
        && same.equals(before)
        && same.cursor.asksForTurns()
        && Arrays.equals(terms, same.flow.terms())) {
      alarm.moveTo(Math.min(same.flow.due(), helloDue));
    } else {
      fill();
    }
    if (serving != null && !serving.equals(before) && channel.isWaiting()) {
      greetWhileUnderWay(serving.flow);
    }
  }

  /** A greeting that came before anything of the flow would pass for a refusal. */
  private void greetWhileUnderWay(Outflow flow) {
    say(isAnswered ? new Forward.Hello(sender.rank()) : new Forward.Probe(flow.name(), 0, 0));
  }

  /** To be called when the log has more. */
  public void fill() {
    if (serving != null) {
      serving.cursor.fill(serving.flow, now());
      alarm.moveTo(Math.min(serving.flow.due(), helloDue));
    }
  }

  /** Asks the receiver what it has saved, and forgets its last answer. */
  public void inquire() {
    saved = new byte[0];
    askedAt.keySet().removeIf(earlier -> !isRecent(earlier));
    long question = host.random().nextLong();
    askedAt.put(question, now());
    say(new Forward.Inquiry(question));
  }

  private boolean isRecent(long question) {
    return askedAt.get(question) instanceof Long asked && now() - asked <= ANSWER_MILLIS;
  }

  /** The last answer that has come since the last inquiry. Empty if none has. */
  public byte[] saved() {
    return saved;
  }

  /** Ends the flow, so that the receiver opens another. */
  public void restart() {
    if (serving != null) {
      channel.clear();
      say(new Forward.Gone(serving.flow.name()));
      serving = null;
      helloMillis = FIRST_HELLO_MILLIS;
      alarm.within(helloMillis);
    }
  }

  /** Whether it serves the flow that the receiver has asked for with this half of a name. */
  public boolean serves(long opening) {
    return serving != null && serving.flow.name().receiverHalf() == opening;
  }

  /** Whether the receiver seems to be down, paused or out of reach. */
  public boolean isUnheard() {
    return serving == null || serving.flow.isIgnored();
  }

  @Override
  public void stop() {
    serving = null;
    channel.clear();
    alarm.stop();
  }

  private void open(Reply.Open open) {
    if (serves(open.receiverHalf())) {
      return;
    }
    List<Long> expired = sender.expired(open.have());
    if (!expired.isEmpty()) {
      say(new Forward.Expired(open.receiverHalf(), expired, sender.keptFrom(), sender.restart()));
      return;
    }
    var name = new FlowName(open.receiverHalf(), host.names().getAsLong());
    sender
        .open(open.have())
        .ifPresent(
            cursor -> {
              channel.clear();
              serving = new Serving(new Outflow(name, this::queue), cursor);
              isAnswered = false;
              amendments = 0;
              // The receiver may have come back with an older disk (I4).
              saved = new byte[0];
              askedAt.clear();
            });
  }

  private void amend(Reply.Amend amend) {
    if (serving == null || !serving.flow.name().equals(amend.flow())) {
      say(new Forward.Gone(amend.flow()));
    } else if (amend.number() == amendments + 1) {
      if (sender.amend(amend.change())) {
        amendments++;
      } else {
        restart();
      }
    }
  }

  private void ring() {
    if (serving == null) {
      say(new Forward.Hello(sender.rank()));
      alarm.within(helloMillis);
      helloMillis = Math.min(2 * helloMillis, LAST_HELLO_MILLIS);
      return;
    }
    if (channel.isUnderWay()) {
      serving.flow.heldUp(now());
      if (now() >= helloDue) {
        greetWhileUnderWay(serving.flow);
      }
    } else if (now() >= serving.flow.due()) {
      serving.flow.repeat(now());
      if (serving.flow.isIgnored()) {
        say(new Forward.Hello(sender.rank()));
      }
    } else if (now() >= helloDue) {
      // The receiver may have turned to a node that no longer leads, and nothing else would tell
      // it.
      say(new Forward.Hello(sender.rank()));
    }
    alarm.by(Math.min(serving.flow.due(), helloDue));
  }

  /** What must keep its place in the flow. */
  private void queue(Forward message) {
    if (!channel.isWaiting()) {
      postponeHello();
    }
    if (message instanceof Forward.Seal) {
      host.trace().sealSent();
      channel.sendLatest(encode(message));
    } else if (!(message instanceof Forward.Probe) || !channel.isWaiting()) {
      channel.send(encode(message));
    }
  }

  /** It passes what waits for the line, so that a flow which gets no room is still heard. */
  private void say(Forward message) {
    postponeHello();
    channel.sendAtOnce(encode(message));
  }

  private void postponeHello() {
    // Between two closes, and together with those of the node's other links.
    helloDue = now() + LAST_HELLO_MILLIS / 2 + host.clock().millisToMidSecond();
  }

  private byte[] encode(Forward message) {
    Out out = route.start();
    withLogEnd(message).write(out);
    return out.toBytes();
  }

  private Forward withLogEnd(Forward message) {
    return message instanceof Forward.Data data
        ? new Forward.Data(data.flow(), data.number(), data.body(), sender.logEnd())
        : message;
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
