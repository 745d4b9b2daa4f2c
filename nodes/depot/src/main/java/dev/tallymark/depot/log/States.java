package dev.tallymark.depot.log;

import dev.tallymark.depot.Entry;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where in the log each program's saved states end, so that nobody has to search for them. */
final class States {
  private static final byte[] PREFIX = Space.LOG.key().octet(3).toBytes();
  private static final int SCAN_ITEMS = 4096;

  private final Disk disk;

  /** By program, by the position that the state is of: its last entry. Read when first needed. */
  private @Nullable Map<Long, TreeMap<Long, Long>> known;

  States(Disk disk) {
    this.disk = disk;
  }

  /** The last entry of the program's earliest state that is of this position or a later one. */
  OptionalLong earliest(long program, long position) {
    Map.Entry<Long, Long> found =
        known().getOrDefault(program, new TreeMap<>()).ceilingEntry(position);
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.getValue());
  }

  /** The last entry of the program's latest state. */
  OptionalLong latest(long program) {
    Map.Entry<Long, Long> found = known().getOrDefault(program, new TreeMap<>()).lastEntry();
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.getValue());
  }

  void add(Entry.State state, long at, Batch batch) {
    batch.put(key(state, at), new byte[0]);
    if (known != null) {
      note(known, state.program(), state.position(), at);
    }
  }

  void remove(Entry.State state, long at, Batch batch) {
    batch.delete(key(state, at));
    known = null;
  }

  void dropBefore(long position, Batch batch) {
    batch.deleteRange(PREFIX, new Out().raw(PREFIX).fixed(position).toBytes());
    known = null;
  }

  private Map<Long, TreeMap<Long, Long>> known() {
    if (known == null) {
      var all = new HashMap<Long, TreeMap<Long, Long>>();
      List<Disk.Item> items = disk.scan(PREFIX, Space.after(PREFIX), SCAN_ITEMS, Integer.MAX_VALUE);
      while (!items.isEmpty()) {
        for (Disk.Item item : items) {
          var key = new In(item.key());
          key.raw(PREFIX.length);
          long position = key.fixed();
          note(all, key.fixed(), position, key.fixed());
        }
        byte[] next = Space.after(items.getLast().key());
        items = disk.scan(next, Space.after(PREFIX), SCAN_ITEMS, Integer.MAX_VALUE);
      }
      known = all;
    }
    return known;
  }

  private static void note(
      Map<Long, TreeMap<Long, Long>> all, long program, long position, long at) {
    all.computeIfAbsent(program, _ -> new TreeMap<>()).putIfAbsent(position, at);
  }

  private static byte[] key(Entry.State state, long at) {
    return new Out().raw(PREFIX).fixed(state.position()).fixed(state.program()).fixed(at).toBytes();
  }
}
