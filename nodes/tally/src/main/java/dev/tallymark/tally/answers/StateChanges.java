package dev.tallymark.tally.answers;

import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.StateOutput;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/**
 * The changes of one state's tuples in an answer log. The log's identities are the index: each is a
 * key with the whole row, so a tuple's changes lie together. They are in no order of date, and one
 * tuple may have millions, so nothing here holds them all. All of the log must be written.
 */
final class StateChanges {
  /**
   * @param position empty if the log has only its identity: a deletion that has expired, or an
   *     insertion of a tuple that held already
   */
  record Change(byte[] tuple, long at, boolean inserts, OptionalLong position) {
    byte[] row() {
      String kind = inserts ? StateOutput.INSERT : StateOutput.DELETE;
      return new Out().raw(tuple).raw(Values.encode(List.of(at, kind))).toBytes();
    }
  }

  /** Of one tuple in a list. */
  private static final int MOST = 1_024;

  private static final byte[] INSERT = Values.encode(List.of(StateOutput.INSERT));
  private static final int IDENTITIES_A_READ = 1_024;
  private static final int BYTES_A_READ = 256 << 10;
  private static final int FIRST_READ = 16;

  private final Disk disk;
  private final byte[] prefix;
  private final int columns;

  /** {@code prefix} starts the identities of that output. */
  StateChanges(Disk disk, byte[] prefix, Relation output) {
    this.disk = disk;
    this.prefix = prefix;
    columns = output.columns().size() - 2;
  }

  Change of(byte[] row) {
    return of(row, OptionalLong.empty());
  }

  Change of(AnswerLog.Entry entry) {
    return of(entry.tuple().values(), OptionalLong.of(entry.position()));
  }

  /**
   * A tuple's changes, the latest first. If it has very many, only the latest of those up to the
   * date are sure to be there, and the list {@linkplain #mayLackEarlier says} if it is cut short.
   */
  List<Change> ofTuple(byte[] tuple, long date) {
    var upToDate = new PriorityQueue<>(Comparator.comparingLong(Change::at));
    var later = new ArrayList<Change>();
    each(tuple)
        .forEach(
            change -> {
              if (change.at <= date) {
                upToDate.add(change);
              } else if (later.size() < MOST) {
                later.add(change);
              }
              if (upToDate.size() > MOST) {
                upToDate.remove();
              }
            });
    later.addAll(upToDate);
    return latestFirst(later);
  }

  /** For a list that was asked for with this date. */
  static boolean mayLackEarlier(List<Change> changes, long date) {
    return changes.stream().filter(change -> change.at <= date).count() >= MOST;
  }

  /** A tuple's changes in no order. They are read as they are asked for. */
  Stream<Change> each(byte[] tuple) {
    byte[] first = new Out().raw(prefix).raw(tuple).toBytes();
    byte[] end = Space.after(first);
    return Stream.iterate(
            disk.scan(first, end, FIRST_READ, BYTES_A_READ),
            items -> !items.isEmpty(),
            items ->
                disk.scan(
                    new Out().raw(items.getLast().key()).octet(0).toBytes(),
                    end,
                    Math.min(2 * items.size(), IDENTITIES_A_READ),
                    BYTES_A_READ))
        .flatMap(List::stream)
        .map(this::of);
  }

  /**
   * The changes of some tuples that begin with these values, in the order of their bytes. Empty if
   * there are no more. See {@link #ofTuple} for the date.
   */
  List<List<Change>> tuplesAfter(Optional<byte[]> last, byte[] beginning, long date) {
    byte[] first = new Out().raw(prefix).raw(beginning).toBytes();
    byte[] from =
        last.map(it -> Space.after(new Out().raw(prefix).raw(it).toBytes())).orElse(first);
    byte[] end = Space.after(first);
    if (Arrays.compareUnsigned(from, end) >= 0) {
      return List.of();
    }
    var tuples = new ArrayList<List<Change>>();
    for (Disk.Item item : disk.scan(from, end, IDENTITIES_A_READ, BYTES_A_READ)) {
      Change change = of(item);
      if (tuples.isEmpty() || !Arrays.equals(tuples.getLast().getFirst().tuple, change.tuple)) {
        tuples.add(new ArrayList<>());
      }
      tuples.getLast().add(change);
    }
    if (!tuples.isEmpty()) {
      // The read may have ended among its changes.
      tuples.add(ofTuple(tuples.removeLast().getFirst().tuple, date));
    }
    return tuples.stream().map(StateChanges::latestFirst).toList();
  }

  /** Whether it is an insertion that the log still has, and that no deletion has followed. */
  boolean stillHolds(Change change) {
    return change.inserts
        && disk.get(new Out().raw(prefix).raw(change.row()).toBytes()) != null
        && each(change.tuple).noneMatch(other -> !other.inserts && other.at > change.at);
  }

  static boolean holdsBefore(long time, List<Change> latestFirst) {
    return latestFirst.stream().filter(one -> one.at < time).limit(1).anyMatch(Change::inserts);
  }

  private Change of(Disk.Item identity) {
    return of(
        Arrays.copyOfRange(identity.key(), prefix.length, identity.key().length),
        identity.value().length == 0
            ? OptionalLong.empty()
            : OptionalLong.of(new In(identity.value()).natural()));
  }

  private Change of(byte[] row, OptionalLong position) {
    int at = Values.offset(row, columns);
    int kind = Values.next(row, at);
    return new Change(
        Arrays.copyOf(row, at),
        Values.number(row, at, 0),
        Arrays.equals(row, kind, row.length, INSERT, 0, INSERT.length),
        position);
  }

  private static List<Change> latestFirst(List<Change> changes) {
    return changes.stream().sorted(Comparator.comparingLong(Change::at).reversed()).toList();
  }
}
