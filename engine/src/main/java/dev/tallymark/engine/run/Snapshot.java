package dev.tallymark.engine.run;

import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The saved form of an engine: a version, then blocks that each have a length and a checksum. Rows
 * are saved as tuples, so the form does not depend on indexes or on the numbers of symbols.
 */
final class Snapshot {
  private static final int MAGIC = 0x544D4531;
  private static final int BLOCK = 1 << 16;
  private static final int LARGEST_BLOCK = 1 << 28;

  private Snapshot() {}

  static void write(OutputStream stream, Out header, List<Holder> holders, Codec codec)
      throws IOException {
    var out = new DataOutputStream(stream);
    out.writeInt(MAGIC);
    writeBlock(out, layout(holders));
    writeBlock(out, header);
    var block = new Out();
    for (Holder holder : holders) {
      Store store = holder.store();
      Waiting waiting = holder.waiting();
      for (int row = store.rows().after(Rows.NONE);
          row != Rows.NONE;
          row = store.rows().after(row)) {
        if (waiting == null || !waiting.isCancelled(row)) {
          new Tuple(codec.encode(store, row), store.stamp(row), store.need(row)).write(block);
        }
        if (block.size() >= BLOCK) {
          writeBlock(out, block);
        }
      }
      if (block.size() > 0) {
        writeBlock(out, block);
      }
      // An empty block ends the holder.
      writeBlock(out, block);
    }
    out.flush();
  }

  /** Fills the holders and returns the header. It reads no further than what was written. */
  static In read(InputStream stream, List<Holder> holders, Codec codec) throws IOException {
    var in = new DataInputStream(stream);
    if (in.readInt() != MAGIC) {
      throw new IOException("not a saved engine of this version");
    }
    if (!Arrays.equals(readBlock(in), layout(holders).toBytes())) {
      throw new IOException("the saved engine ran another stage");
    }
    var header = new In(readBlock(in));
    for (Holder holder : holders) {
      boolean[] symbolic = Codec.symbolic(holder.store().types());
      boolean[] all = Codec.all(symbolic.length);
      long[] words = new long[symbolic.length];
      for (var block = new In(readBlock(in)); block.hasMore(); block = new In(readBlock(in))) {
        while (block.hasMore()) {
          Tuple tuple = Tuple.read(block);
          codec.decode(tuple.values(), symbolic, all, words);
          holder.restore(words, tuple.stamp(), tuple.need());
        }
      }
    }
    return header;
  }

  private static Out layout(List<Holder> holders) {
    return new Out()
        .list(
            holders, (holder, out) -> out.list(holder.store().types(), (t, o) -> o.text(t.name())));
  }

  private static void writeBlock(DataOutputStream out, Out block) throws IOException {
    byte[] bytes = block.toBytes();
    out.writeLong((long) bytes.length << 32 | checksum(bytes));
    out.write(bytes);
    block.clear();
  }

  private static byte[] readBlock(DataInputStream in) throws IOException {
    long frame = in.readLong();
    long length = frame >>> 32;
    byte[] bytes = in.readNBytes(length > LARGEST_BLOCK ? 0 : (int) length);
    if (bytes.length != length || checksum(bytes) != (frame & 0xFFFFFFFFL)) {
      throw new IOException("the saved engine is damaged");
    }
    return bytes;
  }

  private static long checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
