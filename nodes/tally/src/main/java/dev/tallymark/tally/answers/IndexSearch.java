package dev.tallymark.tally.answers;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the answers of one output that begin with one value, among those that a log has now.
 *
 * <p>The log's identities are the index. Each is a key with the whole row, which the log keeps to
 * know repeats, so equal first values lie together. Its value is the answer's position.
 */
final class IndexSearch {
  enum State {
    SEARCHING,
    FOUND,
    /** The value is too common, or the index lacks positions. Read the log. */
    GIVEN_UP
  }

  private static final int IDENTITIES_A_STEP = 1_024;
  private static final int BYTES_A_STEP = 256 << 10;
  private static final int MAX_POSITIONS = 1 << 16;

  /** Each page finds all positions again, whereas a reading of the log stops when it is full. */
  private static final int ANSWERS_A_PAGE = 1_000;

  private final Disk disk;
  private final AnswerLog log;
  private final long from;
  private final long end;
  private final long progress;
  private final long maxIdentities;
  private final byte[] lastKey;
  private final LongHeapPriorityQueue positions = new LongHeapPriorityQueue();
  private byte[] nextKey;
  private long identities;
  private State state;

  /** All of the log must be written. Answers before {@code from} are not wanted. */
  IndexSearch(Disk disk, AnswerLog log, byte[] prefix, long from) {
    this.disk = disk;
    this.log = log;
    this.from = from;
    end = log.length();
    progress = log.progress();
    long breakEven = (long) Math.sqrt((double) ANSWERS_A_PAGE * (end - from));
    maxIdentities = Math.min(Math.min(breakEven, end - from), MAX_POSITIONS);
    nextKey = prefix;
    lastKey = Space.after(prefix);
    state = log.hasUnindexedCopies() ? State.GIVEN_UP : State.SEARCHING;
  }

  /** The log's length when the search began. */
  long end() {
    return end;
  }

  /** Its progress then. */
  long progress() {
    return progress;
  }

  /** Takes one more step, if it is still searching. */
  State proceed() {
    if (state != State.SEARCHING) {
      return state;
    }
    List<Disk.Item> items = disk.scan(nextKey, lastKey, IDENTITIES_A_STEP, BYTES_A_STEP);
    long bytes = 0;
    boolean lacksPosition = false;
    for (Disk.Item item : items) {
      bytes += item.key().length + item.value().length;
      if (item.value().length == 0) {
        lacksPosition = true;
      } else {
        long position = new In(item.value()).natural();
        if (position >= from && position < end) {
          positions.enqueue(position);
        }
      }
    }
    identities += items.size();
    // Once the log is indexed, only the identity of an answer that has expired has no position.
    if (identities > maxIdentities || (lacksPosition && !log.isIndexed())) {
      state = State.GIVEN_UP;
    } else if (items.size() < IDENTITIES_A_STEP && bytes < BYTES_A_STEP) {
      state = State.FOUND;
    } else {
      nextKey = Arrays.copyOf(items.getLast().key(), items.getLast().key().length + 1);
    }
    return state;
  }

  /** Reads at up to so many of the next positions. Expiry may have emptied them all. */
  List<AnswerLog.Stored> read(int max) {
    var answers = new ArrayList<AnswerLog.Stored>();
    long bytes = 0;
    for (int i = 0; i < max && bytes < BYTES_A_STEP && !positions.isEmpty(); i++) {
      if (log.at(positions.dequeueLong()).orElse(null) instanceof AnswerLog.Stored answer) {
        answers.add(answer);
        bytes += answer.tuple().values().length;
      }
    }
    return answers;
  }

  /** It has nothing left to read before this position. */
  long nextPosition() {
    return positions.isEmpty() ? end : positions.firstLong();
  }
}
