package dev.tallymark.engine.run;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Still;
import dev.tallymark.engine.store.Store;
import dev.tallymark.seal.Out;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The saved form of an engine: a version, then blocks that each have a length and a checksum. Rows
 * are saved as tuples, so the form does not depend on indexes or on the numbers of symbols. Each
 * names its holder, since one that is about to change is saved out of turn. The numbers after the
 * last holder's mark other records.
 *
 * <p>A {@linkplain SnapshotLayers layer} begins with its base, and its rows have their numbers.
 */
final class Snapshot implements Engine.Saving {
  static final int MAGIC = 0x544D4532;

  /** State that was saved without pseudonyms goes on without them, so older state is still read. */
  static final int MAGIC_WITH_PSEUDONYMS = 0x544D4533;

  /** Marks one of the {@link SavedSymbols}. */
  static final int SYMBOL = 0;

  static final int BASE = 1;

  /** Some tuples of the {@link InputQueue}. */
  static final int QUEUED = 2;

  /** The next row is {@linkplain Holder#unjoined unjoined}. */
  static final int UNJOINED = 3;

  /** The engine was not at rest. */
  static final int BUSY = 4;

  private static final int BLOCK = 1 << 16;

  /** So that a slice of long rows has fewer. */
  private static final int BYTES_A_ROW = 128;

  private final Deque<Still> stills = new ArrayDeque<>();
  private final Deque<byte[]> blocks = new ArrayDeque<>();
  private final Out block = new Out();
  private final int magic;
  private final SavedSymbols.Writer encoder;
  private final int olderLayers;
  private final int holderCount;
  private final InputQueue.Picture queue;
  private boolean begun;

  /** With a base it is a layer. With a queue, even an empty one, the engine is not at rest. */
  Snapshot(
      Out header,
      List<Holder> holders,
      Codec codec,
      boolean pseudonyms,
      SnapshotLayers.@Nullable Base base,
      InputQueue.@Nullable Picture queue) {
    this.queue = queue == null ? new InputQueue.Picture() : queue;
    holderCount = holders.size();
    magic = pseudonyms ? MAGIC_WITH_PSEUDONYMS : MAGIC;
    blocks.add(layout(holders).toBytes());
    blocks.add(header.toBytes());
    encoder =
        new SavedSymbols.Writer(
            codec.symbols(), text -> block.natural(holders.size() + (long) SYMBOL).bytes(text));
    olderLayers = base == null ? 0 : base.layers();
    if (base != null) {
      block
          .natural(holders.size() + (long) BASE)
          .natural(olderLayers)
          .list(base.rows(), Bits::write);
    }
    if (queue != null) {
      block.natural(holders.size() + (long) BUSY);
    }
    for (int i = 0; i < holders.size(); i++) {
      int number = i;
      Store store = holders.get(i).store();
      long[] tuple = new long[store.types().size()];
      var skipped = new Bits();
      skipped.addAll(holders.get(i).cancelled());
      if (base != null) {
        skipped.addAll(base.rows().get(i));
      }
      RowDeltas last = base == null ? null : new RowDeltas(store.types());
      Bits unjoined = holders.get(i).unjoined();
      stills.add(
          store.still(skipped, row -> add(number, store, row, unjoined.has(row), tuple, last)));
    }
  }

  @Override
  public boolean write(OutputStream stream, int rows) throws IOException {
    var out = new DataOutputStream(stream);
    if (!begun) {
      begun = true;
      out.writeInt(magic);
    }
    long left = rows == Integer.MAX_VALUE ? Long.MAX_VALUE : rows;
    while (left > 0 && !hasEnded()) {
      if (!queue.isEmpty()) {
        blocks.add(block.natural(holderCount + (long) QUEUED).bytes(queue.take()).take());
      } else if (stills.element().next()) {
        left--;
      } else {
        stills.remove();
      }
      left -= writeBlocks(out) / BYTES_A_ROW;
    }
    if (hasEnded()) {
      if (block.size() > 0) {
        blocks.add(block.toBytes());
      }
      // An empty block ends it.
      blocks.add(new byte[0]);
      writeBlocks(out);
      out.flush();
    }
    return hasEnded();
  }

  private boolean hasEnded() {
    return stills.isEmpty() && queue.isEmpty();
  }

  @Override
  public void abandon() {
    stills.forEach(Still::abandon);
    stills.clear();
    queue.abandon();
  }

  @Override
  public int olderLayers() {
    return olderLayers;
  }

  // This may be during a run, where a failing disk must not be taken for a failing program.
  private void add(
      int holder,
      Store store,
      int row,
      boolean isUnjoined,
      long[] tuple,
      @Nullable RowDeltas last) {
    store.read(row, tuple);
    int rowDelta = last == null ? 0 : row - last.row();
    long stamp = last == null ? store.stamp(row) : store.stamp(row) - last.stamp();
    if (last != null) {
      last.subtract(row, store.stamp(row), tuple);
    }
    byte[] values = encoder.encode(store.types(), tuple); // Its long symbols come before it.
    if (isUnjoined) {
      block.natural(holderCount + (long) UNJOINED);
    }
    new Tuple(values, stamp, store.need(row)).write(block.natural(holder));
    if (last != null) {
      block.signed(rowDelta);
    }
    if (block.size() >= BLOCK) {
      blocks.add(block.take());
    }
  }

  static Out layout(List<Holder> holders) {
    return new Out()
        .list(
            holders, (holder, out) -> out.list(holder.store().types(), (t, o) -> o.text(t.name())));
  }

  /** Returns how many bytes they had. */
  private long writeBlocks(DataOutputStream out) throws IOException {
    long written = 0;
    for (byte[] bytes; (bytes = blocks.poll()) != null; ) {
      out.writeLong((long) bytes.length << 32 | checksum(bytes));
      out.write(bytes);
      written += bytes.length;
    }
    return written;
  }

  static long checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
