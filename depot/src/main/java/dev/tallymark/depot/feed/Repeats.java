package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Table;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Leaves out a tuple that an earlier entry of the log gives too. A depot dispatches thousands of
 * parcels on one leg in a day, and a program that asks only for legs should send it once.
 *
 * <p>A twin that asks for a position has all that follows from the entries before it, whichever
 * member sent them. So this is a cache: it may forget anything, and then a repeat is sent.
 */
final class Repeats {
  private static final int MAX_BYTES = 256 << 10;
  private static final int ENTRY_BYTES = 128;

  /** After a memory that filled up with few repeats in it, this many tuples pass unexamined. */
  private static final int REST = 100_000;

  private record Sent(int send, ByteBuffer values) {}

  /**
   * One reading of an entry. Each twin's reading must give its tuples anew, so two are never equal.
   */
  private static final class Origin {
    private final long position;

    Origin(long position) {
      this.position = position;
    }
  }

  private final BitSet coarse = new BitSet();
  private Map<Sent, Origin> firstAt = new HashMap<>();
  private Origin origin = new Origin(0);
  private long bytes;
  private long found;
  private int resting;

  Repeats(Stage stage) {
    for (int send = 0; send < stage.sends().size(); send++) {
      String relation = stage.sends().get(send).relation();
      coarse.set(
          send,
          stage.tables().stream()
              .noneMatch(table -> table.relation().name().equals(relation) && hasClock(table)));
    }
  }

  /** The tuples that follow are of the entry at this position, which may have been read before. */
  void start(long position) {
    origin = new Origin(position);
  }

  long bytes() {
    return bytes;
  }

  /** Whether the tuple has to be sent with its entry. */
  boolean isNews(int send, byte[] values) {
    if (!coarse.get(send)) {
      return true;
    }
    if (resting > 0) {
      resting--;
      return true;
    }
    var tuple = new Sent(send, ByteBuffer.wrap(values));
    Origin first = firstAt.get(tuple);
    if (first != null && (first.position < origin.position || first.equals(origin))) {
      found++;
      return false;
    }
    firstAt.put(tuple, origin);
    bytes += first == null ? ENTRY_BYTES + values.length : 0;
    if (bytes > MAX_BYTES) {
      resting = found < firstAt.size() / 2 ? REST : 0;
      firstAt = new HashMap<>();
      bytes = 0;
      found = 0;
    }
    return true;
  }

  /** Tuples that keep their fact's time are nearly all different. */
  private static boolean hasClock(Table table) {
    return table.complete().stream()
        .flatMap(wait -> wait.through().stream())
        .anyMatch(table.row()::contains);
  }
}
