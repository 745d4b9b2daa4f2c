package dev.tallymark.node.line;

import dev.tallymark.node.LineLimits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How much more a site may send to each node. All nodes share the line's window, and each has its
 * own within that. A queue that all of them meet is the line's, and the rest is the node's own.
 *
 * <p>A node is <i>slow</i> while it meets a queue and another meets none. Its bytes wait somewhere
 * else than on the site's line, so they take no room there, and only its own window holds it.
 */
final class Windows {
  final class Node {
    final String name;
    final Path path;
    private final LineWindow own;
    private long slowUntil = Long.MIN_VALUE;

    // How many receipts in a row have shown a queue, and when the first one left and came.
    private long queuedSamples;
    private long queuedSince;
    private long firstLateAt;
    private long receiptAt;

    private long slowSince;

    /** Its usual round trip before the last timing, if that was to explain a queue. */
    private long usualInDoubt = Long.MAX_VALUE;

    /**
     * On a thin line one piece is as long as a queue, and now and then a short message meets none.
     * So a node is timed beside the others' bytes only once it has been found slow twice.
     */
    private boolean isSurelySlow;

    /** Else its usual round trip may include a queue. */
    private boolean isTimedOnEmptyLine;

    /** As the line's, while it is slow. */
    private long ownDrainingSince = Long.MAX_VALUE;

    private Node(String name, long now) {
      this.name = name;
      path = new Path(limits, firstSerial, now);
      own = new LineWindow(limits, now);
    }

    boolean isSlow(long now) {
      return now < slowUntil;
    }

    long ownRoom(long now) {
      return own.bytes(now) - path.bytesOnLine(now);
    }

    long lineRoom(long now) {
      return isSlow(now) ? Long.MAX_VALUE / 2 : line.bytes(now) - bytesOnLine(now);
    }

    long pieceBytes(long now) {
      long window = isSlow(now) ? own.bytes(now) : Math.min(own.bytes(now), line.bytes(now));
      return Math.max(limits.pieceBytes(), window / PIECES_A_WINDOW);
    }

    /** What stays unmarked to all nodes together is less than two pieces. */
    long bytesWorthAMark(long now) {
      if (isWitness(now)) {
        return 1;
      }
      long share = 2 * Math.max(limits.pieceBytes(), line.bytes(now) / PIECES_A_WINDOW);
      return Math.min(pieceBytes(now), share / nodes.size());
    }

    boolean isHalfFull(long now) {
      return 2 * path.bytesOnLine(now) >= own.bytes(now);
    }

    /** Whether its next receipt is needed to tell whose queue it is. */
    boolean isWitness(long now) {
      return (now < anySlowUntil || line.isFull(now))
          && !isSlow(now)
          && !path.awaitsReceipt()
          && path.queueMillisSince(Long.MIN_VALUE, now - WITNESS_MILLIS) == Long.MAX_VALUE;
    }

    boolean isDraining(long forMillis, long now) {
      return now - forMillis >= (isSlow(now) ? ownDrainingSince : drainingSince);
    }

    /** Its way is empty. Returns whether it was emptied to be timed. */
    boolean endDraining(long now) {
      boolean wasDrained = isDraining(0, now);
      ownDrainingSince = Long.MAX_VALUE;
      drainingSince = isSlow(now) ? drainingSince : Long.MAX_VALUE;
      return wasDrained;
    }

    boolean beginsTiming(boolean wasDrained, long now) {
      boolean isInDoubt = wasDrained && !isSlow(now) && path.needsTiming(now);
      if (path.awaitsReceipt()
          || (isSlow(now) && !isSurelySlow)
          || !path.trips.beginsTiming(now, wasDrained)) {
        return false;
      }
      usualInDoubt = isInDoubt ? path.trips.usualMillis() : Long.MAX_VALUE;
      isTimedOnEmptyLine =
          !isSlow(now) || nodes.values().stream().allMatch(one -> one.path.isSurelyOffLine(now));
      return true;
    }

    /** Whether nothing that could delay a message to this node is on its way. */
    boolean hasEmptyWay(long now) {
      for (Node other : nodes.values()) {
        if (sharesQueueWith(other, now) && !other.path.isSurelyOffLine(now)) {
          return false;
        }
      }
      return true;
    }

    boolean sharesQueueWith(Node other, long now) {
      return equals(other) || !(isSlow(now) || other.isSlow(now));
    }
  }

  /** A window is cut into so many pieces, each with a mark. */
  private static final int PIECES_A_WINDOW = 12;

  /** A node must have met a queue so often in a row, to be found slow. */
  private static final int SLOW_SAMPLES = 4;

  /** While a queue stands, even a node that gets only seals is asked for a receipt this often. */
  private static final long WITNESS_MILLIS = 500;

  private final LineLimits limits;
  private final long firstSerial;
  private final LineWindow line;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private long anySlowUntil = Long.MIN_VALUE;

  /** Since when the line has been wanted empty, to be timed. */
  private long drainingSince = Long.MAX_VALUE;

  /** A slow node spares the others the draining. One whose verdict keeps changing must not. */
  private long mayEndDrainingAt = Long.MIN_VALUE;

  Windows(LineLimits limits, long firstSerial, long now) {
    this.limits = limits;
    this.firstSerial = firstSerial;
    line = new LineWindow(limits, now);
  }

  Node of(String name, long now) {
    return nodes.computeIfAbsent(name, _ -> new Node(name, now));
  }

  Collection<Node> nodes() {
    return nodes.values();
  }

  long bytesOnLine(long now) {
    long bytes = 0;
    for (Node node : nodes.values()) {
      bytes += node.isSlow(now) ? 0 : node.path.bytesOnLine(now);
    }
    return bytes;
  }

  boolean isHalfFull(long now) {
    return 2 * bytesOnLine(now) >= line.bytes(now);
  }

  void receipt(String from, long serial, long now) {
    if (!(nodes.get(from) instanceof Node node)) {
      return;
    }
    long usual = node.path.trips.usualMillis();
    boolean awaitedTrain = node.path.awaitsTrain();
    node.path.receipt(serial, now).ifPresent(sample -> adapt(node, sample, now));
    if (awaitedTrain && !node.path.awaitsTrain()) {
      shareJitter(node, now);
    }
    if (node.path.trips.usualMillis() > usual + limits.queueMillis()) {
      line.forgetQueue();
      node.own.forgetQueue();
    }
    // Even the least window has a queue, or else the way is longer. An empty one will tell.
    LineWindow tightest = node.isSlow(now) || node.own.isFull(now) ? node.own : line;
    RoundTrips trips = node.path.trips;
    boolean isInDoubt = tightest.isLeast() || (tightest.isFull(now) && trips.isJitterInDoubt(now));
    if ((isInDoubt && node.path.needsTiming(now)) || (line.isFull(now) && !trips.wasEverTimed())) {
      if (!node.isSlow(now)) {
        drainingSince = Math.min(drainingSince, now);
      } else if (node.isSurelySlow) {
        node.ownDrainingSince = Math.min(node.ownDrainingSince, now);
      }
    }
  }

  /** Only one node gets a train. The others that seemed to meet the same queue have its jitter. */
  private void shareJitter(Node timed, long now) {
    long longer = timed.path.trips.usualMillis() - timed.usualInDoubt;
    for (Node other : nodes.values()) {
      RoundTrips trips = other.path.trips;
      if (!other.equals(timed)
          && other.usualInDoubt != Long.MAX_VALUE
          && Math.min(longer, timed.path.trips.jitterMillis()) > limits.queueMillis()) {
        trips.varied(other.usualInDoubt + longer - trips.baseMillis(), now);
        other.own.forgetQueue();
      }
      other.usualInDoubt = Long.MAX_VALUE;
    }
  }

  private void adapt(Node node, Path.Sample sample, long now) {
    long queue = sample.queueMillis();
    // While nothing was on its way, another node's quick receipt showed nothing.
    node.queuedSamples = sample.sentAt() > node.receiptAt ? 0 : node.queuedSamples;
    node.receiptAt = now;
    if (node.queuedSamples == 0) {
      node.queuedSince = sample.sentAt();
      node.firstLateAt = now;
    }
    node.queuedSamples = 5 * queue > 4 * limits.queueMillis() ? node.queuedSamples + 1 : 0;
    long meanwhile = mostLineQueue(node, node.queuedSince, sample.sentAt(), now);
    long lately =
        node.isSurelySlow
            ? mostLineQueue(node, Long.MIN_VALUE, now - 3 * WITNESS_MILLIS, now)
            : meanwhile;
    if (node.queuedSamples >= SLOW_SAMPLES && isOwnQueue(queue, meanwhile)) {
      if (!node.isSlow(now)) {
        setApart(node, sample.ahead().onPath(), now);
      }
      node.isSurelySlow |= now - node.slowSince >= WITNESS_MILLIS / 2;
      node.slowUntil = now + (node.isSurelySlow ? limits.timingMillis() : 2 * WITNESS_MILLIS);
      anySlowUntil = Math.max(anySlowUntil, node.slowUntil);
    } else if (lately != Long.MAX_VALUE && !isOwnQueue(queue, lately)) {
      node.slowUntil = Long.MIN_VALUE;
    }
    long shared = queue;
    for (Node other : nodes.values()) {
      if (canTellOf(other, node, now)) {
        shared = Math.min(shared, other.path.queueMillisSince(Long.MIN_VALUE, sample.sentAt()));
      }
    }
    // A pause holds all that is on its way. Only a queue also holds what is sent after that has
    // come.
    if (node.queuedSamples == 0
        || sample.sentAt() >= node.firstLateAt
        || (queue == shared && !node.isSlow(now))) {
      node.own.receipted(
          sample, sample.ahead().onPath(), node.isSlow(now) ? queue : queue - shared, now);
    }
    if (!node.isSlow(now)) {
      line.receipted(sample, sample.ahead().onLine(), shared, now);
    }
  }

  /** It takes its part of the line's window with it, so a mistake adds little to the queue. */
  private void setApart(Node node, long bytes, long now) {
    node.slowSince = now;
    node.isSurelySlow = false;
    node.own.shrinkTo(bytes);
    line.shrinkTo(Math.max(line.bytes(now) - bytes, limits.restingWindowBytes()));
    line.forgetQueue();
    if (now >= mayEndDrainingAt) {
      mayEndDrainingAt = now + limits.timingMillis();
      drainingSince = Long.MAX_VALUE;
    }
  }

  private boolean isOwnQueue(long queueMillis, long mostLineMillis) {
    return mostLineMillis < limits.queueMillis() / 2 || mostLineMillis < queueMillis / 8;
  }

  /**
   * How long the line's queue can have been, by other nodes' marks. On a thin line the marks that
   * time it wait for each other, so each node's base is held to be that of the nearest.
   */
  private long mostLineQueue(Node node, long sentAfter, long cameAfter, long now) {
    long nearest = Long.MAX_VALUE;
    long most = Long.MAX_VALUE;
    for (Node other : nodes.values()) {
      long base = other.path.trips.baseMillis();
      long queue = other.path.queueMillisSince(sentAfter, cameAfter);
      nearest = Math.min(nearest, base);
      if (canTellOf(other, node, now) && queue != Long.MAX_VALUE) {
        most = Math.min(most, base + queue);
      }
    }
    return most == Long.MAX_VALUE ? most : most - nearest;
  }

  private static boolean canTellOf(Node other, Node node, long now) {
    return !other.equals(node) && other.isTimedOnEmptyLine && !other.isSlow(now);
  }
}
