package dev.tallymark.depot;

import dev.tallymark.depot.log.FactBatch;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.ReferenceIndex;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.ReferenceRow;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One purge of the office's log. It gives the entries that repeat every change which a read after
 * its time can still find, so that all the log before them can expire.
 *
 * <p>It leaves out a change if a later one of its key is no later than that time, and a deletion
 * that is no later itself.
 */
final class KeptRows implements Reaper.Ripe {
  /** As a change's number, it is past the start, so that the change is not repeated. */
  private static final long KEPT_ALREADY = Long.MAX_VALUE;

  private final Log log;
  private final long start;
  private final long through;

  /** By stream: the purge's time, or the stream's close if that is earlier. */
  private final List<Long> purged;

  /** By stream, how many changes came before the start. Later ones need no repeating. */
  private final List<Long> totals;

  private final Deque<Integer> streamsLeft = new ArrayDeque<>();

  /** The last change that was read. The next one decides whether it stays. */
  private ReferenceIndex.@Nullable Indexed undecided;

  private final CarriedChanges openChanges;
  private long end = Long.MAX_VALUE;
  private boolean mayEndARow;

  /**
   * The index must have been swept of the last purge's rows.
   *
   * @param start the position of that entry
   */
  KeptRows(Log log, Entry.PurgeBegun begun, long start) {
    this.log = log;
    this.start = start;
    through = begun.through();
    purged = begun.forgotten();
    totals = begun.facts();
    List<Integer> streams =
        referencesOf(log.streams()).stream().filter(stream -> stream < purged.size()).toList();
    streamsLeft.addAll(streams);
    openChanges = new CarriedChanges(log, streams, purged);
  }

  /** Takes the next entry of the log as written, if an earlier owner wrote it for this purge. */
  void skip(Entry entry) {
    mayEndARow = true;
    if (entry instanceof Entry.Kept(Entry.Facts(int stream, List<byte[]> rows))) {
      streamsLeft.removeIf(earlier -> earlier < stream);
      undecided = new ReferenceIndex.Indexed(KEPT_ALREADY, rows.getLast());
    } else if (entry instanceof Entry.OpenChanges changes && changes.isCarried()) {
      streamsLeft.clear();
      openChanges.skip(changes);
    }
  }

  static List<Integer> referencesOf(Streams streams) {
    return streams.all().stream()
        .filter(stream -> streams.isReference(stream) && !Streams.isCompanion(stream))
        .toList();
  }

  /** No row that ended by this time is in this copy of the log, or can still come to it. */
  static long droppedThrough(Log log) {
    long through = Time.FOR_EVER;
    for (int stream : referencesOf(log.streams())) {
      long closed = Mark.of(log.marks(), stream).through();
      // A reference that nobody feeds must not hold the others up.
      if (closed != Time.NEVER) {
        OptionalLong first = log.index().references().firstUnpurged(stream, Time.NEVER);
        through = Math.min(through, Math.min(closed, first.orElse(Time.FOR_EVER) - 1));
      }
    }
    return through;
  }

  /** False if it has kept every change so far. */
  boolean mayEndARow() {
    return mayEndARow;
  }

  boolean isWritten() {
    return end != Long.MAX_VALUE;
  }

  /** The caller appends them at once. The last is a close, which says again what is closed. */
  List<Entry> nextEntries(long salt) {
    if (streamsLeft.isEmpty() && !openChanges.isDone()) {
      return openChanges.nextEntries(salt);
    }
    if (streamsLeft.isEmpty()) {
      end = log.length() + 1;
      return List.of(new Entry.Close(log.marks()));
    }
    int stream = streamsLeft.getFirst();
    Function<byte[], ReferenceRow> reader = log.streams().referenceRows(stream);
    Optional<ReferenceRow> last = Optional.ofNullable(undecided).map(it -> reader.apply(it.row()));
    List<ReferenceIndex.Indexed> page = log.index().references().page(stream, last);
    var kept = new ArrayList<byte[]>();
    for (ReferenceIndex.Indexed next : page) {
      ReferenceRow row = reader.apply(next.row());
      if (last.filter(earlier -> isEndedBy(earlier, row, stream)).isPresent()) {
        mayEndARow = true;
      } else {
        last.ifPresent(earlier -> keep(earlier, stream, kept));
      }
      undecided = next;
      last = Optional.of(row);
    }
    if (page.isEmpty()) {
      last.ifPresent(row -> keep(row, stream, kept));
      undecided = null;
      streamsLeft.removeFirst();
    }
    return kept.isEmpty()
        ? List.of()
        : List.of(new Entry.Kept(new Entry.Facts(stream, FactBatch.of(kept).salted(salt))));
  }

  private boolean isEndedBy(ReferenceRow row, ReferenceRow next, int stream) {
    return next.clock() <= purged.get(stream) && Arrays.equals(row.key(), next.key());
  }

  private void keep(ReferenceRow row, int stream, List<byte[]> kept) {
    if (row.isDeletion() && row.clock() <= purged.get(stream)) {
      mayEndARow = true;
    } else if (undecided instanceof ReferenceIndex.Indexed(long earlier, byte[] stored)
        && earlier < totals.get(stream)) {
      kept.add(stored);
    }
  }

  Entry.Expire expiry() {
    return new Entry.Expire(start, through, purged, totals, false, end);
  }

  long start() {
    return start;
  }

  @Override
  public long end() {
    return end;
  }

  /** A reader that has begun on the old entries cannot go on from the kept ones. */
  @Override
  public boolean concerns(Deployment program, Readers readers) {
    return program.firstRead() != Time.FOR_EVER || readers.keepsState(program.id());
  }
}
