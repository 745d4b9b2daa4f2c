package dev.tallymark.fakes;

import dev.tallymark.node.Envelope;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * The one line that all of a site's connections to the outside share, as TCP makes it look. Nothing
 * is lost, and each connection keeps its order. The connections take turns to put a packet into the
 * line's buffer, and so keep that full for as long as any of them has more to send.
 */
public final class FakeLine {
  /**
   * The same in each direction.
   *
   * @param bufferMillis how long the line takes to send what its buffer holds
   * @param delayMillis one way
   */
  public record Spec(long kilobits, long bufferMillis, long delayMillis) {
    public long bytesASecond() {
      return kilobits * 125;
    }
  }

  private static final int PACKET_BYTES = 1_448;

  /** Ethernet's, IP's and TCP's. */
  private static final int HEADER_BYTES = 66;

  private static final int FRAME_BYTES = 25;

  private static final class Message {
    final Runnable crossed;
    long left;

    Message(long bytes, Runnable crossed) {
      left = bytes;
      this.crossed = crossed;
    }
  }

  private final class Direction {
    /** The connections that have something to send, the one whose turn it is first. */
    final LinkedHashMap<List<String>, ArrayDeque<Message>> connections = new LinkedHashMap<>();

    long busyUntilMicros;
    long bytes;
    boolean isScheduled;

    void send(Envelope message, Runnable crossed) {
      connections
          .computeIfAbsent(List.of(message.from(), message.to()), _ -> new ArrayDeque<>())
          .add(new Message(FRAME_BYTES + message.body().length, crossed));
      fillAfter(0);
    }

    void fillAfter(long millis) {
      if (!isScheduled) {
        isScheduled = true;
        world.after(millis, this::fill);
      }
    }

    void fill() {
      isScheduled = false;
      busyUntilMicros = Math.max(busyUntilMicros, 1_000 * world.now());
      while (!connections.isEmpty() && queuedMillis() <= spec.bufferMillis) {
        var turn = connections.pollFirstEntry();
        sendPacket(turn.getValue());
        if (!turn.getValue().isEmpty()) {
          connections.put(turn.getKey(), turn.getValue());
        }
      }
      if (!connections.isEmpty()) {
        fillAfter(queuedMillis() - spec.bufferMillis);
      }
    }

    void sendPacket(ArrayDeque<Message> messages) {
      long size = 0;
      var completed = new ArrayDeque<Message>();
      while (size < PACKET_BYTES && messages.peek() instanceof Message first) {
        long part = Math.min(first.left, PACKET_BYTES - size);
        size += part;
        first.left -= part;
        if (first.left == 0) {
          completed.add(messages.remove());
        }
      }
      bytes += HEADER_BYTES + size;
      busyUntilMicros += (HEADER_BYTES + size) * 1_000_000 / spec.bytesASecond();
      completed.forEach(one -> world.after(queuedMillis() + spec.delayMillis, one.crossed));
    }

    long queuedMillis() {
      return busyUntilMicros / 1_000 - world.now();
    }
  }

  private final World world;
  private final Predicate<String> isAtSite;
  private final Direction up = new Direction();
  private final Direction down = new Direction();
  private Spec spec;

  FakeLine(World world, Predicate<String> isAtSite, Spec spec) {
    this.world = world;
    this.isAtSite = isAtSite;
    this.spec = spec;
  }

  /** For the packets that have yet to enter its buffer. */
  public void change(Spec next) {
    spec = next;
  }

  /** All that has left the site, with the packets' headers. */
  public long bytesUp() {
    return up.bytes;
  }

  boolean carries(Envelope message) {
    return isAtSite.test(message.from()) != isAtSite.test(message.to());
  }

  void send(Envelope message, Runnable crossed) {
    (isAtSite.test(message.from()) ? up : down).send(message, crossed);
  }
}
