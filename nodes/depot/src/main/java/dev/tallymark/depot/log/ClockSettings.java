package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Indexes the log's clock settings by position, so that the one in force needs no replay. */
final class ClockSettings {
  private static final byte[] KEY = Space.LOG.key().octet(5).toBytes();

  private final TreeMap<Long, Entry.ClockSetting> byPosition = new TreeMap<>();

  ClockSettings(Disk disk) {
    byte[] stored = disk.get(KEY);
    if (stored != null) {
      new In(stored)
          .list(in -> Map.entry(in.natural(), Entry.ClockSetting.read(in)))
          .forEach(entry -> byPosition.put(entry.getKey(), entry.getValue()));
    }
  }

  Optional<Entry.ClockSetting> lastBefore(long position) {
    return Optional.ofNullable(byPosition.lowerEntry(position)).map(Map.Entry::getValue);
  }

  void add(long position, Entry.ClockSetting setting, Batch batch) {
    byPosition.put(position, setting);
    save(batch);
  }

  /** Forgets the settings at positions from {@code from} up to, but not including, {@code to}. */
  void drop(long from, long to, Batch batch) {
    Map<Long, Entry.ClockSetting> range = byPosition.subMap(from, to);
    if (!range.isEmpty()) {
      range.clear();
      save(batch);
    }
  }

  private void save(Batch batch) {
    var out = new Out();
    out.list(
        byPosition.entrySet(), (entry, o) -> entry.getValue().write(o.natural(entry.getKey())));
    batch.put(KEY, out.toBytes());
  }
}
