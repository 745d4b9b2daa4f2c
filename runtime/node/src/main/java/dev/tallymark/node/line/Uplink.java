package dev.tallymark.node.line;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler of a site's line. What has been handed to a socket can be neither passed nor taken
 * back, so it hands over only as much as the {@link Windows} allow, and the rest waits here in the
 * order of {@link Precedence}. Long messages leave in pieces, and short ones for one node in a
 * bundle. Marks follow the bytes, and their receipts from each node's {@link LineEnd} make room.
 *
 * <p>It only delays and drops, as any network may. The lanes' threads share it under its lock, so
 * that a message for which there is room leaves on its sender's thread.
 */
public final class Uplink implements Line {
  /** What a message takes on the line beside its body. */
  private static final int FRAME_BYTES = 32;

  private static final long LOOK_MILLIS = 25;

  /**
   * The critical lane waits for the line to be timed only if holding the others was not enough, or
   * if it has a backlog and so would keep the line from emptying.
   */
  private static final long CRITICAL_TIMING_MILLIS = 3_000;

  /** All that one level sends to one node. */
  private record Claim(Precedence precedence, Windows.Node node) {}

  private enum Outcome {
    SENT,
    NODE_IS_FULL,
    LINE_IS_FULL
  }

  private final Host host;
  private final LineLimits limits;
  private final Windows windows;
  private final LineMeter meter;

  /** The channels that have something to send, the one whose turn it is first. */
  private final Map<Precedence, LinkedHashSet<Queued>> turns = new EnumMap<>(Precedence.class);

  /** Since when each has waited and sent nothing, the one that has waited longest first. */
  private final Map<Claim, Long> starved = new LinkedHashMap<>();

  private long lastName;
  private boolean isGathering;
  private long shareDue;
  private long lookDue = Long.MAX_VALUE;

  public Uplink(Host host, LineLimits limits) {
    this.host = host;
    this.limits = limits;
    lastName = host.random().nextInt(Integer.MAX_VALUE);
    windows = new Windows(limits, lastName, now());
    meter = new LineMeter(now());
    shareDue = now();
    host.network().listen(Topic.LINE, this::receive);
  }

  @Override
  public synchronized Channel channel(String to, Topic topic, Precedence precedence) {
    return new Queued(topic, new Claim(precedence, windows.of(to, now())));
  }

  @Override
  public synchronized void together(Runnable sends) {
    isGathering = true;
    try {
      sends.run();
    } finally {
      isGathering = false;
    }
    sendWhatFits();
  }

  public synchronized Optional<FullLine> fullness() {
    return meter.fullness(now());
  }

  private synchronized void receive(String from, byte[] body) {
    if (LineMessage.decode(body) instanceof LineMessage.Receipt(long serial)) {
      windows.receipt(from, serial, now());
      sendWhatFits();
    }
  }

  private void sendWhatFits() {
    long now = now();
    boolean awaitsLateReceipts = false;
    for (Windows.Node node : windows.nodes()) {
      awaitsLateReceipts |= node.path.repeatLost(now);
    }
    sendShare(now);
    Set<Claim> waiting = sendInOrder(now);
    starved.keySet().retainAll(waiting);
    List<Precedence> heldBack = new ArrayList<>(0);
    for (Claim claim : waiting) {
      starved.putIfAbsent(claim, now);
      if (!claim.node.isSlow(now) && !heldBack.contains(claim.precedence)) {
        heldBack.add(claim.precedence);
      }
    }
    meter.note(heldBack, now);
    markIfFilling(now);
    if (!starved.isEmpty() || awaitsLateReceipts) {
      lookWithin(LOOK_MILLIS, now);
    } else if (now + limits.silenceMillis() < lookDue
        && windows.nodes().stream().anyMatch(node -> isWanted(node, now))) {
      lookWithin(limits.silenceMillis(), now);
    }
  }

  /** Returns those that are left waiting. */
  private Set<Claim> sendInOrder(long now) {
    var full = new HashSet<Windows.Node>();
    var waiting = new LinkedHashSet<Claim>();
    for (LinkedHashSet<Queued> level : turns.values()) {
      while (nextOf(level, one -> !waiting.contains(one.claim), now) instanceof Queued channel) {
        Windows.Node node = channel.claim.node;
        Outcome outcome = full.contains(node) ? Outcome.NODE_IS_FULL : channel.sendSome(false, now);
        if (outcome == Outcome.SENT) {
          markIfFilling(now);
          continue;
        }
        waiting.add(channel.claim);
        for (Windows.Node other : windows.nodes()) {
          if (outcome == Outcome.LINE_IS_FULL
              ? node.sharesQueueWith(other, now)
              : node.equals(other)) {
            full.add(other);
          }
        }
      }
    }
    return waiting;
  }

  /**
   * Now and then one piece goes out of turn, and beyond the windows if no room comes. So no lane
   * stands still, and a node that is sent nothing can show that the queue is not on the site's
   * line.
   */
  private void sendShare(long now) {
    if (now < shareDue || starved.isEmpty()) {
      return;
    }
    long patience = limits.shareMillis() / 2;
    starved.entrySet().stream()
        .filter(each -> now - each.getValue() >= patience)
        .filter(each -> !each.getKey().node.isDraining(0, now))
        .min(Comparator.comparing(each -> each.getKey().node.path.awaitsReceipt()))
        .ifPresent(
            longest -> {
              Claim claim = longest.getKey();
              boolean isOverdue =
                  now - Math.max(shareDue, longest.getValue() + patience) >= patience;
              if (nextOf(levelOf(claim), one -> one.claim.equals(claim), now) instanceof Queued next
                  && next.sendSome(isOverdue, now) == Outcome.SENT) {
                shareDue = now + limits.shareMillis();
                markIfUnmarked(claim.node, 1, now);
              }
            });
  }

  private LinkedHashSet<Queued> levelOf(Claim claim) {
    return turns.computeIfAbsent(claim.precedence, _ -> new LinkedHashSet<>());
  }

  private boolean isWanted(Windows.Node node, long now) {
    return node.path.isAwaited(now)
        || (node.path.isSilent(now)
            && turns.values().stream()
                .flatMap(Collection::stream)
                .anyMatch(one -> one.claim.node.equals(node)));
  }

  private void lookWithin(long millis, long now) {
    if (now + millis < lookDue) {
      long due = now + millis;
      lookDue = due;
      host.clock().after(millis, () -> look(due));
    }
  }

  private @Nullable Queued nextOf(Collection<Queued> channels, Predicate<Queued> which, long now) {
    for (var each = channels.iterator(); each.hasNext(); ) {
      Queued channel = each.next();
      channel.queue.dropRepliesDueBefore(now);
      if (channel.queue.isEmpty()) {
        each.remove();
      } else if (!channel.path.isSilent(now) && which.test(channel)) {
        return channel;
      }
    }
    return null;
  }

  /** Marks are spread among the bytes, so that room comes back as steadily as the line sends. */
  private void markIfFilling(long now) {
    boolean isFilling = !starved.isEmpty() || windows.isHalfFull(now);
    for (Windows.Node node : windows.nodes()) {
      if (isFilling || node.isHalfFull(now) || node.isWitness(now)) {
        markIfUnmarked(node, node.bytesWorthAMark(now), now);
      }
    }
  }

  private void markIfUnmarked(Windows.Node node, long leastBytes, long now) {
    if (node.path.unmarked(now) >= leastBytes && !node.path.isSilent(now)) {
      sendMark(node, node.path.mark(windows.bytesOnLine(now), now, null), Optional.empty());
    }
  }

  /** Time alone makes room too, since a node falls silent and unmarked bytes are forgotten. */
  private synchronized void look(long due) {
    if (due != lookDue) {
      return;
    }
    lookDue = Long.MAX_VALUE;
    long now = now();
    for (Windows.Node node : windows.nodes()) {
      if (isWanted(node, now)) {
        node.path.askAgain(now).ifPresent(serial -> sendMark(node, serial, Optional.empty()));
      }
    }
    sendWhatFits();
  }

  /** One node gets a train, and last, or on a thin line the marks would time each other. */
  private void timeEmptyWay(Windows.Node first, long now) {
    boolean wasDrained = first.endDraining(now);
    Windows.Node inDoubt = null;
    for (Windows.Node node : windows.nodes()) {
      if (!first.sharesQueueWith(node, now)) {
        continue;
      }
      if (inDoubt == null && wasDrained && node.path.needsTiming(now)) {
        inDoubt = node;
      } else if (node.beginsTiming(wasDrained, now)) {
        sendTrain(node, 1, now);
      }
    }
    if (inDoubt != null && inDoubt.beginsTiming(true, now)) {
      sendTrain(inDoubt, RoundTrips.MARKS_A_TRAIN, now);
    }
  }

  private void sendTrain(Windows.Node node, int marks, long now) {
    long serial = node.path.beginTrain(marks, now);
    for (int i = 0; i < marks; i++) {
      sendMark(node, serial + i, Optional.empty());
    }
  }

  private void sendMark(Windows.Node to, long serial, Optional<LineMessage.Piece> piece) {
    host.network().send(to.name, Topic.LINE, new LineMessage.Mark(serial, piece).encode());
  }

  private long now() {
    return host.clock().steadyMillis();
  }

  private final class Queued implements Channel {
    final String to;
    final Topic topic;
    final Claim claim;
    final Path path;
    final ChannelQueue queue;

    /** Where its last message ends among the bytes of its path. */
    long sentThrough;

    Queued(Topic topic, Claim claim) {
      to = claim.node.name;
      this.topic = topic;
      this.claim = claim;
      path = claim.node.path;
      queue = new ChannelQueue(topic);
    }

    @Override
    public void send(byte[] body) {
      enqueue(() -> queue.add(body));
    }

    @Override
    public void sendLatest(byte[] body) {
      enqueue(() -> queue.addLatest(body));
    }

    @Override
    public void sendReply(Collection<Long> requests, byte[] body) {
      enqueue(() -> queue.addReply(requests, body, now() + limits.replyMillis()));
    }

    @Override
    public void sendAtOnce(byte[] body) {
      host.network().send(to, topic, body);
    }

    @Override
    public boolean isWaiting() {
      synchronized (Uplink.this) {
        return !queue.isEmpty();
      }
    }

    @Override
    public boolean isUnderWay() {
      synchronized (Uplink.this) {
        return !queue.isEmpty() || path.isOnLine(sentThrough, now());
      }
    }

    @Override
    public boolean isAnswering(long request) {
      synchronized (Uplink.this) {
        return queue.answers(request);
      }
    }

    @Override
    public void clear() {
      synchronized (Uplink.this) {
        queue.clear();
      }
    }

    private void enqueue(Runnable adding) {
      synchronized (Uplink.this) {
        adding.run();
        awaitTurn();
        if (!isGathering) {
          sendWhatFits();
        }
      }
    }

    private void awaitTurn() {
      levelOf(claim).add(this);
    }

    /** Sends the next message or a piece of it, if there is room. */
    Outcome sendSome(boolean ignoresWindows, long now) {
      Windows.Node node = claim.node;
      boolean isCritical = claim.precedence == Precedence.CRITICAL;
      long beyond = (isCritical ? limits.criticalBytes() : 0) - FRAME_BYTES;
      long piece = node.pieceBytes(now);
      long lineRoom = node.lineRoom(now) + beyond;
      long room = ignoresWindows ? piece : Math.min(lineRoom, node.ownRoom(now) + beyond);
      int rest = queue.nextBytes();
      int bytes = rest <= Math.min(room, 2 * piece) ? rest : (int) Math.min(rest, piece);
      boolean isEmpty = node.hasEmptyWay(now);
      if (!isEmpty
          && node.isDraining(0, now)
          && (!isCritical
              || node.isDraining(CRITICAL_TIMING_MILLIS, now)
              || queue.hasMoreThan(limits.criticalBytes()))) {
        return Outcome.LINE_IS_FULL;
      } else if (bytes > room) {
        return bytes > lineRoom ? Outcome.LINE_IS_FULL : Outcome.NODE_IS_FULL;
      } else if (isEmpty) {
        timeEmptyWay(node, now);
      }
      if (bytes == rest && queue.isBetweenMessages()) {
        sendWhole(Math.min(room, 2 * piece), now);
      } else {
        LineMessage.Piece part = queue.takePiece(bytes, ++lastName);
        count(part.bytes().length, now);
        Runnable ifLost = queue.ifLost(part, this::awaitTurn);
        sendMark(node, path.mark(windows.bytesOnLine(now), now, ifLost), Optional.of(part));
      }
      if (queue.isBetweenMessages()) {
        levelOf(claim).addLast(this);
      }
      starved.remove(claim);
      return Outcome.SENT;
    }

    /** Short messages of its level for the same node go with it, up to so many bytes in all. */
    private void sendWhole(long mostBytes, long now) {
      var bodies = new ArrayList<byte[]>();
      bodies.add(queue.takeWhole());
      var senders = new ArrayList<Queued>();
      long left = mostBytes - bodies.getFirst().length;
      if (bodies.getFirst().length <= limits.pieceBytes()) {
        for (Queued other : levelOf(claim)) {
          other.queue.dropRepliesDueBefore(now);
          while (other.path.equals(path)
              && other.topic == topic
              && other.queue.hasWhole(Math.min(left, limits.pieceBytes()))) {
            bodies.add(other.queue.takeWhole());
            left -= bodies.getLast().length;
            senders.add(other);
          }
        }
      }
      Envelope message = LineMessage.Bundle.of(host.name(), to, topic, bodies);
      count(message.body().length, now);
      senders.forEach(other -> other.sentThrough = sentThrough);
      host.network().send(to, message.topic(), message.body());
    }

    private void count(int bytes, long now) {
      sentThrough = path.sent(FRAME_BYTES + bytes, now);
      meter.carried(FRAME_BYTES + bytes);
    }
  }
}
