package dev.tallymark.node.line;

import dev.tallymark.node.LineLimits;
import java.util.ArrayDeque;
import java.util.Optional;

/** What is on its way over the line to one node, and how long that takes when nothing waits. */
final class Path {
  /**
   * What one receipt shows.
   *
   * @param bytes have left the line
   * @param aheadBytes were on the whole line when the mark was sent
   * @param baseMillis the round trip on an empty line
   * @param queueMillis how much longer this one took
   */
  record Sample(long bytes, long aheadBytes, long sentAt, long baseMillis, long queueMillis) {}

  /** {@code ifLost} runs if a later mark gets its receipt first. */
  private record Mark(
      long serial, long from, long bytes, long aheadBytes, long sentAt, Runnable ifLost) {}

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final LineLimits limits;
  private final long firstSerial;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long serial;
  private long marked;
  private long unmarked;
  private long unmarkedSince;

  /** Until then, bytes that no mark has followed may be on the line, even if forgotten. */
  private long unsureUntil = Long.MIN_VALUE;

  private long baseMillis = UNKNOWN;
  private long lastTiming = UNKNOWN;
  private long sentBytes;
  private long progressAt;
  private long askedAt;
  private long timingDue;

  /** Until then, long round trips are no reason to hold the lanes for a timing. */
  private long doubtDue;

  private long receiptAt = Long.MIN_VALUE;
  private long queueMillis;

  /** {@code firstSerial} is random, so that no receipt for an earlier life of the node counts. */
  Path(LineLimits limits, long firstSerial, long now) {
    timingDue = now;
    doubtDue = now;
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
    unsureUntil = now + knownBaseMillis() + limits.silenceMillis();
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
    if (now - unmarkedSince > knownBaseMillis() + limits.queueMillis()) {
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

  private boolean awaitsReceipt() {
    return marked > 0;
  }

  /** It counts from the last receipt, however long a queue there is to work off. */
  boolean isSilent(long now) {
    return awaitsReceipt() && now - progressAt > knownBaseMillis() + limits.silenceMillis();
  }

  /** Returns the serial for a mark, which stands for all that has been sent since the last. */
  long mark(long aheadBytes, long now, Runnable ifLost) {
    progressAt = awaitsReceipt() ? progressAt : now;
    askedAt = now;
    if (marks.peekLast() instanceof Mark last && last.bytes == 0 && unmarked(now) == 0) {
      marks.removeLast();
    }
    long bytes = unmarked(now);
    marks.add(new Mark(++serial, sentBytes - bytes, bytes, aheadBytes, now, ifLost));
    marked += bytes;
    unmarked = 0;
    unsureUntil = Long.MIN_VALUE;
    return serial;
  }

  /**
   * Whether to send a mark ahead, now that the line is empty.
   *
   * @param wasDrained whether it was emptied for the purpose
   */
  boolean beginsTiming(long now, boolean wasDrained) {
    boolean isDue = (now >= timingDue || (wasDrained && now >= doubtDue)) && !awaitsReceipt();
    timingDue = isDue ? now + limits.timingMillis() : timingDue;
    doubtDue = isDue && wasDrained ? timingDue : doubtDue;
    return isDue;
  }

  /** Whether its round trips are long, and no timing has since shown that a queue is the cause. */
  boolean needsTiming(long now) {
    return now >= doubtDue && queueMillis > limits.queueMillis() && !isSilent(now);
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
    long bytes = 0;
    while (marks.peek() instanceof Mark mark && mark.serial <= receipted) {
      marks.remove();
      marked -= mark.bytes;
      bytes += mark.bytes;
      progressAt = now;
      if (mark.serial == receipted) {
        return Optional.of(sample(mark, bytes, now));
      }
      mark.ifLost.run();
    }
    return Optional.empty();
  }

  /** The queue that its last receipt showed, if that came after this time. */
  long queueMillisSince(long time) {
    return receiptAt > time ? queueMillis : Long.MAX_VALUE;
  }

  private Sample sample(Mark mark, long bytes, long now) {
    long roundTrip = now - mark.sentAt;
    if (mark.bytes == 0) {
      // One long timing may be a pause. A second shows that the line itself has become longer.
      if (roundTrip - limits.queueMillis() > lastTiming) {
        timingDue = now;
        doubtDue = now;
      }
      baseMillis = lastTiming;
      lastTiming = roundTrip;
    }
    baseMillis = Math.min(baseMillis, roundTrip);
    queueMillis = roundTrip - baseMillis;
    receiptAt = now;
    return new Sample(bytes, mark.aheadBytes, mark.sentAt, baseMillis, queueMillis);
  }

  long knownBaseMillis() {
    return baseMillis == UNKNOWN ? 0 : baseMillis;
  }
}
