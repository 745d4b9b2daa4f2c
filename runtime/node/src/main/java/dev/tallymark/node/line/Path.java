package dev.tallymark.node.line;

import dev.tallymark.node.LineLimits;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What is on its way over the line to one node. */
final class Path {
  /**
   * What one receipt shows.
   *
   * @param bytes have left the line
   * @param ahead what was on its way when the mark was sent
   * @param usualMillis the round trip on an empty line, with its jitter
   * @param queueMillis how much longer this one took
   */
  record Sample(
      long bytes,
      Ahead ahead,
      long sentAt,
      long usualMillis,
      long jitterMillis,
      long queueMillis) {}

  record Ahead(long onLine, long onPath) {}

  private record Mark(
      long serial, long from, long bytes, Ahead ahead, long sentAt, @Nullable Runnable ifLost) {}

  /** A later mark got its receipt first, so this one has left the line, or is lost. */
  private static final class Overtaken {
    final Mark mark;
    final long at;
    @Nullable Runnable ifLost;

    Overtaken(Mark mark, long at) {
      this.mark = mark;
      this.at = at;
      ifLost = mark.ifLost;
    }
  }

  /** The marks that time an empty line. {@code firstMillis} is that of the first to come back. */
  private record Train(long first, long last, long sentAt, int awaited, long firstMillis) {}

  final RoundTrips trips;
  private final LineLimits limits;
  private final long firstSerial;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private final ArrayDeque<Overtaken> overtaken = new ArrayDeque<>();
  private @Nullable Train train;
  private long serial;
  private long marked;
  private long unmarked;
  private long unmarkedSince;

  /** Until then, bytes that no mark has followed may be on the line, even if forgotten. */
  private long unsureUntil = Long.MIN_VALUE;

  private long sentBytes;
  private long progressAt;
  private long askedAt;
  private long receiptAt = Long.MIN_VALUE;
  private long receiptedMarkAt;
  private long queueMillis;

  /** {@code firstSerial} is random, so that no receipt for an earlier life of the node counts. */
  Path(LineLimits limits, long firstSerial, long now) {
    trips = new RoundTrips(limits, now);
    this.limits = limits;
    this.firstSerial = firstSerial;
    serial = firstSerial;
  }

  /** Returns the place of their end, for {@link #isOnLine}. */
  long sent(long bytes, long now) {
    if (unmarked(now) == 0) {
      unmarkedSince = now;
    }
    unmarked += bytes;
    unsureUntil = now + trips.usualMillis() + limits.silenceMillis();
    sentBytes += bytes;
    return sentBytes;
  }

  boolean isOnLine(long place, long now) {
    return isAwaited(now) && marks.peek() instanceof Mark oldest
        ? place > oldest.from
        : place > sentBytes - unmarked(now);
  }

  /** A calm site sends too little to fill its line, so that is not marked, and soon forgotten. */
  long unmarked(long now) {
    if (now - unmarkedSince > trips.usualMillis() + limits.queueMillis()) {
      unmarked = 0;
    }
    return unmarked;
  }

  /** Those of a silent node do not count, or a dead one would stop the others. */
  long bytesOnLine(long now) {
    return isSilent(now) ? 0 : marked + unmarked(now);
  }

  boolean isSurelyOffLine(long now) {
    return isSilent(now) || (!awaitsReceipt() && now > unsureUntil);
  }

  /** A node that has long been silent may be gone. It is asked again only if something waits. */
  boolean isAwaited(long now) {
    return awaitsReceipt() && now - progressAt < limits.leaseMillis();
  }

  boolean awaitsReceipt() {
    return marked > 0;
  }

  /** It counts from the last receipt, however long a queue there is to work off. */
  boolean isSilent(long now) {
    return awaitsReceipt() && now - progressAt > trips.usualMillis() + limits.silenceMillis();
  }

  /** Returns the serial for a mark, which stands for all that has been sent since the last. */
  long mark(long bytesOnLine, long now, @Nullable Runnable ifLost) {
    progressAt = awaitsReceipt() ? progressAt : now;
    askedAt = now;
    long bytes = unmarked(now);
    var ahead = new Ahead(bytesOnLine, marked + bytes);
    marks.add(new Mark(++serial, sentBytes - bytes, bytes, ahead, now, ifLost));
    marked += bytes;
    unmarked = 0;
    unsureUntil = Long.MIN_VALUE;
    return serial;
  }

  /** Returns the first of so many serials in a row, for marks that time the empty line. */
  long beginTrain(int length, long now) {
    askedAt = now;
    train = new Train(serial + 1, serial + length, now, length, 0);
    serial += length;
    return train.first;
  }

  boolean awaitsTrain() {
    return train instanceof Train timing && timing.last > timing.first;
  }

  /** The serial of a further mark, if the last or its receipt may have been lost. */
  Optional<Long> askAgain(long now) {
    if (!isSilent(now) || now - askedAt < limits.silenceMillis()) {
      return Optional.empty();
    }
    askedAt = now;
    return Optional.of(++serial);
  }

  Optional<Sample> receipt(long receipted, long now) {
    if (receipted <= firstSerial || receipted > serial) {
      return Optional.empty();
    }
    if (train instanceof Train timing && timing.first <= receipted && receipted <= timing.last) {
      cameBack(timing, now);
    }
    if (marks.peek() instanceof Mark oldest && oldest.serial <= receipted) {
      return passedThrough(receipted, now);
    }
    for (var each = overtaken.iterator(); each.hasNext(); ) {
      Overtaken late = each.next();
      if (late.mark.serial == receipted) {
        each.remove();
        trips.varied(now - late.at, now);
      }
    }
    return Optional.empty();
  }

  private void cameBack(Train timing, long now) {
    long millis = now - timing.sentAt;
    boolean isFirst = timing.awaited > timing.last - timing.first;
    if (isFirst) {
      trips.timed(millis, now);
      queueMillis = trips.took(millis, now);
      receiptedMarkAt = timing.sentAt;
      receiptAt = now;
    } else if (timing.awaited == 1) {
      trips.timedTrain(timing.firstMillis, millis, now);
    }
    long firstMillis = isFirst ? millis : timing.firstMillis;
    train =
        timing.awaited == 1
            ? null
            : new Train(timing.first, timing.last, timing.sentAt, timing.awaited - 1, firstMillis);
  }

  private Optional<Sample> passedThrough(long receipted, long now) {
    long bytes = 0;
    while (marks.peek() instanceof Mark mark && mark.serial <= receipted) {
      marks.remove();
      marked -= mark.bytes;
      bytes += mark.bytes;
      progressAt = now;
      if (mark.serial == receipted) {
        queueMillis = trips.took(now - mark.sentAt, now);
        receiptedMarkAt = mark.sentAt;
        receiptAt = now;
        return Optional.of(
            new Sample(
                bytes,
                mark.ahead,
                mark.sentAt,
                trips.usualMillis(),
                trips.jitterMillis(),
                queueMillis));
      }
      overtaken.add(new Overtaken(mark, now));
    }
    return Optional.empty();
  }

  /**
   * Has the pieces sent again that were overtaken for longer than jitter explains. Returns whether
   * others are still in doubt.
   */
  boolean repeatLost(long now) {
    boolean inDoubt = false;
    for (Overtaken late : overtaken) {
      if (late.ifLost instanceof Runnable ifLost) {
        if (now - late.at < trips.jitterMillis()) {
          inDoubt = true;
        } else {
          late.ifLost = null;
          ifLost.run();
        }
      }
    }
    // A receipt that comes after all still tells of the jitter.
    while (overtaken.peek() instanceof Overtaken oldest
        && now - oldest.at > limits.flowSilenceMillis()) {
      overtaken.remove();
    }
    return inDoubt;
  }

  /** The queue that its last receipt showed, if its mark left and it came after these times. */
  long queueMillisSince(long sentAfter, long cameAfter) {
    return receiptedMarkAt > sentAfter && receiptAt > cameAfter ? queueMillis : Long.MAX_VALUE;
  }

  /** Whether its round trips are long, and no timing has since shown that a queue is the cause. */
  boolean needsTiming(long now) {
    return trips.mayHoldLanes(now) && queueMillis > limits.queueMillis() && !isSilent(now);
  }
}
