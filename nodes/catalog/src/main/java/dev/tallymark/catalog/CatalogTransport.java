package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Network;
import dev.tallymark.node.Topic;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries the catalog's messages, which may be as long as the catalog and its log together.
 *
 * <p>Their senders repeat them much sooner than a line can carry so much. So a tally node's long
 * message goes a part at a time, each against a receipt, and its repeats are dropped meanwhile. A
 * part is sent again only if a later question shows that it was lost. Like the network, it may
 * lose, delay, reorder or repeat a message.
 */
final class CatalogTransport {
  static final int PART_BYTES = 256 << 10;

  /** A part goes to a depot in slices, so that both ends see it move on a thin line. */
  private static final int SLICE_BYTES = 16 << 10;

  /** A depot repeats a request several times a second, and a thin line has no room for copies. */
  private static final int WHOLE_REPLY_BYTES = LineLimits.USUAL.pieceBytes();

  /** The subject of every long message to a depot, since each brings it news. */
  private static final Object NEWS = Message.News.class;

  private static final long WAITING_BYTES = 16 << 20;
  private static final long ASK_MILLIS = 200;

  /** Longer than any round trip with which voters can work. */
  private static final long GIVE_UP_MILLIS = 30_000;

  /** A message that has not moved for so long is no sign of life. */
  private static final long MOVING_MILLIS = 4000;

  private record Way(String node, Topic topic) {}

  private final class Leaving {
    final long name = host.random().nextLong();
    final Object subject;
    final byte[] body;
    int held;

    /** Numbers its parts and questions. A receipt names the one that it answers. */
    long serial;

    long serialOfLastPart;
    long unansweredMillis;

    Leaving(Object subject, byte[] body) {
      this.subject = subject;
      this.body = body;
    }
  }

  private final class Arriving {
    final long name;
    final List<byte[]> parts = new ArrayList<>();
    int held;
    boolean whole;
    long grewAt = now();

    Arriving(long name) {
      this.name = name;
    }
  }

  private final Host host;
  private final Predicate<String> isTally;
  private final Map<Topic, Network.Listener> listeners = new EnumMap<>(Topic.class);

  /** The first of each queue is under way. */
  private final Map<Way, Deque<Leaving>> leaving = new HashMap<>();

  private final Map<Way, Arriving> arriving = new HashMap<>();
  private Runnable watcher = () -> {};

  CatalogTransport(Host host, Predicate<String> isTally) {
    this.host = host;
    this.isTally = isTally;
    host.network().listen(Topic.PARTS, this::receive);
  }

  void listen(Topic topic, Network.Listener listener) {
    listeners.put(topic, listener);
    host.network().listen(topic, listener);
  }

  /** The watcher runs after each part and each receipt. */
  void watch(Runnable moved) {
    watcher = moved;
  }

  /** Does nothing, and makes no body, while a long message with an equal subject is on its way. */
  void send(String to, Topic topic, Object subject, Supplier<byte[]> message) {
    if (isTally.test(to)) {
      send(to, topic, subject, message, PART_BYTES);
    } else {
      send(to, topic, NEWS, message, SLICE_BYTES);
    }
  }

  /** For a request that is repeated until it is answered. */
  void reply(String to, Object subject, Supplier<byte[]> message) {
    if (isTally.test(to)) {
      send(to, Topic.CATALOG, subject, message);
    } else {
      send(to, Topic.CATALOG, NEWS, message, WHOLE_REPLY_BYTES);
    }
  }

  private void send(
      String to, Topic topic, Object subject, Supplier<byte[]> message, int wholeBytes) {
    if (isSending(to, topic, subject) || isFull(new Way(to, topic))) {
      return;
    }
    byte[] body = message.get();
    if (body.length <= wholeBytes || to.equals(host.name()) || !isTally.test(host.name())) {
      host.network().send(to, topic, body);
      return;
    }
    var way = new Way(to, topic);
    Deque<Leaving> queue = leaving.computeIfAbsent(way, _ -> new ArrayDeque<>());
    queue.add(new Leaving(subject, body));
    if (queue.size() > 1) {
      return;
    }
    Leaving one = queue.element();
    if (isTally.test(to)) {
      keepAsking(way, queue, one);
    } else {
      // It has just asked, so it is there.
      sendNextPart(way, one);
      host.clock().after(ASK_MILLIS, () -> keepAsking(way, queue, one));
    }
  }

  private boolean isFull(Way way) {
    return leaving.get(way) instanceof Deque<Leaving> queue
        && queue.stream().skip(1).mapToLong(one -> one.body.length).sum() >= WAITING_BYTES;
  }

  boolean isSending(String to, Topic topic, Object subject) {
    return leaving.get(new Way(to, topic)) instanceof Deque<Leaving> queue
        && queue.stream().anyMatch(one -> one.subject.equals(subject));
  }

  /** Whether a long message of that topic is going to or coming from a node that is alive. */
  boolean isMoving(Topic topic) {
    return leaving.entrySet().stream()
            .filter(way -> way.getKey().topic == topic)
            .flatMap(way -> way.getValue().stream())
            .anyMatch(one -> one.serialOfLastPart > 0 && one.unansweredMillis < MOVING_MILLIS)
        || arriving.entrySet().stream()
            .filter(way -> way.getKey().topic == topic)
            .map(Map.Entry::getValue)
            .anyMatch(one -> !one.whole && now() - one.grewAt < MOVING_MILLIS);
  }

  /** Whether a long message from this node is on its way, and moves. */
  boolean isArriving(String from, Topic topic) {
    return arriving.get(new Way(from, topic)) instanceof Arriving one
        && !one.whole
        && now() - one.grewAt < MOVING_MILLIS;
  }

  private void keepAsking(Way to, Deque<Leaving> queue, Leaving one) {
    if (queue.peek() != one) {
      return;
    }
    if (one.unansweredMillis >= GIVE_UP_MILLIS) {
      queue.clear();
      return;
    }
    sendSlice(to, one, one.held, 0);
    one.unansweredMillis += ASK_MILLIS;
    host.clock().after(ASK_MILLIS, () -> keepAsking(to, queue, one));
  }

  private void sendNextPart(Way to, Leaving one) {
    int end = Math.min(one.held + PART_BYTES, one.body.length);
    int slice = isTally.test(to.node) ? PART_BYTES : SLICE_BYTES;
    for (int offset = one.held; offset < end; offset += slice) {
      sendSlice(to, one, offset, Math.min(slice, end - offset));
    }
    one.serialOfLastPart = one.serial;
  }

  /** An empty one only asks for a receipt. */
  private void sendSlice(Way to, Leaving one, int offset, int bytes) {
    Out part =
        new Out()
            .octet(to.topic.ordinal())
            .flag(true)
            .fixed(one.name)
            .natural(++one.serial)
            .natural(offset);
    part.natural(one.body.length).raw(one.body, offset, bytes);
    host.network().send(to.node, Topic.PARTS, part.toBytes());
  }

  private void receive(String from, byte[] body) {

    var in = new In(body);
    var way = new Way(from, in.constant(Topic.values()));
    if (!in.flag()) {
      takeReceipt(way, in.fixed(), in.natural(), in.index());
    } else if (isTally.test(from)) { // the mandate of any other could not be checked
      takePart(way, in.fixed(), in.natural(), in.index(), in);
    }
    watcher.run();
  }

  private void takeReceipt(Way from, long name, long serial, int held) {
    if (!(leaving.get(from) instanceof Deque<Leaving> queue
        && queue.peek() instanceof Leaving one
        && one.name == name)) {
      return;
    }
    if (serial < one.serialOfLastPart) {
      one.unansweredMillis = held > one.held ? 0 : one.unansweredMillis;
      return;
    }
    // A receiver that holds less than it did has restarted, and may need something else.
    if (held >= one.body.length || held < one.held) {
      queue.remove();
      if (!queue.isEmpty()) {
        keepAsking(from, queue, queue.element());
      }
    } else {
      one.held = held;
      one.unansweredMillis = 0;
      sendNextPart(from, one);
    }
  }

  private void takePart(Way from, long name, long serial, int offset, In in) {

    int length = in.index();
    Arriving one = arriving.get(from);
    if (one == null || one.name != name) {
      one = new Arriving(name);
      if (offset == 0) {
        arriving.put(from, one);
        forgetWhenIdle(from, name);
      }
    }

    if (offset == one.held && !one.whole && in.hasMore()) {
      one.grewAt = now();
      one.parts.add(in.rest());
      one.held += one.parts.getLast().length;
    }
    Out receipt =
        new Out()
            .octet(from.topic.ordinal())
            .flag(false)
            .fixed(name)
            .natural(serial)
            .natural(one.held);
    host.network().send(from.node, Topic.PARTS, receipt.toBytes());
    if (one.held == length && !one.whole) {
      one.whole = true;
      var whole = ByteBuffer.allocate(length);
      one.parts.forEach(whole::put);
      one.parts.clear();
      listeners.getOrDefault(from.topic, (_, _) -> {}).receive(from.node, whole.array());
    }
  }

  private void forgetWhenIdle(Way from, long name) {
    host.clock()
        .after(
            GIVE_UP_MILLIS,
            () -> {
              if (arriving.get(from) instanceof Arriving one && one.name == name) {
                if (now() - one.grewAt < GIVE_UP_MILLIS) {
                  forgetWhenIdle(from, name);
                } else {
                  arriving.remove(from);
                }
              }
            });
  }

  private long now() {
    return host.clock().steadyMillis();
  }
}
