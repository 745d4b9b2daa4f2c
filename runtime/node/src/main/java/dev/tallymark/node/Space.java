package dev.tallymark.node;

import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** The first byte of every key, which says whose it is. The order is part of the disk format. */
public enum Space {
  /** A depot member's place in its pair. */
  PAIR,
  /** A depot's log. */
  LOG,
  /** A depot's facts, by identity. */
  FACTS,
  /** What a depot has derived from its log. */
  FEED,
  /** A catalog member's Raft state. */
  RAFT,
  /** A node's copy of the catalog. */
  CATALOG,
  /** A twin's checkpoints. */
  SHARD,
  /** What a twin has sent. */
  OUTBOX,
  ANSWERS,
  EVIDENCE,
  /** What a twin's checkpoint holds, and whether a copy of one is under way. */
  COPY,
  /** The furthest point of each depot's log that a tally node has seen. */
  FURTHEST,

  /** A copy of a twin that is being fetched, while the node keeps its own checkpoint. */
  STAGED,

  /** What has left a depot, by program and author. */
  LEDGER,

  /** The newest of that, before it is filed there. */
  LEDGER_SHEETS;

  /** The first byte of a key has the space in its low bits, and the lane above them. */
  private static final int LANE_SHIFT = 6;

  /** Starts a key in one lane's part of this space. */
  public Out key(Lane lane) {
    return lane.generation().isFounding()
        ? new Out().octet(lane.priority().ordinal() << LANE_SHIFT | ordinal())
        : lane.priority().write(lane.generation().write(keyInLaterLanes()));
  }

  private Out keyInLaterLanes() {
    return new Out().octet(Lane.LATER << LANE_SHIFT | ordinal());
  }

  /** Whether the key is in this space, in any lane. */
  public boolean has(byte[] key) {
    return (key[0] & ((1 << LANE_SHIFT) - 1)) == ordinal();
  }

  public Batch deleteInEveryLane(Batch batch) {
    Generation.FOUNDING.lanes().forEach(lane -> batch.deletePrefix(key(lane).toBytes()));
    return batch.deletePrefix(keyInLaterLanes().toBytes());
  }

  /** The generations that have ended, and may still have keys in this space. */
  public List<Generation> endedIn(Disk disk, Fleet fleet) {
    var found = new ArrayList<Generation>();
    if (fleet.hasEnded(Generation.FOUNDING)) {
      found.add(Generation.FOUNDING);
    }
    byte[] from = keyInLaterLanes().toBytes();
    byte[] end = after(from);
    for (List<Disk.Item> next; !(next = disk.scan(from, end, 1, 1)).isEmpty(); ) {
      var key = new In(next.getFirst().key());
      key.skip(1);
      Generation generation = Generation.read(key);
      if (fleet.hasEnded(generation)) {
        found.add(generation);
      }
      from = after(generation.write(keyInLaterLanes()).toBytes());
    }
    return found;
  }

  /** Not for a space that also has keys of no lane. */
  public void deleteIn(Lane lane, Disk disk) {
    byte[] prefix = key(lane).toBytes();
    if (!disk.scan(prefix, after(prefix), 1, 1).isEmpty()) {
      disk.write(new Batch().deletePrefix(prefix));
    }
  }

  /** Starts a key in this space. */
  public Out key() {
    return new Out().octet(ordinal());
  }

  /** The least key above all that start with the prefix. */
  public static byte[] after(byte[] prefix) {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xFF) {
      last--;
    }
    byte[] next = Arrays.copyOf(prefix, last + 1);
    next[last]++;
    return next;
  }

  /**
   * Of the keys that go on from a prefix with a program's id, deletes those of removed programs.
   */
  public static void dropRemoved(Disk disk, byte[] prefix, LongPredicate removed) {
    List<Disk.Item> next = disk.scan(prefix, after(prefix), 1, 1);
    while (!next.isEmpty()) {
      byte[] ofProgram = Arrays.copyOf(next.getFirst().key(), prefix.length + Long.BYTES);
      if (removed.test(ByteBuffer.wrap(ofProgram).getLong(prefix.length))) {
        disk.write(new Batch().deletePrefix(ofProgram));
      }
      next = disk.scan(after(ofProgram), after(prefix), 1, 1);
    }
  }
}
