package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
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
  private static final int PAGE_ITEMS = 256;
  private static final int PAGE_BYTES = 1 << 20;

  private final Disk disk;
  private final Streams streams;
  private long unreported;
  private boolean hasAcknowledged;

  SetAsideFacts(Disk disk, Streams streams) {
    this.disk = disk;
    this.streams = streams;
  }

  /** Must come before the entry is deleted. An entry with no facts is passed over. */
  void keep(Stored stored) {
    if (Entry.Carried.unwrap(stored.entry()) instanceof Entry.Facts facts) {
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
            batch.put(keyAt(clock).fixed(stored.digest()).toBytes(), value.toBytes());
          });
      disk.write(batch);
      unreported += facts.rows().size();
    }
  }

  /**
   * Says what has been kept since the last call, and whether it is known to have been committed.
   */
  void report(boolean wereCommitted) {
    if (unreported > 0) {
      hasAcknowledged |= wereCommitted;
      LOGGER.warn(
          "{} facts leave this copy of the log, and are set aside for `tallymark salvage --set-aside`. {}",
          unreported,
          wereCommitted
              ? "Some were acknowledged, before the site went on from another copy."
              : "They matter only if the site has gone on from a backup or a snapshot.");
      unreported = 0;
    }
  }

  /** Present once this process has set facts aside that it knows to have been acknowledged. */
  public Optional<String> warning() {
    return hasAcknowledged
        ? Optional.of(
            "it has set aside acknowledged facts that the site's log lacks; get them with `tallymark salvage --set-aside`")
        : Optional.empty();
  }

  void expireThrough(long through, Batch batch) {
    byte[] end = Space.after(keyAt(through).toBytes());
    if (!disk.scan(PREFIX, end, 1, 1).isEmpty()) {
      batch.deleteRange(PREFIX, end);
    }
  }

  static void deleteRestOfLog(Batch batch) {
    byte[] log = Space.LOG.key().toBytes();
    batch.deleteRange(log, PREFIX).deleteRange(Space.after(PREFIX), Space.after(log));
  }

  public void forEach(Consumer<Entry.Facts> action) {
    byte[] end = Space.after(PREFIX);
    List<Disk.Item> page = disk.scan(PREFIX, end, PAGE_ITEMS, PAGE_BYTES);
    while (!page.isEmpty()) {
      page.forEach(item -> action.accept((Entry.Facts) Entries.read(new In(item.value()))));
      byte[] last = page.getLast().key();
      page = disk.scan(Arrays.copyOf(last, last.length + 1), end, PAGE_ITEMS, PAGE_BYTES);
    }
  }

  /** Keys are in the order of the facts' clocks, so that each fact expires at its own time. */
  private static Out keyAt(long clock) {
    return new Out().raw(PREFIX).fixed(clock ^ Long.MIN_VALUE);
  }
}
