package dev.tallymark.node.line;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Host;
import dev.tallymark.node.Line;
import dev.tallymark.node.LineLimits;
import dev.tallymark.node.Precedence;
import dev.tallymark.node.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler of a site's line. What has been handed to a socket can be neither passed nor taken
 * back, so it hands over only a {@link LineWindow} of bytes, and the rest waits here in the order
 * of {@link Precedence}. Long messages leave in pieces, and short ones for one node in a bundle.
 * Marks follow the bytes, and their receipts from each node's {@link LineEnd} make room.
 *
 * <p>It only delays and drops, as any network may. The lanes' threads share it under its lock, so
 * that a message for which there is room leaves on its sender's thread.
 */
public final class Uplink implements Line {
  /** What a message takes on the line beside its body. */
  private static final int FRAME_BYTES = 32;

  /** A window is cut into so many pieces, each with a mark. */
  private static final int PIECES_A_WINDOW = 12;

  private static final long LOOK_MILLIS = 25;

  /** The critical lane waits for the line to be timed only if holding the others was not enough. */
  private static final long CRITICAL_TIMING_MILLIS = 3_000;

  private final Host host;
  private final LineLimits limits;
  private final LineWindow window;
  private final LineMeter meter;
  private final long firstSerial;
  private final Map<String, Path> paths = new LinkedHashMap<>();

  /** The channels that have something to send, the one whose turn it is first. */
  private final Map<Precedence, LinkedHashSet<Queued>> turns = new EnumMap<>(Precedence.class);

  private long lastName;
  private boolean isBlocked;
  private boolean isGathering;
  private long drainingSince = Long.MAX_VALUE;
  private long lookDue = Long.MAX_VALUE;

  public Uplink(Host host, LineLimits limits) {
    this.host = host;
    this.limits = limits;
    window = new LineWindow(limits, now());
    meter = new LineMeter(now());
    firstSerial = host.random().nextInt(Integer.MAX_VALUE);
    lastName = firstSerial;
    host.network().listen(Topic.LINE, this::receive);
  }

  @Override
  public synchronized Channel channel(String to, Topic topic, Precedence precedence) {
    Path path = paths.computeIfAbsent(to, _ -> new Path(limits, firstSerial, now()));
    return new Queued(to, topic, precedence, path);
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
    if (LineMessage.decode(body) instanceof LineMessage.Receipt(long serial)
        && paths.get(from) instanceof Path path) {
      long now = now();
      long base = path.knownBaseMillis();
      path.receipt(serial, now)
          .filter(sample -> sample.bytes() > 0)
          .ifPresent(sample -> window.receipted(sample, othersMillis(path, sample), now));
      if (path.knownBaseMillis() > base + limits.queueMillis()) {
        window.forgetQueue();
      }
      // Even the least window has a queue, or else the line is longer. An empty line will tell.
      if (window.isLeast() && path.needsTiming(now)) {
        drainingSince = Math.min(drainingSince, now);
      }
      sendWhatFits();
    }
  }

  private long othersMillis(Path own, Path.Sample sample) {
    return paths.values().stream()
        .filter(path -> !path.equals(own))
        .mapToLong(path -> path.queueMillisSince(sample.sentAt()))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private void sendWhatFits() {
    long now = now();
    List<Precedence> blocked = new ArrayList<>(0);
    for (Map.Entry<Precedence, LinkedHashSet<Queued>> level : turns.entrySet()) {
      while (nextOf(level.getValue(), now) instanceof Queued channel) {
        if (!blocked.isEmpty() || !channel.sendSome(now)) {
          blocked.add(level.getKey());
          break;
        }
        markIfFilling(now);
      }
    }
    meter.note(blocked, now);
    isBlocked = !blocked.isEmpty();
    markIfFilling(now);
    if (isBlocked) {
      lookWithin(LOOK_MILLIS, now);
    } else if (now + limits.silenceMillis() < lookDue
        && paths.values().stream().anyMatch(path -> isWanted(path, now))) {
      lookWithin(limits.silenceMillis(), now);
    }
  }

  private boolean isWanted(Path path, long now) {
    return path.isAwaited(now)
        || (path.isSilent(now)
            && turns.values().stream()
                .flatMap(Collection::stream)
                .anyMatch(one -> one.path.equals(path)));
  }

  private void lookWithin(long millis, long now) {
    if (now + millis < lookDue) {
      long due = now + millis;
      lookDue = due;
      host.clock().after(millis, () -> look(due));
    }
  }

  private @Nullable Queued nextOf(Collection<Queued> channels, long now) {
    for (var each = channels.iterator(); each.hasNext(); ) {
      Queued channel = each.next();
      channel.queue.dropRepliesDueBefore(now);
      if (channel.queue.isEmpty()) {
        each.remove();
      } else if (!channel.path.isSilent(now)) {
        return channel;
      }
    }
    return null;
  }

  /** Marks are spread among the bytes, so that room comes back as steadily as the line sends. */
  private void markIfFilling(long now) {
    long ahead = bytesOnLine(now);
    long room = window.bytes(now);
    // What stays unmarked to all nodes together is less than two pieces.
    long worthAMark = Math.min(pieceBytes(now), 2 * pieceBytes(now) / Math.max(1, paths.size()));

    for (Map.Entry<String, Path> each : paths.entrySet()) {
      Path path = each.getValue();

      if ((isBlocked || 2 * ahead >= room)
          && path.unmarked(now) >= worthAMark
          && !path.isSilent(now)) {
        sendMark(each.getKey(), path.mark(ahead, now, () -> {}), Optional.empty());
      }
    }
  }

  /** Time alone makes room too, since a node falls silent and unmarked bytes are forgotten. */
  private synchronized void look(long due) {
    if (due != lookDue) {
      return;
    }
    lookDue = Long.MAX_VALUE;
    long now = now();
    paths.forEach(
        (node, path) -> {
          if (isWanted(path, now)) {
            path.askAgain(now).ifPresent(serial -> sendMark(node, serial, Optional.empty()));
          }
        });
    sendWhatFits();
  }

  private long pieceBytes(long now) {
    return Math.max(limits.pieceBytes(), window.bytes(now) / PIECES_A_WINDOW);
  }

  private void timeEmptyLine(long now) {
    boolean wasDrained = drainingSince != Long.MAX_VALUE;
    drainingSince = Long.MAX_VALUE;
    paths.forEach(
        (node, path) -> {
          if (path.beginsTiming(now, wasDrained)) {
            sendMark(node, path.mark(0, now, () -> {}), Optional.empty());
          }
        });
  }

  private void sendMark(String to, long serial, Optional<LineMessage.Piece> piece) {
    host.network().send(to, Topic.LINE, new LineMessage.Mark(serial, piece).encode());
  }

  private long bytesOnLine(long now) {
    long bytes = 0;
    for (Path path : paths.values()) {
      bytes += path.bytesOnLine(now);
    }
    return bytes;
  }

  private long now() {
    return host.clock().steadyMillis();
  }

  private final class Queued implements Channel {
    final String to;
    final Topic topic;
    final Precedence precedence;
    final Path path;
    final ChannelQueue queue;

    /** Where its last message ends among the bytes of its path. */
    long sentThrough;

    Queued(String to, Topic topic, Precedence precedence, Path path) {
      this.to = to;
      this.topic = topic;
      this.precedence = precedence;
      this.path = path;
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
      turns.computeIfAbsent(precedence, _ -> new LinkedHashSet<>()).add(this);
    }

    /** Sends the next message or a piece of it. False if there is no room. */
    boolean sendSome(long now) {
      long ahead = bytesOnLine(now);
      boolean isCritical = precedence == Precedence.CRITICAL;
      long allowed = window.bytes(now) + (isCritical ? limits.criticalBytes() : 0);
      long room = allowed - ahead - FRAME_BYTES;
      int rest = queue.nextBytes();
      long piece = pieceBytes(now);
      int bytes = rest <= Math.min(room, 2 * piece) ? rest : (int) Math.min(rest, piece);
      boolean isEmpty =
          ahead == 0 && paths.values().stream().allMatch(one -> one.isSurelyOffLine(now));
      boolean drains = !isEmpty && now - (isCritical ? CRITICAL_TIMING_MILLIS : 0) >= drainingSince;
      if (bytes > room || drains) {
        return false;
      }
      if (isEmpty) {
        timeEmptyLine(now);
      }
      if (bytes == rest && queue.isBetweenMessages()) {
        sendWhole(Math.min(room, 2 * piece), now);
      } else {
        LineMessage.Piece part = queue.takePiece(bytes, ++lastName);
        count(part.bytes().length, now);
        long serial = path.mark(bytesOnLine(now), now, queue.ifLost(part, this::awaitTurn));
        sendMark(to, serial, Optional.of(part));
      }
      if (queue.isBetweenMessages()) {
        turns.computeIfAbsent(precedence, _ -> new LinkedHashSet<>()).addLast(this);
      }
      return true;
    }

    /** Short messages of its level for the same node go with it, up to so many bytes in all. */
    private void sendWhole(long mostBytes, long now) {
      var bodies = new ArrayList<byte[]>();
      bodies.add(queue.takeWhole());
      var senders = new ArrayList<Queued>();
      long left = mostBytes - bodies.getFirst().length;
      if (bodies.getFirst().length <= limits.pieceBytes()) {
        for (Queued other : requireNonNull(turns.get(precedence))) {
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
