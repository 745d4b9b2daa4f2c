package dev.tallymark.depot.feed;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.engine.Tuple;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Leaves out a tuple that an earlier entry of the log gives too. A depot dispatches thousands of
 * parcels on one leg in a day, and a program that asks only for legs should send it once.
 *
 * <p>A program that is at a position has all that follows from the entries before it, whichever
 * member sent them. So this is a cache: it may forget anything, and then a repeat is sent.
 */
final class Repeats {
  private static final int MAX_BYTES = 256 << 10;

  /** What it may keep when the others have taken all the room. */
  private static final int MIN_BYTES = 1 << 10;

  private static final int ENTRY_BYTES = 128;

  /** After a memory that filled up with few repeats in it, this many tuples pass unexamined. */
  private static final int REST = 100_000;

  /** The memory that all of a depot's have between them. */
  static final class Room {
    private long left = 1 << 20;
  }

  /** One reading of an entry. Each must give its tuples anew, so two are never equal. */
  static final class Reading {
    private final long position;

    Reading(long position) {
      this.position = position;
    }

    long position() {
      return position;
    }
  }

  private record First(Reading reading, long stamp) {}

  private final boolean coarse;
  private final Room room;
  private Map<ByteBuffer, First> firsts = new HashMap<>();
  private long bytes;
  private long found;
  private int resting;

  /** For the stage of an extract. */
  Repeats(Stage stage, Room room) {
    this.room = room;
    coarse = !keepsClock(stage);
  }

  /**
   * Whether the tuple has to be sent with its entry. An earlier copy stands in for it only if every
   * reader that takes this one took that one, and {@code latestSince} is the choosiest reader's.
   */
  boolean isNews(Reading reading, Tuple tuple, long latestSince) {
    if (!coarse) {
      return true;
    }
    if (resting > 0) {
      resting--;
      return true;
    }
    var values = ByteBuffer.wrap(tuple.values());
    First first = firsts.get(values);
    if (first != null
        && (first.reading.position < reading.position || first.reading.equals(reading))
        && first.stamp >= Math.min(tuple.stamp(), latestSince)) {
      found++;
      return false;
    }
    firsts.put(values, new First(reading, tuple.stamp()));
    long added = first == null ? ENTRY_BYTES + tuple.values().length : 0;
    bytes += added;
    room.left -= added;
    if (bytes > (room.left < 0 ? MIN_BYTES : MAX_BYTES)) {
      resting =
          found < firsts.size() / 2 ? (int) (REST * Math.min(bytes, MAX_BYTES) / MAX_BYTES) : 0;
      forget();
    }
    return true;
  }

  void forget() {
    room.left += bytes;
    firsts = new HashMap<>();
    bytes = 0;
    found = 0;
  }

  /** Tuples that keep their fact's time are nearly all different. */
  private static boolean keepsClock(Stage stage) {
    var clocks = new HashMap<String, Integer>();
    for (Table table : stage.tables()) {
      clocks.put(table.relation().name(), table.relation().indexOf(Column.Role.CLOCK));
    }
    for (List<Step> stratum : stage.strata()) {
      for (Step step : stratum) {
        if (step instanceof Step.Join(var head, var body)) {
          for (Literal literal : body) {
            if (literal instanceof Literal.Atom atom
                && clocks.get(atom.relation()) instanceof Integer clock
                && clock >= 0) {
              clocks.put(head.relation(), head.arguments().indexOf(atom.arguments().get(clock)));
            }
          }
        }
      }
    }
    return clocks.getOrDefault(stage.sends().getFirst().relation(), -1) >= 0;
  }
}
