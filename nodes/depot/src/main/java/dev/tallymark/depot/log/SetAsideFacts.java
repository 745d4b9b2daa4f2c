package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The facts that this copy of the log has given up for another copy's entries.
 *
 * <p>Mostly they are of calls that got no reply. But once a site has gone on from an earlier copy,
 * they may have been acknowledged, and this may be their last copy. So they stay in the store, for
 * {@code tallymark salvage}, until the retention would have taken them anyway.
 */
public final class SetAsideFacts {
  private static final Logger LOGGER = LoggerFactory.getLogger(SetAsideFacts.class);

  private static final byte[] PREFIX = Space.LOG.key().octet(11).toBytes();

  /** Ends the key of stranded facts, after their clock and their entry's digest. */
  private static final byte[] STRANDED = {1};

  private static final int PAGE_ITEMS = 256;
  private static final int PAGE_BYTES = 1 << 20;

  private static final byte[] NOTE = Space.LOG.key().octet(22).toBytes();

  /**
   * What is known of all the facts that are set aside.
   *
   * @param epoch the earliest in which this disk was last used before it gave some up
   */
  private record Note(boolean acknowledged, boolean stranded, long epoch, long newestClock) {
    static final Note NONE = new Note(false, false, Long.MAX_VALUE, Time.NEVER);

    static Note of(byte @Nullable [] saved) {
      if (saved == null) {
        return NONE;
      }
      var in = new In(saved);
      return new Note(in.flag(), in.flag(), in.natural(), in.signed());
    }

    Note and(Note other) {
      return new Note(
          acknowledged || other.acknowledged,
          stranded || other.stranded,
          Math.min(epoch, other.epoch),
          Math.max(newestClock, other.newestClock));
    }

    byte[] encode() {
      return new Out()
          .flag(acknowledged)
          .flag(stranded)
          .natural(epoch)
          .signed(newestClock)
          .toBytes();
    }
  }

  private final Disk disk;
  private final Streams streams;
  private long unreported;
  private long newestClock = Time.NEVER;
  private long epoch;
  private Note note;

  SetAsideFacts(Disk disk, Streams streams) {
    this.disk = disk;
    this.streams = streams;
    note = Note.of(disk.get(NOTE));
  }

  /** The epoch of the pair in which this copy of the log was last used. */
  public void usedIn(long pairEpoch) {
    epoch = pairEpoch;
  }

  /** Must come before the entry is deleted. An entry with no facts is passed over. */
  void keep(Stored stored) {
    keep(stored, new byte[0]);
  }

  /** Keeps entries of this very log, which lie beyond a hole in a damaged store. */
  void strand(List<Stored> entries) {
    entries.forEach(stored -> keep(stored, STRANDED));
    report(true, true);
  }

  private void keep(Stored stored, byte[] suffix) {
    Entry entry =
        switch (stored.entry()) {
          case Entry.Kept kept -> kept.facts();
          case Entry.OpenChanges open -> new Entry.Facts(open.stream(), open.rows());
          default -> stored.entry();
        };
    if (Entry.Carried.unwrap(entry) instanceof Entry.Facts facts) {
      var byClock = new TreeMap<Long, List<byte[]>>();
      for (byte[] row : facts.rows()) {
        byClock
            .computeIfAbsent(streams.clock(facts.stream(), row), _ -> new ArrayList<>())
            .add(row);
      }
      var batch = new Batch();
      byClock.forEach(
          (clock, rows) -> {
            var value = new Out();
            Entries.write(new Entry.Facts(facts.stream(), rows), value);
            batch.put(keyAt(clock).fixed(stored.digest()).raw(suffix).toBytes(), value.toBytes());
            newestClock = Math.max(newestClock, clock);
          });
      disk.write(batch);
      unreported += facts.rows().size();
    }
  }

  /**
   * Says what has been kept since the last call, and whether it is known to have been committed.
   */
  void report(boolean wereCommitted) {
    report(wereCommitted, false);
  }

  private void report(boolean wereCommitted, boolean stranded) {
    if (unreported > 0) {
      note = note.and(new Note(wereCommitted, stranded, epoch, newestClock));
      disk.write(new Batch().put(NOTE, note.encode()));
      LOGGER.warn(
          "{} facts leave this copy of the log, and are set aside for `tallymark salvage --set-aside`. {}",
          unreported,
          wereCommitted
              ? "Some were acknowledged, before the site went on from another copy."
              : "They matter only if the site has gone on from a backup or a snapshot.");
      unreported = 0;
    }
  }

  /**
   * Present while it has facts that were acknowledged, or may have been. A disk does not know of
   * its last commits, so all count that it had before the site was restored.
   */
  public Optional<String> warning(long restoredBefore) {
    return note.acknowledged || note.epoch < restoredBefore
        ? Optional.of(
            "it has set aside %s facts that the site's log lacks; get them with `tallymark salvage --set-aside`"
                .formatted(note.acknowledged ? "acknowledged" : "possibly acknowledged"))
        : Optional.empty();
  }

  /** Whether a store, which is read by key, has facts from beyond a hole. */
  public static boolean areStrandedIn(Function<byte[], byte @Nullable []> store) {
    return Note.of(store.apply(NOTE)).stranded;
  }

  void expireThrough(long through, Batch batch) {
    if (!note.equals(Note.NONE) && note.newestClock <= through) {
      note = Note.NONE;
      batch.delete(NOTE);
    }
    byte[] end = Space.after(keyAt(through).toBytes());
    if (!disk.scan(PREFIX, end, 1, 1).isEmpty()) {
      batch.deleteRange(PREFIX, end);
    }
  }

  static void deleteRestOfLog(Batch batch) {
    byte[] log = Space.LOG.key().toBytes();
    batch
        .deleteRange(log, PREFIX)
        .deleteRange(Space.after(PREFIX), NOTE)
        .deleteRange(Space.after(NOTE), Space.after(log));
  }

  public void forEach(Consumer<Entry.Facts> action) {
    forEachUnder(_ -> true, action);
  }

  public void forEachStranded(Consumer<Entry.Facts> action) {
    forEachUnder(key -> key.length > PREFIX.length + 2 * Long.BYTES, action);
  }

  private void forEachUnder(Predicate<byte[]> keys, Consumer<Entry.Facts> action) {
    byte[] end = Space.after(PREFIX);
    List<Disk.Item> page = disk.scan(PREFIX, end, PAGE_ITEMS, PAGE_BYTES);
    while (!page.isEmpty()) {
      page.stream()
          .filter(item -> keys.test(item.key()))
          .forEach(item -> action.accept((Entry.Facts) Entries.read(new In(item.value()))));
      byte[] last = page.getLast().key();
      page = disk.scan(Arrays.copyOf(last, last.length + 1), end, PAGE_ITEMS, PAGE_BYTES);
    }
  }

  /** Keys are in the order of the facts' clocks, so that each fact expires at its own time. */
  private static Out keyAt(long clock) {
    return new Out().raw(PREFIX).fixed(clock ^ Long.MIN_VALUE);
  }
}
