package dev.tallymark.tally.exchange;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.Item;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes removed programs' tuples out of an outbox, whose positions stay as they are. It lists the
 * bodies in which a program has many; the odd tuple is not worth a key.
 */
final class Sweeper {
  private static final int MANY_BYTES = 1_024;
  private static final int ITEM_BYTES = 16;
  private static final int BODIES_A_TURN = 16;
  private static final long DELAY_MILLIS = 1_000;

  private final Disk disk;
  private final byte[] prefix;
  private final byte[] byPosition;
  private final LongFunction<byte[]> keyAt;
  private final Alarm turn;
  private final Map<Long, Integer> inBody = new TreeMap<>();
  private @Nullable Fleet fleet;
  private LongPredicate removed = _ -> false;
  private long version;
  private byte[] next;

  /** The list is kept twice: by program under {@code prefix}, and by position. */
  Sweeper(Host host, byte[] prefix, byte[] byPosition, LongFunction<byte[]> keyAt) {
    this.byPosition = byPosition;
    disk = host.disk();
    this.prefix = prefix;
    this.keyAt = keyAt;
    next = prefix;
    turn = new Alarm(host.clock(), this::turn);
  }

  /** The item goes into the next body. */
  void note(Item item) {
    if (item instanceof Item.Derived derived) {
      inBody.merge(derived.program(), ITEM_BYTES + derived.tuple().values().length, Integer::sum);
    }
  }

  /** Adds what is to be written together with that body. */
  void list(long position, Batch batch) {
    inBody.forEach(
        (program, bytes) -> {
          if (bytes >= MANY_BYTES) {
            byte[] key = new Out().raw(prefix).fixed(program).fixed(position).toBytes();
            batch.put(key, new byte[0]).put(listAt(position).fixed(program).toBytes(), key);
          }
        });
    inBody.clear();
  }

  /** What to write together with the trimming of those bodies. */
  Batch unlisted(long from, long to) {
    var batch = new Batch();
    disk.scan(listAt(from).toBytes(), listAt(to).toBytes(), Integer.MAX_VALUE, Integer.MAX_VALUE)
        .forEach(entry -> batch.delete(entry.key()).delete(entry.value()));
    return batch;
  }

  void follow(Fleet newer) {
    fleet = newer;
    turn.within(DELAY_MILLIS);
  }

  void stop() {
    turn.stop();
  }

  private void turn() {
    if (Arrays.equals(next, prefix) && fleet != null) {
      removed = fleet.removed();
      version = fleet.version();
      fleet = null;
    }

    List<Disk.Item> listed = disk.scan(next, Space.after(prefix), BODIES_A_TURN, Integer.MAX_VALUE);
    for (Disk.Item entry : listed) {
      var key = ByteBuffer.wrap(entry.key()).position(prefix.length);
      long program = key.getLong();
      if (!removed.test(program)) {
        next = new Out().raw(prefix).fixed(program + 1).toBytes();
        break;
      }
      next = entry.key();
      disk.write(swept(keyAt.apply(key.getLong())).delete(entry.key()));
    }

    if (!listed.isEmpty()) {
      turn.within(1);
    } else {
      next = prefix;
      if (fleet != null) {
        turn.within(DELAY_MILLIS);
      }
    }
  }

  private Out listAt(long position) {
    return new Out().raw(byPosition).fixed(position);
  }

  private Batch swept(byte[] key) {
    byte[] body = disk.get(key);
    if (body == null) {
      return new Batch();
    }
    var kept = new Out();
    new Item.Gap(version).write(kept);
    for (Item item : Item.readAll(body)) {
      if (!(item instanceof Item.Derived derived && removed.test(derived.program()))) {
        item.write(kept);
      }
    }
    return new Batch().put(key, kept.toBytes());
  }
}
