package dev.tallymark.engine.run;

import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.store.Bits;
import dev.tallymark.engine.store.Codec;
import dev.tallymark.engine.store.Still;
import dev.tallymark.engine.store.Store;
import dev.tallymark.engine.wait.Waiting;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The saved form of an engine: a version, then blocks that each have a length and a checksum. Rows
 * are saved as tuples, so the form does not depend on indexes or on the numbers of symbols. Each
 * names its holder, since one that is about to change is saved out of turn. The number after the
 * last holder's marks one of the {@link SavedSymbols}.
 */
final class Snapshot implements Engine.Saving {
  private static final int MAGIC = 0x544D4532;

  /** State that was saved without pseudonyms goes on without them, so older state is still read. */
  private static final int MAGIC_WITH_PSEUDONYMS = 0x544D4533;

  private static final int BLOCK = 1 << 16;
  private static final int LARGEST_BLOCK = 1 << 28;

  /** So that a slice of long rows has fewer. */
  private static final int BYTES_A_ROW = 128;

  private final Deque<Still> stills = new ArrayDeque<>();
  private final Deque<byte[]> blocks = new ArrayDeque<>();
  private final Out block = new Out();
  private final int magic;
  private boolean begun;

  Snapshot(Out header, List<Holder> holders, Codec codec, boolean pseudonyms) {
    magic = pseudonyms ? MAGIC_WITH_PSEUDONYMS : MAGIC;
    blocks.add(layout(holders).toBytes());
    blocks.add(header.toBytes());
    var encoder =
        new SavedSymbols.Writer(codec.symbols(), text -> block.natural(holders.size()).bytes(text));
    for (int i = 0; i < holders.size(); i++) {
      int number = i;
      Store store = holders.get(i).store();
      Waiting waiting = holders.get(i).waiting();
      Bits gone = waiting == null ? new Bits() : waiting.cancelled();
      stills.add(store.still(gone, row -> add(number, encoder, store, row)));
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
    while (left > 0 && !stills.isEmpty()) {
      if (stills.element().next()) {
        left--;
      } else {
        stills.remove();
      }
      left -= writeBlocks(out) / BYTES_A_ROW;
    }
    if (stills.isEmpty()) {
      if (block.size() > 0) {
        blocks.add(block.toBytes());
      }
      // An empty block ends it.
      blocks.add(new byte[0]);
      writeBlocks(out);
      out.flush();
    }
    return stills.isEmpty();
  }

  @Override
  public void abandon() {
    stills.forEach(Still::abandon);
    stills.clear();
  }

  // This may be during a run, where a failing disk must not be taken for a failing program.
  private void add(int holder, SavedSymbols.Writer encoder, Store store, int row) {
    var tuple = new Tuple(encoder.encode(store, row), store.stamp(row), store.need(row));
    tuple.write(block.natural(holder));
    if (block.size() >= BLOCK) {
      blocks.add(block.take());
    }
  }

  /** Reads the version, which comes before what {@link #read} takes. */
  static boolean readHasPseudonyms(InputStream stream) throws IOException {
    int magic = new DataInputStream(stream).readInt();
    if (magic != MAGIC && magic != MAGIC_WITH_PSEUDONYMS) {
      throw new IOException("not a saved engine of this version");
    }
    return magic == MAGIC_WITH_PSEUDONYMS;
  }

  /** Fills the holders and returns the header. It reads no further than what was written. */
  static In read(InputStream stream, List<Holder> holders, Codec codec) throws IOException {
    var in = new DataInputStream(stream);
    if (!Arrays.equals(readBlock(in), layout(holders).toBytes())) {
      throw new IOException("the saved engine ran another stage");
    }
    var header = new In(readBlock(in));
    var decoder = new SavedSymbols.Reader(codec.symbols());
    List<RowReader> readers = holders.stream().map(RowReader::new).toList();
    for (var block = new In(readBlock(in)); block.hasMore(); block = new In(readBlock(in))) {
      while (block.hasMore()) {
        int holder = block.index();
        if (holder == holders.size()) {
          decoder.add(block.bytes());
        } else {
          readers.get(holder).restore(Tuple.read(block), decoder);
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

  private static final class RowReader {
    private final Holder holder;
    private final boolean[] symbolic;

    private final long[] words;

    RowReader(Holder holder) {
      this.holder = holder;
      symbolic = Codec.symbolic(holder.store().types());

      words = new long[symbolic.length];
    }

    void restore(Tuple tuple, SavedSymbols.Reader decoder) {
      decoder.decode(tuple.values(), symbolic, words);
      holder.restore(words, tuple.stamp(), tuple.need());
    }
  }
}
