package dev.tallymark.tally.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/**
 * The answers that a subscriber has had ahead of its progress. No time says which they are, and
 * other nodes have them in other orders, so a cursor names them one by one, if they are few.
 */
final class Ahead {
  /** So that a cursor fits the 8 KiB that proxies commonly allow a header. */
  static final int MAX = 512;

  // In order of stamps and then of digests. They are arrays since a node has thousands of these.
  private final LongArrayList stamps = new LongArrayList(0);
  private final LongArrayList digests = new LongArrayList(0);

  /** Those that the subscriber came with, and that have not yet been met in this node's log. */
  private final LongOpenHashSet expected = new LongOpenHashSet(0);

  private final long expectedThrough;

  /** Answers stamped up to this time were too many to name. */
  private long forgotten = Time.NEVER;

  /** What a cursor named, none of it stamped later than {@code latest}. */
  Ahead(List<Long> named, long latest) {
    expectedThrough = latest;
    expected.addAll(named);
    named.forEach(digest -> remember(latest, digest));
  }

  /** False if the subscriber came with the stretch's answer. It has it from now on, either way. */
  boolean add(Stretches.Stretch stretch, int index, long stamp, long progress) {
    boolean named = stamp > Math.max(progress, forgotten);
    if (!named && expected.isEmpty()) {
      return true;
    }
    long digest = stretch.digest(index);
    boolean isNew = !expected.remove(digest);
    int place = isNew ? -1 : placeOf(expectedThrough, digest);
    if (place >= 0) {
      forget(place, place + 1);
    }
    if (named) {
      remember(stamp, digest);
    }
    if (stamps.size() > 2 * MAX) {
      trim();
    }
    return isNew;
  }

  /** The digests of all that are stamped later, or of none if some have been forgotten. */
  List<Long> beyond(long progress) {
    trim();
    int passed = 0;
    while (passed < stamps.size() && stamps.getLong(passed) <= progress) {
      passed++;
    }
    forget(0, passed);
    if (progress >= expectedThrough) {
      expected.clear();
      expected.trim();
    }
    return progress < forgotten ? List.of() : new LongArrayList(digests);
  }

  long latest() {
    return stamps.isEmpty() ? Time.NEVER : stamps.topLong();
  }

  private void trim() {
    int surplus = stamps.size() - MAX;
    if (surplus > 0) {
      forgotten = Math.max(forgotten, stamps.getLong(surplus - 1));
      forget(0, surplus);
    }
  }

  private void remember(long stamp, long digest) {
    int place = placeOf(stamp, digest);
    if (place < 0) {
      stamps.add(~place, stamp);
      digests.add(~place, digest);
    }
  }

  private void forget(int from, int to) {
    stamps.removeElements(from, to);
    digests.removeElements(from, to);
  }

  /** If it is absent, the complement of where it belongs. */
  private int placeOf(long stamp, long digest) {
    if (stamps.isEmpty() || stamps.topLong() < stamp) {
      return ~stamps.size();
    }
    int low = 0;
    for (int high = stamps.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = Long.compare(stamps.getLong(middle), stamp);
      order = order != 0 ? order : Long.compare(digests.getLong(middle), digest);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return ~low;
  }

  static long[] digestsOf(List<AnswerLog.Stored> answers) {
    MessageDigest sha = sha();
    return answers.stream().mapToLong(answer -> digest(sha, answer)).toArray();
  }

  /** Two answers with one digest would lose one, so it must be as good as random. */
  private static long digest(MessageDigest sha, AnswerLog.Stored answer) {
    sha.update(answer.relation().name().getBytes(UTF_8));
    sha.update((byte) 0);
    return ByteBuffer.wrap(sha.digest(answer.tuple().values())).getLong();
  }

  private static MessageDigest sha() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
