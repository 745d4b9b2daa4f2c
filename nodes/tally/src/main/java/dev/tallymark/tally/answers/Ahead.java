package dev.tallymark.tally.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.seal.Time;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The answers that a subscriber has had ahead of its progress. No time says which they are, and
 * other nodes have them in other orders, so a cursor names them one by one, if they are few.
 */
final class Ahead {
  /** So that a cursor fits the 8 KiB that proxies commonly allow a header. */
  static final int MAX = 512;

  private record Had(long stamp, long digest) {}

  private final MessageDigest sha = sha();
  private final TreeSet<Had> had =
      new TreeSet<>(Comparator.comparingLong(Had::stamp).thenComparingLong(Had::digest));

  /** Those that the subscriber came with, and that have not yet been met in this node's log. */
  private final Set<Long> expected = new HashSet<>();

  private final long expectedThrough;

  /** Answers stamped up to this time were too many to name. */
  private long forgotten = Time.NEVER;

  /** What a cursor named, none of it stamped later than {@code latest}. */
  Ahead(List<Long> digests, long latest) {
    expectedThrough = latest;
    expected.addAll(digests);
    digests.forEach(digest -> had.add(new Had(latest, digest)));
  }

  /** False if the subscriber came with it. It has it from now on, either way. */
  boolean add(AnswerLog.Stored answer, long stamp, long progress) {
    boolean named = stamp > Math.max(progress, forgotten);
    if (!named && expected.isEmpty()) {
      return true;
    }
    long digest = digest(answer);
    boolean isNew = !expected.remove(digest);
    if (!isNew) {
      had.remove(new Had(expectedThrough, digest));
    }
    if (named && had.add(new Had(stamp, digest)) && had.size() > MAX) {
      forgotten = Math.max(forgotten, had.removeFirst().stamp);
    }
    return isNew;
  }

  /** The digests of all that are stamped later, or of none if some have been forgotten. */
  List<Long> beyond(long progress) {
    while (!had.isEmpty() && had.first().stamp <= progress) {
      had.removeFirst();
    }
    if (progress >= expectedThrough) {
      expected.clear();
    }
    return progress < forgotten ? List.of() : had.stream().map(Had::digest).toList();
  }

  long latest() {
    return had.isEmpty() ? Time.NEVER : had.last().stamp;
  }

  /** Two answers with one digest would lose one, so it must be as good as random. */
  private long digest(AnswerLog.Stored answer) {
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
