package dev.tallymark.depot.feed;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.util.List;

/** What one stateful part has derived, on disk by position. Most positions have nothing. */
final class Derivations {
  private final Works works;
  private final Disk disk;
  private final long program;

  /** Nothing was derived from here on, so the disk need not be asked. */
  private long quietFrom;

  // Nor between these, which saves a twin that is far behind a read for each part and entry.
  private long gapFrom;
  private long gapTo;

  private long keptFrom = -1;

  Derivations(Works works, long program) {
    this.works = works;
    disk = works.host().disk();
    this.program = program;
  }

  /** Where the part began, if that was from a state in the log. Nothing before it is known. */
  long keptFrom() {
    if (keptFrom < 0) {
      keptFrom = disk.get(originKey()) instanceof byte[] kept ? new In(kept).natural() : 0;
    }
    return keptFrom;
  }

  /** Erases all that the part has on disk, its checkpoint too. */
  void beginAt(long position) {
    keptFrom = position;
    disk.write(
        new Batch()
            .deletePrefix(works.keyOf(program).toBytes())
            .put(originKey(), new Out().natural(position).toBytes()));
  }

  boolean hasAnyBefore(long position) {
    return !disk.scan(keyAt(0), keyAt(position), 1, 1).isEmpty();
  }

  void dropBefore(long position) {
    if (hasAnyBefore(position)) {
      disk.write(new Batch().deleteRange(keyAt(0), keyAt(position)));
    }
  }

  /** An earlier life may have left some. */
  void keptBefore(long position) {
    quietFrom = position;
  }

  long quietFrom() {
    return quietFrom;
  }

  void put(long position, Derivation derived) {
    if (!derived.byShard().isEmpty()) {
      disk.write(new Batch().put(keyAt(position), derived.encode()));
      quietFrom = position + 1;
    }
  }

  /** For a position that the part has passed. */
  Derivation at(long position, Fuel fuel) {
    if (position >= quietFrom || (gapFrom <= position && position < gapTo)) {
      return Derivation.NOTHING;
    }
    fuel.spend(Fuel.A_READ);
    List<Disk.Item> next = disk.scan(keyAt(position), keyAt(quietFrom), 1, 1);
    byte[] key = next.isEmpty() ? keyAt(quietFrom) : next.getFirst().key();
    gapFrom = position;
    gapTo = ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    return gapTo == position ? Derivation.decode(next.getFirst().value()) : Derivation.NOTHING;
  }

  /** The first position, from this one on, that has something so far. */
  long next(long position, Fuel fuel) {
    if (position >= quietFrom) {
      return Long.MAX_VALUE;
    }
    return at(position, fuel).byShard().isEmpty() ? gapTo : position;
  }

  private byte[] originKey() {
    return works.keyOf(program).octet(2).toBytes();
  }

  private byte[] keyAt(long position) {
    return works.keyOf(program).octet(1).fixed(position).toBytes();
  }
}
